package driftwood;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.apache.zookeeper.common.QuorumX509Util;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.common.X509Util;
import org.apache.zookeeper.common.ZKConfig;

/**
 * TLS between ZooKeeper's servers, with the certificates that are on the disk when a connection is made.
 *
 * <p>ZooKeeper's own reloading has a thread for each of the two files, and both threads read both
 * files. When the files change together, the one that read an old file can finish last.
 */
public final class QuorumCertificates extends SSLContextSpi implements Supplier<SSLContext> {
    private final X509Util loader = new QuorumX509Util();
    private final ZKConfig settings = new ZKConfig();
    private SSLContext context;
    /** What the files held just before they were last loaded. */
    private List<String> contents;

    public QuorumCertificates() throws IOException, X509Exception {
        reloadIfChanged();
    }

    @Override
    public SSLContext get() {
        return new SSLContext(this, context.getProvider(), context.getProtocol()) {};
    }

    private void reloadIfChanged() throws IOException, X509Exception {
        List<String> now =
                List.of(read(loader.getSslKeystoreLocationProperty()), read(loader.getSslTruststoreLocationProperty()));
        if (!now.equals(contents)) {
            context = loader.createSSLContextAndOptionsFromConfig(settings).getSSLContext();
            contents = now;
        }
    }

    private String read(String setting) throws IOException {
        return Files.readString(Path.of(settings.getProperty(setting)), StandardCharsets.ISO_8859_1);
    }

    private synchronized SSLContext current() {
        try {
            reloadIfChanged();
        } catch (IOException | X509Exception | RuntimeException error) {
            System.err.println("error: keeping the old certificates: " + error);
        }
        return context;
    }

    @Override
    protected void engineInit(KeyManager[] keys, TrustManager[] trusted, SecureRandom random) {
        throw new UnsupportedOperationException("the files say what to show and whom to trust");
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
        return current().getSocketFactory();
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
        return current().getServerSocketFactory();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
        return current().createSSLEngine();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
        return current().createSSLEngine(host, port);
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
        return current().getServerSessionContext();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
        return current().getClientSessionContext();
    }
}
