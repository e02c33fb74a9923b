# Files as on Linux

2027-01-09

Two releases had fixed the listed cases of files that differ from Linux, and each time their neighbours failed next. The host was never at fault: `every_call_answers_as_linux_does…` holds it to the kernel.
Every bug lay in the library between an author's code and the host, which nothing compared with anything.

**The rule: the host alone gives paths, links, permissions and times their meaning.** A library passes on what the program said. It keeps only what Linux keeps for a process: the working directory, the umask and positions.

## What the host lacked

It had no times of change or birth, and WASI 0.1 could not reach its permissions. Old journals must replay, and 0.4.0's executors run beside ours.

| Way | Why or why not |
|---|---|
| Each guest keeps the times in its heap | It would be written three times, grow without bound, and be lost at an upgrade. |
| New imports, and a new `INTERFACE` | No newly built module could run until `raise-format`, so the fixes of lost data would wait for that too. |
| **A record, `FileDetails`, which is written only at level 3** | Chosen. The new requests are arguments that were errors before, so one module runs at either level and falls back by itself. |

A node had four spare bytes, and two times need sixteen. They go in a second part of the same sparse table, and only for a node whose times differ from the two that it has.

## Finding the neighbours

`languages/files` runs seeded scripts of 38 kinds of step natively and in a program that fails over. Its first runs, after the listed bugs were fixed, found:

- the wrong error for `open("file/", "w")` in `node:fs`, and for a `rename` or `link` with two bad paths in all three;
- that Python's `os.link` refused `follow_symlinks`, and never followed a link;
- that Go refuses to seek in a directory, and `node:fs` has no `..` from a removed working directory. Both are errors, and stay.

Its first version began each round 181 levels deep, so that no script could possibly climb out of the test's folder. Finding the working directory's name is quadratic in depth, and eight seeds took eight minutes.

The languages' own tests were run once, on a workspace.

**Go 1.26,** with `-short`: `io/fs`, `path/filepath`, `archive/tar` and `archive/zip` pass. In `os`, 1,421 pass and 198 skip themselves. `TestLchown` fails, as there are no owners. `TestLargeCopyViaNetwork` was left out, as it dials its own listener.

**CPython.** No package that we could install has 3.14's tests, so these are Debian's for 3.11: `os`, `posix`, `posixpath`, `stat`, `fileio`, `glob`, `pathlib`, `shutil`, `tempfile`, `tarfile` and `zipfile`.
Of 2,205, 773 skip themselves and 211 fail:

| | Why |
|---|---|
| 197 | They fail in a native 3.14 too. Most use the insides of 3.11's `pathlib`, and a few want files that were not copied. |
| 5 | They parse odd tar and zip64 headers in memory. Presumably they test fixes that came after our 3.14.0. |
| 3 | `chown` keeps no owner. |
| 3 | `chown` took any type, and `dup` and `set_blocking` gave the wrong error for a closed descriptor. These were then changed. |
| 1 | `fpathconf` does not look at its descriptor. |
| 1 | A file's private `_blksize` is the default, and not `st_blksize`. |
| 1 | It needs `_testcapi`. |

That package has none for `sqlite3`, so those are 3.9's, as Debian ships them for PyPy. Of 298, 2 skip themselves and 23 fail. Of those, 22 fail in a native 3.14 too, and the last starts a process.
One of the 22 shows a difference: `sqlite3.threadsafety` is 0 in a program, whose SQLite has no mutexes, and 3 natively.
