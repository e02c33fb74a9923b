# Verdicts on the guests' libraries

| Failure | Verdict | Reason |
|---|---|---|
| JavaScript's dates are wrong at the ends of time | Fixed | [The bug](../bugs/corners-of-dates-and-of-os.md) |
| SQLite's modifiers beside `'localtime'` and `'utc'`, and its years outside 1970 to 2037 | Fixed, but for a `'floor'` that does not come straight after `'localtime'` | The same |
| `10:00 3-Nov-2024`, `TZ=posix/Europe/Berlin`, and a redirect to a URL with a password | Fixed earlier | |
| Saving time all year is an hour off at New Year | Not a bug | Under `EST5EDT,0/0,J365/25` a program has saving time in each hour around New Year, which is what that rule means. |
| `TZ=JST-9` throws in JavaScript, and so does a stub that was found by a computed name | Not a bug | Each error names its cause. |
| `TextDecoder` keeps a mark after it has thrown, and the loose `deepEqual` refuses NaN | Fixed | The decoder is flushed after a failure, and the package's comparison is edited. `platform/modules.js` has both. |
| Python's `errno` for a descriptor of the wrong kind | Fixed earlier, for files and directories | A standard stream as `dir_fd` still gives `EINVAL` for `ENOTDIR`. |
| A module that an older release built keeps its libraries' bugs | No fix is possible | The libraries are part of the module, and its journal must replay through them. Build it again, and `upgrade`. |
| A Python build follows links out of the project | Fixed | [The bug](../bugs/python-build-followed-links-out.md) |
| A tick comes after a promise, outside timers | Open | The engine does not say when its microtasks have ended. |
| `chown` succeeds and changes nothing | Open after an attempt | [Refusing](../bugs/files-had-no-permissions-or-time-of-change.md) made `tarfile` drop permissions and times in silence. The host would have to keep owners. |
| A refused connection shows only at the first read or write | No fix is possible in a guest | The host tells it at once that the connection is made. |
| `serve` sends a slow answer in chunks to a client of HTTP/1.0 | Open after an attempt | [Ending it by the close](../bugs/typescript-socket-never-connected-again.md) made a cut answer look whole. The host would need a call that resets. |
