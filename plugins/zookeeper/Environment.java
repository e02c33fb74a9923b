// It takes the place of ZooKeeper's class of this name: the launcher names our jar first on the class path.
package org.apache.zookeeper;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;

/**
 * What ZooKeeper's server and client log as they start, and what the server answers to {@code envi}.
 *
 * <p>ZooKeeper's own looks up the machine's name each time, on a thread that also serves clients, and has no
 * setting against it. A silent name server would stall the metadata nodes, which ask each other {@code envi}.
 */
public final class Environment {
    public static final String JAAS_CONF_KEY = "java.security.auth.login.config";

    /**
     * A metadata node's {@code user.name} names its cluster, and {@code driftwood.disk} its directory.
     * {@code driftwood.hung} says whether it is waiting for its disk.
     */
    private static final List<String> PROPERTIES = List.of(
            "java.version", "java.vendor", "java.home", "os.name", "os.arch", "os.version", "user.name", "driftwood.disk",
            "driftwood.hung");

    private Environment() {}

    public record Entry(String getKey, String getValue) {}

    public static List<Entry> list() {
        List<Entry> entries = new ArrayList<>();
        entries.add(new Entry("zookeeper.version", Version.getFullVersion()));
        for (String key : PROPERTIES) {
            entries.add(new Entry(key, System.getProperty(key, "<NA>")));
        }
        return entries;
    }

    public static void logEnv(String prefix, Logger log) {
        for (Entry entry : list()) {
            log.info("{}{}={}", prefix, entry.getKey(), entry.getValue());
        }
    }
}
