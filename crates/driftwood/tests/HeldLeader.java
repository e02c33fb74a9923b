import driftwood.MetadataServer;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Environment;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/**
 * Holds up one of a leader's threads. The three servers run in this process, which exits with 0 if the case holds.
 *
 * <pre>
 *   HeldLeader DIR NETWORK CASE      the servers listen on NETWORK.1 to NETWORK.3
 * </pre>
 */
public class HeldLeader {
    public static void main(String[] args) throws Exception {
        System.setProperty("driftwood.cluster", "1");
        for (int id = 1; id <= 3; id++) {
            start(Files.createDirectory(Path.of(args[0], "node-" + id)), args[1], id);
        }
        switch (args[2]) {
            case "late-proposal" -> lateProposal();
            case "hung-disk" -> hungDisk();
            case "slow-disk" -> slowDisk();
            case "bulk" -> bulk();
            default -> Runtime.getRuntime().halt(2);
        }
        Runtime.getRuntime().halt(0);
    }

    /** Holds a write that has been numbered until the same server leads again. All must then get a later one. */
    private static void lateProposal() throws Exception {
        for (int tries = 0; tries < 30 && holdAWriteThroughAnElection() != leader(); tries++) {
            // Another server won.
        }
        connect(leader()).create("/later", null, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
        until(() -> peers().allMatch(peer -> peer.getActiveServer().getZKDatabase().getNode("/later") != null));
    }

    /** Every write to the log takes its lock, so holding that stands in for a disk that hangs. */
    private static void hungDisk() throws Exception {
        QuorumPeer hung = leader();
        ZooKeeper client = connect(hung);
        synchronized (logOf(hung)) {
            client.create("/held", null, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT, (code, path, it, name) -> {}, null);
            until(HeldLeader::saysSo);
            until(() -> peers().anyMatch(peer -> peer != hung && peer.leader != null && serves(peer)));
        }
        until(() -> !saysSo() && peers().filter(peer -> peer.leader != null).count() == 1);
        leader();
    }

    /** Each of the leader's writes waits for 1.5 s, which is far from a hang. */
    private static void slowDisk() throws Exception {
        QuorumPeer slow = leader();
        ZooKeeper client = connect(slow);
        Runnable write = () -> client.setData("/", null, -1, (code, path, it, stat) -> {}, null);
        while (!saysSo()) {
            synchronized (logOf(slow)) {
                write.run();
                Thread.sleep(1500);
            }
            Thread.sleep(100);
        }
        until(() -> {
            write.run();
            return !saysSo();
        });
    }

    /** While the leader takes no write, a bulk session sends many, and then another session sends one. */
    private static void bulk() throws Exception {
        QuorumPeer leader = leader();
        QuorumPeer follower = peers().filter(peer -> peer != leader).findAny().get();
        ZooKeeper bulk = connect(follower, 20_000);
        ZooKeeper urgent = connect(follower);
        ZooKeeperServer server = follower.getActiveServer();
        Field changes = ZooKeeperServer.class.getDeclaredField("outstandingChanges");
        changes.setAccessible(true);
        synchronized (changes.get(leader.getActiveServer())) {
            long received = server.serverStats().getPacketsReceived();
            for (int n = 0; n < 200; n++) {
                bulk.create("/" + n, null, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT, (code, path, it, name) -> {}, null);
            }
            until(() -> server.serverStats().getPacketsReceived() >= received + 200 && server.getInflight() == 0);
            int admitted = server.getInProcess();
            urgent.create("/urgent", null, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT, (code, path, it, name) -> {}, null);
            until(() -> server.getInProcess() > admitted);
        }
        long before = 0;
        for (int n = 0; n < 200; n++) {
            long zxid = bulk.exists("/" + n, false).getCzxid();
            if (zxid < before || n == 100 && zxid < urgent.exists("/urgent", false).getCzxid()) {
                System.err.println("bulk write " + n + " came too soon");
                Runtime.getRuntime().halt(1);
            }
            before = zxid;
        }
    }

    private static Object logOf(QuorumPeer peer) throws Exception {
        Field log = FileTxnSnapLog.class.getDeclaredField("txnLog");
        log.setAccessible(true);
        return log.get(peer.getTxnFactory());
    }

    private static boolean saysSo() {
        return Environment.list().contains(new Environment.Entry("driftwood.hung", "true"));
    }

    /** Returns the server that led before. */
    private static QuorumPeer holdAWriteThroughAnElection() throws Exception {
        QuorumPeer peer = leader();
        Leader deposed = peer.leader;
        ZooKeeper client = connect(peer);
        Field changes = ZooKeeperServer.class.getDeclaredField("outstandingChanges");
        Method depose = Leader.class.getDeclaredMethod("shutdown", String.class);
        changes.setAccessible(true);
        depose.setAccessible(true);

        Thread preparer;
        synchronized (changes.get(peer.getActiveServer())) {
            client.create("/late", null, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT, (code, path, it, name) -> {}, null);
            preparer = threads().filter(thread -> thread.getName().startsWith("ProcessThread")).findAny().get();
            until(() -> preparer.getState() == Thread.State.BLOCKED);
            depose.invoke(deposed, "the test says so");
            until(() -> leader().leader != deposed);
        }
        preparer.join();
        return peer;
    }

    private static void start(Path dir, String network, int id) throws Exception {
        String settings = """
                tickTime=2000
                initLimit=30
                syncLimit=30
                minSessionTimeout=20000
                maxSessionTimeout=600000
                preAllocSize=64
                admin.enableServer=false
                dataDir=%1$s
                server.1=%2$s.1:2282:2283;%2$s.1:2281
                server.2=%2$s.2:2282:2283;%2$s.2:2281
                server.3=%2$s.3:2282:2283;%2$s.3:2281
                """;
        Files.writeString(dir.resolve("myid"), "" + id);
        Path file = Files.writeString(dir.resolve("zoo.cfg"), settings.formatted(dir, network));
        Thread server = new Thread(() -> MetadataServer.main(new String[] {file.toString()}));
        server.setDaemon(true);
        server.start();
    }

    /** Waits until all three serve. */
    private static QuorumPeer leader() throws Exception {
        while (true) {
            List<QuorumPeer> serving = peers().filter(HeldLeader::serves).toList();
            for (QuorumPeer peer : serving) {
                if (serving.size() == 3 && peer.leader != null) {
                    return peer;
                }
            }
            Thread.sleep(10);
        }
    }

    private static boolean serves(QuorumPeer peer) {
        ZooKeeperServer server = peer.getActiveServer();
        return peer.getZabState() == QuorumPeer.ZabState.BROADCAST && server != null && server.isRunning();
    }

    private static ZooKeeper connect(QuorumPeer peer) throws Exception {
        return connect(peer, 600_000);
    }

    private static ZooKeeper connect(QuorumPeer peer, int sessionTimeoutMs) throws Exception {
        String host = peer.getQuorumAddress().getOne().getHostString();
        ZooKeeper client = new ZooKeeper(host + ":2281", sessionTimeoutMs, event -> {});
        until(() -> client.getState().isConnected());
        return client;
    }

    private static Stream<Thread> threads() {
        return Thread.getAllStackTraces().keySet().stream();
    }

    private static Stream<QuorumPeer> peers() {
        return threads().filter(QuorumPeer.class::isInstance).map(QuorumPeer.class::cast);
    }

    private static void until(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(10);
        }
    }
}
