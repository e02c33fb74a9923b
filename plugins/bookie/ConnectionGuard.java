package driftwood;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.group.ChannelGroup;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.auth.AuthCallbacks;
import org.apache.bookkeeper.auth.AuthProviderFactoryFactory;
import org.apache.bookkeeper.auth.BookieAuthProvider;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieConnectionPeer;
import org.apache.bookkeeper.tls.BookieAuthZFactory;

/**
 * Limits what each connection can cost a bookie: here until the caller has shown its certificate, and in a
 * subclass from then on.
 *
 * <p>It is installed as the authentication plug-in, which alone is told of each new connection, and leaves
 * authentication itself to BookKeeper's own.
 */
abstract class ConnectionGuard implements BookieAuthProvider.Factory {
    private static final String FRAME_DECODER = "lengthbaseddecoder";
    /** Enough to ask for TLS. The handshake's own bytes are not counted. */
    private static final int MAX_STRANGER_BYTES = 1024;
    /** One more ends the oldest. */
    private static final int MAX_STRANGERS = 2048;
    /** BookKeeper remembers a deleted ledger's fence for seven days, by the same clock. */
    private static final long LIFETIME_MS = TimeUnit.DAYS.toMillis(6);

    private final Set<Channel> strangers = new LinkedHashSet<>();
    private BookieAuthProvider.Factory authentication;
    private long lifetimeNs;

    /** Makes the handler of an authenticated connection. It sees plain bytes, in both directions. */
    abstract ChannelHandler newHandler();

    /** Called before anything is read. */
    void configure(Channel channel) {}

    @Override
    public void init(ServerConfiguration settings) throws IOException {
        authentication = settings.getTLSProviderFactoryClass() == null
                ? AuthProviderFactoryFactory.newBookieAuthProviderFactory(new ServerConfiguration())
                : new BookieAuthZFactory();
        authentication.init(settings);
        lifetimeNs = TimeUnit.MILLISECONDS.toNanos(settings.getLong("connectionLifetimeMs", LIFETIME_MS));
    }

    @Override
    public String getPluginName() {
        return authentication.getPluginName();
    }

    @Override
    public BookieAuthProvider newProvider(BookieConnectionPeer peer, AuthCallbacks.GenericCallback<Void> verdict) {
        Channel channel = channelOf(peer);
        if (channel == null) {
            return authentication.newProvider(peer, verdict);
        }
        configure(channel);
        channel.pipeline().addBefore(FRAME_DECODER, "lifetime", new Lifetime());
        Stranger stranger = new Stranger();
        channel.pipeline().addBefore(FRAME_DECODER, "guard", stranger);
        remember(channel);
        channel.closeFuture().addListener(closed -> forget(channel));
        return authentication.newProvider(peer, (code, nothing) -> {
            if (code == BKException.Code.OK && forget(channel)) {
                channel.pipeline().replace(stranger, "guard", newHandler());
            }
            verdict.operationComplete(code, nothing);
        });
    }

    /** Closes from the socket's end of the pipeline, since TLS would wait to say goodbye. */
    static void hangUp(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
            first.close();
        }
    }

    /** How much has been written, and not yet taken by the socket. Only for the channel's own thread. */
    static long unsentBytes(Channel channel) {
        ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
        return unsent == null ? 0 : unsent.totalPendingWriteBytes() - unsent.currentProgress();
    }

    private void remember(Channel channel) {
        Channel oldest;
        synchronized (strangers) {
            strangers.add(channel);
            if (strangers.size() <= MAX_STRANGERS) {
                return;
            }
            oldest = strangers.iterator().next();
            strangers.remove(oldest);
        }
        hangUp(oldest);
    }

    private boolean forget(Channel channel) {
        synchronized (strangers) {
            return strangers.remove(channel);
        }
    }

    /** BookKeeper has no way to ask for it. There is none if the bookie is about to refuse the connection. */
    private static Channel channelOf(BookieConnectionPeer peer) {
        Object lastHandler = field(peer, "this$1");
        for (Channel channel : (ChannelGroup) field(field(lastHandler, "this$0"), "allChannels")) {
            if (channel.pipeline().last() == lastHandler) {
                return channel;
            }
        }
        return null;
    }

    private static Object field(Object owner, String name) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException("this version of BookKeeper is not supported", error);
        }
    }

    /**
     * Takes nothing from a connection that may be older than a forgotten fence. A writer connects before its
     * ledger exists, and never again, so it cannot outlast its fence whatever its own clock says.
     */
    private final class Lifetime extends ChannelInboundHandlerAdapter {
        private final long openedNs = System.nanoTime();

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (System.nanoTime() - openedNs < lifetimeNs) {
                context.fireChannelRead(message);
            } else {
                ((ByteBuf) message).release();
                hangUp(context.channel());
            }
        }
    }

    /** BookKeeper would gather a whole frame of megabytes before it asked who is calling. */
    private static final class Stranger extends ChannelInboundHandlerAdapter {
        private long receivedBytes;

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            try {
                receivedBytes += bytes.readableBytes();
                if (receivedBytes > MAX_STRANGER_BYTES) {
                    hangUp(context.channel());
                } else {
                    // A copy, so that the start of a frame does not keep a large buffer in use.
                    context.fireChannelRead(context.alloc().directBuffer(bytes.readableBytes()).writeBytes(bytes));
                }
            } finally {
                bytes.release();
            }
        }
    }
}
