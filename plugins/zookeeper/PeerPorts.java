// What it overrides is visible only in this package.
package org.apache.zookeeper.server.quorum;

import driftwood.CertificateRoles;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.zookeeper.common.X509Util;
import org.apache.zookeeper.server.quorum.UnifiedServerSocket.UnifiedSocket;

/**
 * The ports for elections and for followers, which under TLS see only callers that have shown a metadata node's
 * certificate. A follower says who sent each write that it passes on, and the leader believes it.
 *
 * <p>ZooKeeper makes each handshake on the one thread that accepts, so a caller that took its time would keep
 * every other server out.
 */
public final class PeerPorts {
    private PeerPorts() {}

    /** As {@link QuorumPeer#createCnxnManager} makes it. */
    public static QuorumCnxManager forElections(QuorumPeer peer) {
        Handshakes handshakes = new Handshakes();
        return new QuorumCnxManager(
                peer,
                peer.getMyId(),
                peer.getView(),
                peer.authServer,
                peer.authLearner,
                peer.getTickTime() * peer.getSyncLimit(),
                peer.getQuorumListenOnAllIPs(),
                peer.quorumCnxnThreadsSize,
                false) {
            @Override
            public void receiveConnection(Socket caller) {
                if (caller instanceof UnifiedSocket secure) {
                    handshakes.begin(secure, super::receiveConnection);
                } else {
                    super.receiveConnection(caller);
                }
            }
        };
    }

    public static Leader leader(QuorumPeer peer, LeaderZooKeeperServer server) throws IOException {
        return new Leader(peer, server) {
            @Override
            Optional<ServerSocket> createServerSocket(InetSocketAddress address, boolean isUnified, boolean isTls) {
                if (!isTls) {
                    return super.createServerSocket(address, isUnified, false);
                }
                try {
                    return Optional.of(new FollowersPort(self.getX509Util(), address));
                } catch (IOException error) {
                    System.err.println("error: cannot listen for followers on " + address + ": " + error);
                    return Optional.empty();
                }
            }
        };
    }

    private static final class FollowersPort extends UnifiedServerSocket {
        private static final int BACKLOG = 1024;
        private static final int READ_TIMEOUT_MS = 10_000;
        private static final int ACCEPT_RETRY_MS = 50;

        private final Queue<Socket> certified = new ArrayDeque<>();

        FollowersPort(X509Util tls, InetSocketAddress address) throws IOException {
            super(tls, false);
            try {
                setReuseAddress(true);
                bind(new InetSocketAddress(address.getHostString(), address.getPort()), BACKLOG);
            } catch (IOException error) {
                close();
                throw error;
            }
            start("followers-port", this::acceptUntilClosed);
        }

        private void acceptUntilClosed() {
            Handshakes handshakes = new Handshakes();
            while (!isClosed()) {
                try {
                    Socket caller = super.accept();
                    caller.setSoTimeout(READ_TIMEOUT_MS);
                    handshakes.begin((UnifiedSocket) caller, this::offer);
                } catch (IOException error) {
                    try {
                        Thread.sleep(ACCEPT_RETRY_MS);
                    } catch (InterruptedException shutdown) {
                        return;
                    }
                }
            }
        }

        private synchronized void offer(Socket caller) {
            if (isClosed()) {
                hangUp(caller);
            } else {
                certified.add(caller);
                notifyAll();
            }
        }

        @Override
        public synchronized Socket accept() throws IOException {
            try {
                while (certified.isEmpty() && !isClosed()) {
                    wait();
                }
            } catch (InterruptedException shutdown) {
                Thread.currentThread().interrupt();
            }
            if (certified.isEmpty()) {
                throw new SocketException("Socket is closed");
            }
            return certified.remove();
        }

        @Override
        public synchronized void close() throws IOException {
            super.close();
            notifyAll();
            certified.forEach(PeerPorts::hangUp);
            certified.clear();
        }
    }

    /** Each has a thread, and the oldest makes room. Refusing new ones would let anybody block the port. */
    private static final class Handshakes {
        private static final int MAX_UNDER_WAY = 256;
        private static final long WARN_EVERY_NS = 10_000_000_000L;

        /** The sockets beneath TLS, which can be closed at any time and without waiting. */
        private final Set<Socket> underWay = new LinkedHashSet<>();

        private long nextWarningNs = System.nanoTime();

        void begin(UnifiedSocket caller, Consumer<Socket> onceCertified) {
            Socket plain = beneath(caller);
            remember(plain);
            Runnable handshake = () -> {
                try {
                    var chain = caller.getSslSocket().getSession().getPeerCertificates();
                    CertificateRoles.checkMetadata((X509Certificate) chain[0]);
                } catch (IOException | CertificateException | RuntimeException error) {
                    refuse(plain, error);
                }
                if (forget(plain)) {
                    onceCertified.accept(caller);
                }
            };
            try {
                start("handshake", handshake);
            } catch (OutOfMemoryError noThread) {
                refuse(plain, noThread);
            }
        }

        private synchronized void remember(Socket plain) {
            underWay.add(plain);
            if (underWay.size() > MAX_UNDER_WAY) {
                Socket oldest = underWay.iterator().next();
                forget(oldest);
                hangUp(oldest);
            }
        }

        private synchronized boolean forget(Socket plain) {
            return underWay.remove(plain);
        }

        private synchronized void refuse(Socket plain, Throwable why) {
            forget(plain);
            hangUp(plain);
            if (System.nanoTime() - nextWarningNs >= 0) {
                nextWarningNs = System.nanoTime() + WARN_EVERY_NS;
                System.err.println("warning: " + plain.getInetAddress() + " showed no valid certificate: " + why);
            }
        }

        private static Socket beneath(UnifiedSocket caller) {
            try {
                Field field = UnifiedSocket.class.getDeclaredField("prependableSocket");
                field.setAccessible(true);
                return (Socket) field.get(caller);
            } catch (ReflectiveOperationException error) {
                throw new IllegalStateException("this is not the ZooKeeper that Driftwood was built for", error);
            }
        }
    }

    private static void start(String name, Runnable work) {
        Thread thread = new Thread(work, name);
        thread.setDaemon(true);
        thread.start();
    }

    private static void hangUp(Socket socket) {
        try {
            socket.close();
        } catch (IOException closed) {
            // There is nothing more to do with it.
        }
    }
}
