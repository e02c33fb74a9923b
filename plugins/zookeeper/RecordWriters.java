package driftwood;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.zookeeper.ZooDefs.Perms;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;

/**
 * Lets only controllers write their records, which say who is given the secrets and which tokens are good.
 *
 * <p>The server that has a caller's connection names it by its role. The leader, which prepares every write,
 * judges that name and the path. Nothing is stored, so this holds for the znodes of earlier releases too.
 */
public final class RecordWriters extends X509AuthenticationProvider {
    private static final Id CONTROLLER = new Id("x509", "controller");
    /** The paths are those of crates/metadata/src/zookeeper/layout.rs. BookKeeper's are outside this root. */
    private static final Pattern RECORDS = Pattern.compile("(?s)/driftwood(/.*)?");
    /** Executors link their ledgers here. */
    private static final Pattern LOGS = Pattern.compile("/driftwood/:(deleted-)?logs(/.*)?");
    /** A journal or store node may start before any controller, and then founds the cluster. */
    private static final Pattern FOUNDING = Pattern.compile("/driftwood(/:cluster(/id(/[0-9a-f]{8})?)?)?");

    public RecordWriters() throws X509Exception {}

    @Override
    protected String getClientId(X509Certificate certificate) {
        try {
            return CertificateRoles.has(certificate, "controller") ? CONTROLLER.getId() : "node";
        } catch (CertificateException unreadable) {
            return "node";
        }
    }

    static boolean allows(List<Id> caller, int permission, String path) {
        return permission == Perms.READ
                || caller.contains(CONTROLLER)
                || !RECORDS.matcher(path).matches()
                || LOGS.matcher(path).matches()
                || permission == Perms.CREATE && FOUNDING.matcher(path).matches();
    }
}
