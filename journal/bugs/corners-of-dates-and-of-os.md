# Corners of dates, SQLite's permissions and `os` differed from Linux

2027-01-09. Found by independent reviews, made by models.

| How it showed | Cause | Fix |
|---|---|---|
| JavaScript's last and first dates printed as invalid, and their setters gave NaN | Local time was a `Date` that is shifted by the offset, which can be invalid where the instant is not. | Fields are read 400 years nearer, and summed without `Date.UTC`'s limit. |
| SQLite took `'unixepoch'`, `'auto'` or `'julianday'` after `'localtime'`, lost `'floor'`, and kept `'subsec'` through `'utc'` | Our stand-in starts the list of modifiers afresh. | It looks at the next modifier first. `'floor'` is still lost if another modifier stands between it and `'localtime'`. |
| SQLite's local time differed outside 1970 to 2037 | Ours was the true one. SQLite asks about a year from 2000 to 2003. | So do we. |
| A database was readable by all under a umask of 077 | SQLite opens files through C, which WASI gives no mode. | A hook after `unixOpen` sets it. A journal gets its database's. That costs a few calls for each transaction that writes. |
| `os.kill` was missing, so no check of a pid file worked | WASI has no processes. | A program can signal itself. `add_signal_handler`, which did nothing, had to begin to work with it, or that signal would have ended the program. |
| `os.listdir` refused a descriptor | CPython was built without `fdopendir`. | It lists from the descriptor as from the working directory. `os.scandir` still refuses one, as `os.supports_fd` says. |

The tests are cases in `languages/python/differential` and `languages/typescript/platform/zones.js`. A program needs a new build.
