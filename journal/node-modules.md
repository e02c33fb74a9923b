# Node's modules, and throwing in place of guessing

2027-01-01

Frameworks import Node's modules freely, and call few of them. We refused any such import at build time, which ruled out Mastra
and most servers. Cloudflare Workers is the other platform without an operating system that these packages are tested on, so we take
their `workerd` and `worker` builds, and aim at the modules that Workers has.

| Option | |
|---|---|
| `unenv` for everything, as in the review's prototype | It builds, but it is made to fill gaps beside a native implementation. Its `events.setMaxListeners`, `Channel.runStores` and much of `util` throw, its `Buffer` has no base64url, and some modules are mocks that do nothing. |
| **A real implementation, or a function that throws** | Packages of Node's own code where they exist (`readable-stream`, `assert`, `util`, its `inspect`), and ours over the host's calls for `net` and `http`. |

The names that throw are read from the Node.js that runs the build, so there is no list to keep. All modules are in every program,
compiled but not run, because libraries reach them through `process.getBuiltinModule` and `createRequire`, which a bundler cannot
follow. That costs shared memory only: an empty project's component is 34 MB.

Throwing has its price. We first let `process.getuid` throw, and five of six agents died while importing `fs`, whose package asks for it.

The engine has no locale data, and its `toLocaleString` ignored its arguments: a time in Tokyo came out in UTC, and `"a"` sorted
after `"B"`. Dates and numbers now come out as in Node.js for plain `en-US`, and anything else throws. `localeCompare` could not
throw, since frameworks sort with it, so the build takes the root alphabet from Node's own collator. That is exact for single letters
and the common accents, and knows only three letters that sort as two. [The whole algorithm](unicode-in-typescript.md) has since replaced it.

## Rejections that nobody handles

The engine tracks them exactly, in a `Set`, and prints them only when `run` returns.

| Option | |
|---|---|
| Track promises in JavaScript | `await` handles a promise without calling anything of ours, so every async function would need a wrapper. |
| **Find the engine's `Set` in its memory during the build** | Exact, free, and emptying it also ends a [leak](interpreters-memory.md). The build fails if a new engine hides it elsewhere. |

There is no hook for the end of a task. Looking from a second timer after each one would double a program's wake-ups, so the next
task looks, or else one timer a second later.

## Stacks

A source map is reduced to the places where the file or the line changes, and cut into pages that are decoded when a stack is
read. Columns are left out, because the table would be several times the size.
