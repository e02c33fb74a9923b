# Stubs passed checks for features

**How it showed.** Express's `compression` asks whether `zlib.createBrotliCompress` exists. It found our stub, which throws, so every browser got a 500. The AWS SDK did the same with `process.geteuid` and `zlib.crc32`.

| Option | |
|---|---|
| Remove or implement those three | The next library asks about a fourth. |
| No stubs | `promisify(exec)` and `extends Worker` at the top of a file would stop libraries that never use them. |
| No stub for any name that the bundle tests | One `if (options.exec)` anywhere would take `child_process.exec` from everybody. |
| **A stub reads as `undefined` where it is tested** | The build already parses the bundle. |

The build edits a condition, `typeof`, `!`, `&&`, `||`, `??`, `in`, `?.()`, `Boolean` or a comparison with nothing, if its operand has the name of one of Node's functions or is a variable that was given one.
The edit is a call that passes everything but a stub through, so a wrong guess costs only time.

`path`, `url`, `console` and the like have names such as `format` and `error`, which would have had most conditions edited. We have nearly all of their functions, so they get no stubs for the rest.
At first that went for their classes too, which would have broken `extends EventEmitterAsyncResource`.

**What is left.** A check by a computed name, through a function of the library's, or on a variable of one or two letters still sees the stub. The call then throws, and names the function.

**Test.** "checks for features" in `servers.js`.
