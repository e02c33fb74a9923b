# State that an upgrade did not see

2027-01-10. Found by writing TypeScript agents in the ways that authors do, and upgrading them by [`[upgrade]`](../carrying-variables.md), which promises to drop nothing in silence.

| The conversation was | What happened | Now |
|---|---|---|
| A local of `main()`, of a top-level block, or of a factory such as `createAgent()` | It was not seen. The dry run proposed to drop the factory's object, since that holds functions. | It is a variable, such as `main.conversation`, and can be kept. |
| On `globalThis`, or a file's default export | It was not seen. | It is `globalThis.cache` or `store.default`. |
| In `agent.ts` or `agent.py`, beside a variable `agent` | `drop = ["agent"]` dropped all of that file's variables, and `keep = ["agent.messages"]` excused the variable. | A variable stands only for itself. |
| In a `#private` field, or in a subclass of `Map` | The dry run proposed to drop the object, as it would a client. | It proposes `keep`, which refuses by name. |
| A library's messages, in an array of a library's object | The same. | The same, with the array's path. |
| A string or number beside a kept part, as `agent.summary` is beside `agent.messages` | It was reset, in Python too. | It refuses if the new code's is empty, and the dry run proposes it. |

## Closures

The manual had said that closures are not seen. But `async function main() { const conversation = []; serve(...) }` is as common as a top-level variable, and such a program was upgraded with no error and no conversation.

| Option | Verdict |
|---|---|
| Refuse any program whose top level calls a function with captured locals | It needs a call graph across files, cannot tell a port from a conversation, and leaves the program on its first code for life. |
| Declare every captured local whenever its block runs | Each turn would add some, and the engine cannot say which are still reachable. |
| **Declare those whose block runs before the first connection** | Chosen. A later closure is held by a socket, a pending function or a variable, and each of those is already named. |

The build puts a getter in front of each declaration that an inner function captures, unless that is only a callback of `map` or the like. Afterwards it costs one test of a flag. The position comes from the source map of the file without its types, so no line moves.
A factory that has run twice has two variables of one name. To pair them by their order would be a guess, so they can only be dropped.

The rewriting was run over 479 files of five packages and of this repository. It declared 765 locals, and every result still parsed.

On a cluster, an agent with a factory in another file, a `main()` and a class then went through a dry run, a refused rename, a wait for an approval, an upgrade, a crash and a rollback, and kept all its state.

**Tests.** Three new cases in `languages/typescript/carrying.mjs`, and two in `languages/python/carrying.py`.

## What is left

State in a library's own globals is not seen. Imported JSON and CommonJS exports [now are](programs-that-no-section-could-upgrade.md).
In Python, the locals of a function in `restart` go with it, and the dry run lists them.
