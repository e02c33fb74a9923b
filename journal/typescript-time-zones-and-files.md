# Time zones and files in TypeScript

Both were things that the engine lacks, and both gave wrong results without an error.

## Time zones

With `TZ=America/New_York`, `new Date(2027, 6, 1, 9)` was 09:00 UTC, four hours early. The engine has no zone data, and its C library no local time.

| Source of the rules | |
|---|---|
| The builder's Node.js | Two machines would build modules that disagree. It gives only the long names in `toString`. |
| `moment-timezone`'s file as it is | 729 kB in every module. |
| **That file, deflated zone by zone** | 124 kB. A zone takes 8 ms to unpack, once. |

The file ends with 2499. The calendar repeats every 400 years, so later dates are folded onto 2100 to 2499.

`Date` is always wrapped, and not only if `TZ` is set at the start, since programs set `process.env.TZ` in their first line. A name that is no zone's throws, where Node.js would use UTC.
`Intl` stays absent. With only a `DateTimeFormat`, it would pass the checks of libraries that then want the rest.

## Files

`node:fs` kept its files in the engine's heap. They had no limit but the program's memory, at which it ends, and an upgrade lost them.

| Option | |
|---|---|
| Count bytes in the package | It gives `ENOSPC`, and still loses the files. |
| `node:fs` of our own on `wasi:filesystem` | Some hundred functions to write again. |
| **The package, with names and contents in the host's `/tmp`** | Nine host calls by inode, with no handles, so a checkpoint's format is unchanged. |

Programs could write anywhere under `/`, so what is outside `/tmp` goes in a hidden directory there. A file that is removed while it is open moves to the heap. An upgrade does not keep permissions.
Reading the package showed that its `rm` and `rename` act on what a symbolic link points to, which is mended too.

## What the module pays

For a program that only serves, with [the new cryptography](bugs/typescript-signature-ends-the-program.md) and [`node:http`](node-http.md) as well:

| | 0.3.0 | With all of these |
|---|---|---|
| The SDK's script | 2.55 MB | 3.03 MB |
| The module | 35.3 MB | 39.6 MB |
| CPU for a build, three runs | 1.4 to 1.6 s | 1.5 to 1.7 s |
| Memory of `driftwood run`, which includes its copies of the module | 216 MB | 222 MB |

Afterwards, naming only the curves and ciphers that are used took 81 kB off the script. All of the new code but `Date` is loaded on first use.
