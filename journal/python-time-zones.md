# Time zones in Python

## The problem

`TZ` was ignored, so 09:00 in New York was 09:00 UTC, with no error. `ZoneInfo("UTC")` raised. And `strftime` gave `""` for the whole format if it had `%l`, `%k`, `%P` or a stray `%`.

## Where the zone goes

The first plan was to replace `datetime.now`, `fromtimestamp`, `astimezone`, `timestamp` and the functions of `time` in Python. That would have slowed every program, and missed
all that calls the C library directly: extensions, and `datetime`'s own C interface. Instead the build patches the one function in which wasi-libc says "UTC", to search a table that Python fills in.
A program with no `TZ` has no table. The calendar repeats every 400 years, so a rule is written out for that long and the lookup needs no parser.
`tzset` took 11 ms for Europe/Paris (one run, on a loaded machine).

We expected that to mend SQLite's `'localtime'` too. The comparison with CPython showed NULL: it is compiled with `SQLITE_OMIT_LOCALTIME`, so `datetime('now', 'localtime')` had always been NULL,
with no error. Registering functions on each connection would have slowed all date arithmetic, and lost `'now'` being constant in a statement. So `isDate` gets a prologue as well.
It relies on the layout of two of SQLite's structures, which the pinned componentize-py fixes and the test would notice. Outside 1970 to 2037 it uses the true rules, where SQLite borrows another year's.

## The data

It comes from the package `tzdata`, pinned with the toolchain, so a build does not depend on the author's machine, and a replay on no executor's. It is **not** at `/usr/share/zoneinfo`:
dateutil would find it there, and reads only the 32-bit part of each file, which this package's files leave out. dateutil has zones of its own to fall back on.

A library that reads `time.timezone` or `time.tzname` as the build imports it is treated as one that reads the clock. One that keeps the result of `localtime(CONSTANT)` is not noticed.

## `strftime`

It is written in Python, from how glibc behaves. We compared 61,800 combinations of flags, widths, modifiers, characters and dates with glibc 2.36. All agree but `%#Eb` and `%#Eh`,
which are no directives, and which glibc copies in capitals. For a time on the clock that happens twice, `mktime` with `tm_isdst = -1` gives the first, where glibc's answer depends on its last call.
