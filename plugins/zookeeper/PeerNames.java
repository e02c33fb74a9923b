// What it calls is visible only in this package.
package org.apache.zookeeper.common;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;

/**
 * Checks the name in the certificate of a server that was dialled, and that it is no anchor's.
 *
 * <p>By default ZooKeeper checks only the authority, which any node's certificate has. Its own check of names
 * would also look up addresses in reverse.
 */
public final class PeerNames {
    /** The key usage that lets a node call a store. Only an anchor's certificate lacks it. */
    private static final String CLIENT_AUTH = "1.3.6.1.5.5.7.3.2";

    private PeerNames() {}

    public static void check(SSLSocket dialled, String host) throws SSLException {
        X509Certificate certificate = (X509Certificate) dialled.getSession().getPeerCertificates()[0];
        new ZKHostnameVerifier().verify(host.replaceFirst("\\.$", ""), certificate);
        try {
            List<String> usages = certificate.getExtendedKeyUsage();
            if (usages != null && !usages.contains(CLIENT_AUTH)) {
                throw new SSLException(host + " shows an anchor's certificate, and not a metadata node's");
            }
        } catch (CertificateParsingException e) {
            throw new SSLException(e);
        }
    }
}
