package driftwood;

import org.apache.bookkeeper.server.component.ServerLifecycleComponent;
import org.apache.bookkeeper.server.conf.BookieConfiguration;
import org.apache.bookkeeper.stats.StatsLogger;

/**
 * Ends the process if the bookie has failed to start, so that it can be started again.
 *
 * <p>A bookie that cannot register shuts itself down before BookKeeper has started the thread that
 * would notice. Its process then lives on, holds the port and never serves. Extra components are
 * started after the bookie, so by now that thread exists or never will.
 */
public final class ExitUnlessServing extends ServerLifecycleComponent {
    private static final String WATCHER = "BookieDeathWatcher";

    public ExitUnlessServing(BookieConfiguration configuration, StatsLogger statistics) {
        super("exit-unless-serving", configuration, statistics);
    }

    @Override
    protected void doStart() {
        var threads = Thread.getAllStackTraces().keySet();
        if (threads.stream().noneMatch(thread -> thread.getName().startsWith(WATCHER))) {
            System.err.println("error: the bookie did not start; its log above says why");
            Runtime.getRuntime().halt(1);
        }
    }

    @Override
    protected void doStop() {}

    @Override
    protected void doClose() {}
}
