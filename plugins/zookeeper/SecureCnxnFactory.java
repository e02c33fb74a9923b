// The superclass can be extended only from its own package.
package org.apache.zookeeper.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import javax.net.ssl.SSLException;
import org.apache.zookeeper.common.ClientX509Util;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.common.ZKConfig;

/** ZooKeeper's client port under TLS, with a bound on what callers without a certificate can cost. */
public final class SecureCnxnFactory extends NettyServerCnxnFactory {
    /** A connection must have shown its certificate by the time that this many more have come. */
    private static final int MAX_STRANGERS = 1024;
    /** Other threads close connections, and a flood could outrun them. Accepting waits for this many. */
    private static final int MAX_CLOSING = 64;

    public SecureCnxnFactory() throws ReflectiveOperationException {
        ((ServerBootstrap) field("bootstrap").get(this)).handler(new Strangers());
        field("x509Util").set(this, new SharedContext());
    }

    private static Field field(String name) throws NoSuchFieldException {
        Field field = NettyServerCnxnFactory.class.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    /** Sees each connection as it is accepted. Refusing new ones would let anybody block the port. */
    @ChannelHandler.Sharable
    private static final class Strangers extends ChannelInboundHandlerAdapter {
        private final Queue<Channel> latest = new ArrayDeque<>();
        private int closing;

        @Override
        public synchronized void channelRead(ChannelHandlerContext context, Object accepted) {
            context.fireChannelRead(accepted);
            latest.add((Channel) accepted);
            if (latest.size() > MAX_STRANGERS) {
                Channel oldest = latest.remove();
                SslHandler tls = oldest.pipeline().get(SslHandler.class);
                if (tls == null || !tls.handshakeFuture().isSuccess()) {
                    countClosing(context.channel(), 1);
                    oldest.closeFuture().addListener(closed -> countClosing(context.channel(), -1));
                    oldest.close();
                }
            }
        }

        private synchronized void countClosing(Channel listener, int change) {
            closing += change;
            listener.config().setAutoRead(closing < MAX_CLOSING);
        }
    }

    /** ZooKeeper would load its key anew for each connection, which takes milliseconds and native memory. */
    private static final class SharedContext extends ClientX509Util {
        private SslContext context;
        /** What the files held just before they were last loaded. */
        private List<String> contents;

        @Override
        public synchronized SslContext createNettySslContextForServer(ZKConfig settings) throws SSLException {
            try {
                List<String> now = List.of(
                        read(settings, getSslKeystoreLocationProperty()),
                        read(settings, getSslTruststoreLocationProperty()));
                if (!now.equals(contents)) {
                    context = super.createNettySslContextForServer(settings);
                    contents = now;
                }
            } catch (IOException | X509Exception | RuntimeException error) {
                if (context == null) {
                    throw new SSLException(error);
                }
                System.err.println("error: keeping the old certificates: " + error);
            }
            return context;
        }

        private static String read(ZKConfig settings, String setting) throws IOException {
            return Files.readString(Path.of(settings.getProperty(setting)), StandardCharsets.ISO_8859_1);
        }
    }
}
