package driftwood;

import java.net.Socket;
import java.security.InvalidAlgorithmParameterException;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.security.Security;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.ManagerFactoryParameters;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.TrustManagerFactorySpi;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Has this process take a server for one of ours only if its certificate is good for a metadata node. A bookie
 * dials no other.
 *
 * <p>ZooKeeper's client checks the authority and the name, and has no setting for more. It asks Java for its
 * trust manager, so this provider stands before Java's own.
 */
public final class DialsOnlyMetadata extends Provider {
    private static final String ALGORITHM = "PKIX";

    public static void install() {
        Security.insertProviderAt(new DialsOnlyMetadata(), 1);
    }

    private DialsOnlyMetadata() {
        super("DialsOnlyMetadata", "1", "Checks the role of each server");
        putService(new Service(this, "TrustManagerFactory", ALGORITHM, Factory.class.getName(), List.of(), null));
    }

    public static final class Factory extends TrustManagerFactorySpi {
        private final TrustManagerFactory stock;

        public Factory() throws NoSuchAlgorithmException {
            stock = TrustManagerFactory.getInstance(ALGORITHM, Security.getProvider("SunJSSE"));
        }

        @Override
        protected void engineInit(KeyStore authorities) throws KeyStoreException {
            stock.init(authorities);
        }

        @Override
        protected void engineInit(ManagerFactoryParameters parameters) throws InvalidAlgorithmParameterException {
            stock.init(parameters);
        }

        @Override
        protected TrustManager[] engineGetTrustManagers() {
            return new TrustManager[] {new Manager((X509ExtendedTrustManager) stock.getTrustManagers()[0])};
        }
    }

    private static final class Manager extends X509ExtendedTrustManager {
        private final X509ExtendedTrustManager stock;

        Manager(X509ExtendedTrustManager stock) {
            this.stock = stock;
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String kind) throws CertificateException {
            stock.checkServerTrusted(chain, kind);
            CertificateRoles.checkMetadata(chain[0]);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String kind, Socket socket) throws CertificateException {
            stock.checkServerTrusted(chain, kind, socket);
            CertificateRoles.checkMetadata(chain[0]);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String kind, SSLEngine engine) throws CertificateException {
            stock.checkServerTrusted(chain, kind, engine);
            CertificateRoles.checkMetadata(chain[0]);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String kind) throws CertificateException {
            stock.checkClientTrusted(chain, kind);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String kind, Socket socket) throws CertificateException {
            stock.checkClientTrusted(chain, kind, socket);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String kind, SSLEngine engine) throws CertificateException {
            stock.checkClientTrusted(chain, kind, engine);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return stock.getAcceptedIssuers();
        }
    }
}
