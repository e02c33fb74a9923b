# An upgrade lost what no variable held

**Found by** an independent review, which upgraded ordinary agents with the dry run's own section, and no fault.

## How it showed

The dry run listed nothing, the upgrade succeeded, and the state was gone.

| Shape | Language |
|---|---|
| `run(create_app())`, with the conversation in the factory's closure, on its class, or on the app | Python |
| An object that a decorator has put in a definition's place, or `wrapper.calls += 1` | Python |
| `count(1).__next__`, as a variable or a field's factory. Ids began at 1 again, and overwrote kept orders. | Python |
| `main() { new Agent().start() }`, or `routes(store)`, where only `this` or a parameter holds it | TypeScript |
| `export default await Store.open()`, and a `URL` in a frozen object | TypeScript |
| `litellm.callbacks.append(…)`, an imported object's attribute, or the environment | Both |

## The cause

[The rule](../state-is-what-has-changed.md) is that whatever has changed is carried or named. But the search began only at top-level names, and in TypeScript at locals that a closure of the same function captures.

## The fix

The start also notes what it leaves elsewhere, and each such place is a variable with a name: `create_app.conversation`, `routes.store`, `Agent.self` or `Agent.this`, and in Python the dict that Starlette, aiohttp or Flask gives a project, such as `Application._state`. It can be kept like any other. One that exists several times can only be dropped.
Python finds closures and instances in the collector's list. TypeScript has none, so the build has constructors and functions with captured parameters report them. Both stop when the program first listens.
What the project's text changes in its libraries' objects is found in the text, and compared with a copy.

| Tried | |
|---|---|
| To look for closures only at the hand-over | A pending task's closure then refuses an upgrade that should wait for it, and so does garbage that has not been collected. |
| To skip whatever a variable can reach | **Wrong.** A list's items are replaced and not filled, so the new code's closure went on with an orphan. The new test showed it. Only what is still under the keys where it began needs no name of its own. |
| To reach closures through a library's objects | `drop = ["app"]`, which every framework needs, would then drop the conversation in its routes. |
| To declare every local of the start, in TypeScript | Each would live in a heap scope, in hot functions too, and large buffers would never be freed. |
| To name every changed instance that no variable reaches, in TypeScript | The seeded test showed instances that a variable had let go of. The engine cannot say that they are garbage, so one that began as a part of something is left to that. |
| To keep functions in the start's copy | That kept garbage alive, which was then named. |

A second independent review tried the fix on real processes, and found eight faults in it.

| | Now |
|---|---|
| **Python died in `listen`** if any object's class was unhashable. | Classes go by their ids, and any failure to note the start only refuses upgrades. |
| **TypeScript kept 200 instances of each class alive,** so a job that went through large pages ran out of memory. A program that never listens paid 10 µs for each `new`. | The references are weak, there are 16, and a full list costs one lookup. |
| A name that shadows another was lost, since esbuild renames it in the tree that we read. Locals had always had this. | The name is taken from the source. |
| We first named the first argument of the library's call that serves (`8a6d02d9`). That missed `uvicorn.Server(…).run()`. It hid `start_server(agent.handle)`, whose call returns. And **the dry run proposed to keep aiohttp's routes,** so the new code served the old ones. | That is gone. Only the frameworks' own dicts for state are noted. |
| 300,000 rows of a dataclass added 23 to 38 s to a Python start, and those with slots were never freed. | A class with over 200 instances is data. |
| The added constructor misled awilix, which reads a class's text. | It has no parameters, and is left out where a base of the project's notes the instance. |

## What it costs

Some programs must name more than before, and the dry run says what. A Python start walks the collector's list once or twice, and a hand-over with such state collects once. That was not timed. In TypeScript, an instance of the start that cannot be read is named until it has been collected, and so is the argument of a factory that was called twice, if it changes.

## What is left

- A library's own globals.
- In Python, what is stored on any other library's object that no variable holds, such as an attribute of a factory's Flask app, and closures that are made after `listen`.
- In TypeScript, an object literal that only a library holds, as in `serve({ history: [], fetch() { this.history… } })`, what is made after the turn in which it listens, and a class's instances after its sixteenth.

**The tests** are in `carrying.py` and `carrying.mjs`, under `crates/driftwood/tests/languages`. The review's scripts showed each shape on real processes.
