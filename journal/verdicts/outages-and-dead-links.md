# Verdicts: outages and dead links

| The failure | Verdict | |
|---|---|---|
| A slow executor is evicted just as a metadata outage begins. | Fixed | [The entry](../bugs/a-hiccup-in-a-metadata-outage-stopped-programs.md) |
| Slow syncs of the embedded metadata fail every command. | Fixed | [The entry](../bugs/slow-commits-passed-for-an-outage.md). Slow syncs on two metadata nodes were not tried. |
| A `retry` before the holders have answered waits for ever. | Fixed | [The entry](../bugs/a-retry-with-no-copy-left-users-waiting.md) |
| An executor that is shutting down does not take back a program whose heir dies. | Fixed | [The entry](../bugs/a-leaving-executor-took-no-program-back.md) |
| A firewalled anchor is declared dead once every executor has restarted. | Fixed, unless the leader has changed too | [The entry](../bugs/firewall-passes-for-an-anchors-death.md) |
| A leader that alone cannot reach the store stays in office. | Fixed, from format level 3 | [The entry](../bugs/leader-without-the-store-stayed-in-office.md) |
| A program that has been released waits for a leader. | Open, with no safe cure short of a new protocol | [Four cures, and why not](../bugs/a-move-waits-for-a-leader.md) |
