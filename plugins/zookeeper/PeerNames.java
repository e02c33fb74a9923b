// What it calls is visible only in this package.
package org.apache.zookeeper.common;

import driftwood.CertificateRoles;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;

/**
 * Checks the name in the certificate of a server that was dialled, and that it is a metadata node's.
 *
 * <p>By default ZooKeeper checks only the authority, which any node's certificate has. Its own check of names
 * would also look up addresses in reverse.
 */
public final class PeerNames {
    private PeerNames() {}

    public static void check(SSLSocket dialled, String host) throws SSLException {
        X509Certificate certificate = (X509Certificate) dialled.getSession().getPeerCertificates()[0];
        new ZKHostnameVerifier().verify(host.replaceFirst("\\.$", ""), certificate);
        try {
            CertificateRoles.checkMetadata(certificate);
        } catch (CertificateException e) {
            throw new SSLException(e);
        }
    }
}
