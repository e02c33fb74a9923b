package driftwood;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.common.PeerNames;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;

/**
 * Keeps servers of different clusters from voting with, leading or following one another.
 *
 * <p>On a connection to an election port or a leader, the caller and then the listener name their
 * cluster. This guards against mistakes: the id is no secret. Under TLS, the caller first checks that the
 * listener's certificate names the host that it dialled.
 *
 * <p>The greeting is larger than any packet. Votes are small, so a server whose link loses large
 * packets would otherwise be elected again and again, though it can commit nothing.
 */
final class ClusterCheck implements QuorumAuthServer, QuorumAuthLearner {
    /** More than a jumbo frame, and less than a new socket takes without blocking. */
    private static final int GREETING_BYTES = 9216;

    private final long cluster = Long.parseUnsignedLong(System.getProperty("driftwood.cluster"), 16);

    /** ZooKeeper has no setting for any check but SASL, whose only way without Kerberos it forbids. */
    void install(QuorumPeer peer) {
        try {
            for (String name : new String[] {"authServer", "authLearner"}) {
                var field = QuorumPeer.class.getDeclaredField(name);
                field.setAccessible(true);
                field.set(peer, this);
            }
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException("this is not the ZooKeeper that Driftwood was built for", error);
        }
    }

    @Override
    public void authenticate(Socket dialled, String host) throws IOException {
        if (dialled instanceof SSLSocket secure) {
            PeerNames.check(secure, host);
        }
        greet(dialled);
        check(dialled, hear(new DataInputStream(dialled.getInputStream())));
    }

    @Override
    public void authenticate(Socket caller, DataInputStream input) throws IOException {
        long theirs = hear(input);
        greet(caller);
        check(caller, theirs);
    }

    private void greet(Socket peer) throws IOException {
        peer.getOutputStream().write(ByteBuffer.allocate(GREETING_BYTES).putLong(cluster).array());
    }

    private static long hear(DataInputStream input) throws IOException {
        byte[] greeting = new byte[GREETING_BYTES];
        input.readFully(greeting);
        return ByteBuffer.wrap(greeting).getLong();
    }

    private void check(Socket peer, long theirs) throws IOException {
        if (theirs != cluster) {
            String problem = String.format(
                    "this disk belongs to cluster %016x, but a metadata node at %s runs cluster %016x",
                    cluster, peer.getInetAddress().getHostAddress(), theirs);
            System.err.println("error: " + problem);
            System.err.println("  help: it is turned away: check --peers, and that every disk is mounted");
            throw new IOException(problem);
        }
    }
}
