package driftwood;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the memory that a store node spends on requests, without making any thread wait for a client.
 *
 * <p>A request needs one of a fixed number of permits, from before it is received until its answer has
 * gone to the socket. Connections queue for them in order, unread. While any does, a connection whose
 * client has stopped sending or reading is closed, which frees its permit.
 *
 * <p>BookKeeper's own limits block its network threads, and its readers wait for those.
 */
public final class Admission extends ConnectionGuard {
    /** Each stands for one entry of 2 MiB. */
    private static final int PERMITS = 96;
    /** A connection that is waiting holds about this much. */
    private static final int READ_BYTES = 64 << 10;
    /** An entry, and room for its headers. */
    private static final int MAX_REQUEST_BYTES = (2 << 20) + 4096;
    private static final int SIZE_BYTES = Integer.BYTES;
    /** While others wait, a client must move some bytes this often... */
    private static final long CHECK_PERIOD_MS = 400;
    /** ...and be done after this many checks, when our own client would have given up. */
    private static final int MAX_CHECKS = 10;

    private final Set<Connection> waiting = new LinkedHashSet<>();
    private int freePermits = PERMITS;

    @Override
    void configure(Channel channel) {
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64, 1024, READ_BYTES));
    }

    @Override
    ChannelHandler newHandler() {
        return new Connection();
    }

    /** Takes a permit if one is free, and otherwise queues for it. */
    private synchronized boolean acquire(Connection connection) {
        if (freePermits == 0) {
            waiting.add(connection);
            return false;
        }
        freePermits--;
        return true;
    }

    private synchronized void release() {
        if (waiting.isEmpty()) {
            freePermits++;
            return;
        }
        Connection next = waiting.iterator().next();
        waiting.remove(next);
        next.context.executor().execute(next::handlePermit);
    }

    private synchronized void leaveQueue(Connection connection) {
        waiting.remove(connection);
    }

    private synchronized boolean isContended() {
        return !waiting.isEmpty();
    }

    private enum State { IDLE, WAITING, RECEIVING, SERVING, SENDING, CLOSED }

    /** Passes on one whole request at a time. It runs on its channel's network thread. */
    private final class Connection extends ChannelDuplexHandler {
        private ChannelHandlerContext context;
        private State state = State.IDLE;
        /** What has come and has not been passed on. */
        private ByteBuf received = Unpooled.EMPTY_BUFFER;
        /** Set while it has a permit. */
        private Future<?> checks;
        private int checksSpentOnClient;
        private long lastProgress;

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            this.context = context;
        }

        @Override
        public void channelRead(ChannelHandlerContext unused, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            try {
                if (state != State.CLOSED) {
                    reserve(received.readableBytes() + bytes.readableBytes());
                    received.writeBytes(bytes);
                    advance();
                }
            } finally {
                bytes.release();
            }
        }

        @Override
        public void write(ChannelHandlerContext unused, Object answer, ChannelPromise promise) {
            if (state == State.SERVING) {
                enter(State.SENDING);
                promise = promise.unvoid();
                // Not at once, or a run of pipelined requests could nest without limit.
                promise.addListener(sent -> context.executor().execute(this::handleSent));
            }
            context.write(answer, promise);
        }

        @Override
        public void channelInactive(ChannelHandlerContext unused) {
            state = State.CLOSED;
            leaveQueue(this);
            releasePermit();
            replace(Unpooled.EMPTY_BUFFER);
            context.fireChannelInactive();
        }

        private void handlePermit() {
            if (state == State.CLOSED) {
                release();
                return;
            }
            begin();
            advance();
        }

        private void handleSent() {
            if (state == State.SENDING) {
                releasePermit();
                enter(State.IDLE);
                advance();
            }
        }

        private void advance() {
            if (state == State.IDLE && received.readableBytes() >= SIZE_BYTES) {
                long size = received.getUnsignedInt(received.readerIndex());
                if (size > MAX_REQUEST_BYTES) {
                    state = State.CLOSED;
                    context.close();
                } else if (acquire(this)) {
                    begin();
                } else {
                    enter(State.WAITING);
                }
            }
            if (state == State.RECEIVING) {
                int size = SIZE_BYTES + received.getInt(received.readerIndex());
                reserve(size);
                if (received.readableBytes() >= size) {
                    ByteBuf request = received.readRetainedSlice(size);
                    replace(received.isReadable() ? received.copy() : Unpooled.EMPTY_BUFFER);
                    enter(State.SERVING);
                    context.fireChannelRead(request);
                }
            }
            // Reading goes on while there is room, so that a client that has hung up is noticed.
            boolean hasRoom = state == State.RECEIVING || received.readableBytes() < READ_BYTES;
            context.channel().config().setAutoRead(hasRoom);
        }

        private void begin() {
            checksSpentOnClient = 0;
            checks = context.executor().scheduleWithFixedDelay(
                    this::check, CHECK_PERIOD_MS, CHECK_PERIOD_MS, TimeUnit.MILLISECONDS);
            enter(State.RECEIVING);
        }

        private void enter(State next) {
            state = next;
            lastProgress = -1;
        }

        private void check() {
            if (state == State.RECEIVING || state == State.SENDING) {
                long progress = state == State.RECEIVING ? received.readableBytes() : unsentBytes(context.channel());
                boolean isStuck = ++checksSpentOnClient > MAX_CHECKS || progress == lastProgress;
                lastProgress = progress;
                if (isStuck && isContended()) {
                    hangUp(context.channel());
                }
            }
        }

        private void releasePermit() {
            if (checks != null) {
                checks.cancel(false);
                checks = null;
                release();
            }
        }

        private void reserve(int bytes) {
            if (received.capacity() < bytes) {
                replace(context.alloc().directBuffer(bytes).writeBytes(received));
            }
        }

        private void replace(ByteBuf next) {
            received.release();
            received = next;
        }
    }
}
