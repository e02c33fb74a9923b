# Verdicts: leads that the reviews of 0.4.0 had no time for

Each was read against the code. Those that are fixed were first made to fail in a test.

| The lead | Verdict | Why |
|---|---|---|
| `key retire` during a deploy or a restore drops a module's key | Fixed | [Its file](../bugs/retire-took-the-key-of-an-unnamed-module.md) |
| One program's damaged journal entry fails its neighbours' restores | Fixed | [Its file](../bugs/a-neighbours-damaged-entry-failed-a-restore.md) |
| Four stuck restores stop the scrub | Fixed | [Its file](../bugs/stuck-restores-stopped-the-scrub.md) |
| A token in a URL goes into the audit log | Fixed | [Its file](../bugs/a-token-in-a-url-went-into-the-audit-log.md) |
| A key for encrypting verifies JWTs | Fixed | [Its file](../bugs/a-key-for-encrypting-verified-logins.md) |
| SIGTERM is lost before a boot is admitted | Fixed | [Its file](../bugs/a-joining-executors-sigterm-was-lost.md) |
| An enrolled executor does not restart without `--join` | Fixed | [Its file](../bugs/an-enrolled-executor-needed-its-token-again.md) |
| Backups under `index` break the place above | Fixed | [Its file](../bugs/a-folder-called-index-broke-the-list-of-backups.md) |
| A resumed call to the Python server of MCP delivers its result, and its body never ends | Fixed | [Its file](../bugs/resumed-calls-of-mcp-ended-wrongly.md) |
| A nearly full program drops a WebSocket that is away for a moment, and keeps answers that nobody fetches | Fixed | [Its file](../bugs/the-oldest-connection-made-way.md) |
| `backup restore` and `release` return before the modules are compiled | Fixed | [Its file](../bugs/a-restore-returned-before-its-modules-were-compiled.md) |
| A late answer to an earlier leader is taken for another log's end | Not a bug | A request's number begins with its leader's term. |
| A program that an upgrade has woken keeps its idle time though it now has timers | Fixed earlier | Falling asleep with a timer counts as a use. |
| `writev` is made in part if its second buffer does not fit | Not a bug | It returns the count, as on Linux. |
| A `cp` that is refused for room leaves its hidden file | Not a bug | The first piece takes room for all, and any error deletes the file. |
| New code never hears of a connection whose anchor died as the state was given | Not a bug | It is given the WebSockets that are open. One whose user had left just then is not given either. |
| A restore that is run again does not send the objects again | Not a bug | It gets that far only once the store has confirmed each. A loss after that is reported like any other, and the backup is untouched. |
| A journal entry with no good copy fails every backup | Not a bug | A backup that lacked it would pass for whole. The refusal names the entry, and lasts until a new checkpoint or `rm` has left that behind. |
| A backup to a folder leaves the journal's reserve free | Not a bug | The folder may be on the journal's disk. |
| A drained `--ephemeral` executor that stalls is forgotten, and returns undrained | Not a bug | That is what `forget` does, and its name must be free for the next machine. Killing it afterwards costs a failover. |
| Orphans may each have 256 descendants | Not a bug | Quotas bound an app's programs. The 256 bound one family's records. |
| An `admin --app` token reads `/past` | Fixed earlier | [By the table of routes](../bugs/answers-showed-more-than-a-token-may-see.md) |
