# Streams of `node:fs` dropped data, and common packages did not load

2027-01-09. Found by an independent review, in which a model wrote agents as an author would.

## How it showed

A write stream that was closed after 100 writes kept 5 of 500 bytes, with no error. An encoding that was given as a string was ignored, and so was `end` without `start`. Importing `fs-extra` ended the program.

## The cause

The streams were those of the package memfs, which are older than Node's `_construct` and `_destroy`. Its `close` closed the descriptor under the writes that waited.

## The fix

We know of no package with today's file streams over another storage, and each of memfs's methods would have needed an edit. So `fs-streams.js` is ours, on `readable-stream`, which decides the order of everything.

Reading the rest of memfs found more: signals were ignored, a callback that threw was called twice, `mkdtemp` made mode 755, `statfs` made its numbers up, and several defaults and forms for `promisify` were missing.

| Package | What it lacked |
|---|---|
| `tar`, `archiver` | The classes of `zlib`, and `_processChunk` |
| `tar`, `adm-zip` | `path.win32`, which is now the package `path-unified`, a copy of Node's own code |
| `mongodb` | A global `SharedArrayBuffer`. There is still no `Atomics`. |
| `cheerio` | Modules that exist only with the prefix `node:` |
| `postgres` | Its build for Workers imports `cloudflare:sockets`. Such a package now gets its build for Node.js. |

## Tests and cost

The probes of `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`, and `typescripts_files_are_as_on_linux`, compare with Node.js.

A program needs a new build. `statfs` now throws.
