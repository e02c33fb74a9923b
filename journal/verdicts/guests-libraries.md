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
| A tick comes after a promise, outside timers | Fixed | [The bug](../bugs/ticks-ran-among-promises.md) |
| `chown` succeeds and changes nothing | Fixed, from format level 3 on | [The bug](../bugs/chown-changed-nothing.md) |
| A refused connection shows only at the first read or write | Fixed for Python and JavaScript under a `tcp://` rule, from format level 3 on | [The bug](../bugs/python-connected-to-a-closed-port.md) says where it is still so, and why Go and `tls://` have no fix in the libraries. |
| A Python socket that was refused cannot connect again | Fixed | The same |
| `serve` sends a slow answer in chunks to a client of HTTP/1.0 | Fixed | [The bug](../bugs/users-of-http-1-0-got-chunks.md) |
| A function in a pipeline takes a cut input for a whole one, and `digest` throws after a `pipeline` | Fixed | [The bug](../bugs/a-cut-input-of-a-stream-looked-whole.md) |
| Dropped answers reach 256 streams, and requests get 503s | Fixed, but for a silent answer that has a reader | [The bug](../bugs/dropped-answers-used-up-the-streams.md) |
| JavaScript keeps 428 bytes for each unhandled rejection | Fixed earlier | The same file has the test that shows it. |
| `iconv-lite` gives a `Uint8Array`, and Stripe gets its build for Workers | Fixed, for those two packages | [The bug](../bugs/packages-got-builds-with-other-results.md) |
| The coding example's `mv`, `cp -r` and `sed -i` | Fixed. `sed -i` now fails on a file that is not UTF-8. | [The bug](../bugs/coding-example-damaged-files.md) |
| `cp` turns mode 700 into 755 | Fixed earlier | [The bug](../bugs/files-had-no-permissions-or-time-of-change.md) |
| `process.chdir`, `process.umask` and `FileHandle.readLines` are missing | Fixed earlier | Each was tried again beside Node.js. |
| SQLite's `mode=memory&cache=shared` gives separate databases | Fixed earlier | `differential/files.py` compares it with CPython. |
| A recursive `mkdir` gives `EEXIST` for `ENOENT` | Fixed earlier | `platform/completions.js` now compares 42 paths through files and links with Node.js. |
| Pydantic's `Model.register` has no effect | Fixed earlier, by reading | The patch that caused it went with Pydantic 1. |
| Modules pile up on executors | Fixed earlier, by reading | An executor deletes those that the leader no longer lists (`only_modules_that_the_leaders_whole_list_lacks_are_deleted`). Those of an app's last ten revisions stay. |
| A URL's host may have a bad `xn--` label | Not a bug | Node.js 20 refuses it, but [the web's tests now require it](https://github.com/web-platform-tests/wpt/pull/60476). No other of 30 odd hosts differed. |
| `TextDecoder` reads broken GBK and ISO-2022-JP otherwise than Node.js | Not a bug | The decoders are Firefox's. In 12 odd sequences, they differ from Node's in how many bytes one U+FFFD stands for, in GBK's byte 0xFF, and in knowing its four-byte codes. Nothing broken passes unmarked. |
| Five of the web's tests of streams see another order or prototype | Fixed | The suite was run again, and [two were left](../bugs/a-streams-read-settled-late.md). |
| Go's `signal.Notify` starves the network | Fixed | [The bug](../bugs/go-signal-notify-starved-the-network.md) |
| A Python thread that spins on a flag spins for ever | Open after an attempt | [The bug](../bugs/python-thread-that-spins.md) |
| An error inside C++'s own library, as of `std::stoi`, ends a Python program | Fixed for `stoi` and its kin, and open for the rest | [The bug](../bugs/stoi-ended-a-python-program.md) |
| A plain `go build` is never preempted | Not a bug | Preemption [needs code in Go's runtime](../preempting-goroutines.md), which `driftwood build` adds, as it does the network. The manual says so. |
| TypeScript traps at 2 GiB if a higher limit was set through the API | Fixed | [The engine cannot address more](../bugs/typescript-dies-past-2-gib.md), so the API refuses such a limit, as every command does. |
| A build packs a hidden file if a link leads to it | Fixed | [The bug](../bugs/a-link-led-to-a-hidden-file.md) |
| `readline` and gunzip do not wait for their readers, a late `flush` fails, and `Readable.toWeb` misses a cancel or an error | Fixed | [The bug](../bugs/sources-did-not-wait-for-their-readers.md) |
| zlib, a socket's `close` and `crypto.subtle` end among the ticks | Fixed | [The bug](../bugs/ticks-overtook-later-turns.md) |
| `Expect: 100-continue`, `raise_signal`, `MSG_PEEK`, `MSG_WAITALL`, and hapi's start | Fixed | [The bugs](../bugs/ordinary-calls-that-guests-lacked.md) |
| prom-client's default metrics throw at start | Not a bug | The error names `process.cpuUsage`. A program is told nothing of its machine, and made-up figures would be wrong answers. |
