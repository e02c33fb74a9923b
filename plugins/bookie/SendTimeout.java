package driftwood;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Closes a journal node's connection to a client that has stopped reading.
 *
 * <p>Each of the bookie's few readers waits until its answer has gone to the socket, which bounds their memory.
 * A frozen executor would thus block the very ledger that its successor has to read. {@link Admission} does
 * not suit the journal, whose writers send many entries at a time.
 */
public final class SendTimeout extends ConnectionGuard {
    /** A client must take some bytes this often... */
    private static final long CHECK_PERIOD_MS = 500;
    /** ...and have a whole answer after this many checks, when our own client would have given up. */
    private static final int MAX_CHECKS = 8;

    @Override
    ChannelHandler newHandler() {
        return new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object answer, ChannelPromise promise) {
                // Acknowledgements of entries have no promise, and nobody waits for them.
                if (!promise.isVoid()) {
                    Future<?> checks = context.executor().scheduleWithFixedDelay(
                            new Check(context), CHECK_PERIOD_MS, CHECK_PERIOD_MS, TimeUnit.MILLISECONDS);
                    promise.addListener(sent -> checks.cancel(false));
                }
                context.write(answer, promise);
            }
        };
    }

    private static final class Check implements Runnable {
        private final ChannelHandlerContext context;
        private int checks;
        private long lastUnsentBytes = -1;

        Check(ChannelHandlerContext context) {
            this.context = context;
        }

        @Override
        public void run() {
            long unsent = unsentBytes(context.channel());
            if (++checks > MAX_CHECKS || unsent == lastUnsentBytes) {
                hangUp(context.channel());
            }
            lastUnsentBytes = unsent;
        }
    }
}
