# State is what has changed, and it is matched by name

2027-01-10. This replaces what [carrying variables](carrying-variables.md) says of constants, of parts beside a kept path, and of the dry run's proposal.

## The problem

An independent review upgraded ordinary agents, with no fault, and 13 of them lost or changed state with no error. All but a few came from two guesses: that state is whatever the new code has empty, and that a value or a position means the same in both codes.

## The rules

1. State is whatever has changed since the old code started, or cannot be shown not to have. It is carried or named.
2. Everything is matched by name and type. What only the new code has gets its first value there, or refuses by name.

## When a program has started

| Option | Verdict |
|---|---|
| At the first connection, which 0.5.0 used for rebound names | An agent that works on a timer gets the host's own request as its first. All that it had done would be a constant. |
| At the end of the top level | main.py's never ends. |
| **When it first listens or connects** | Chosen. Nobody has told it anything by then, and the new code does the same work again. What is declared later is compared with its literal, or else must be named. |

## What is noted

| Option | Verdict |
|---|---|
| A digest of each variable | It says nothing of parts, nor of which keys the program has removed. A digest for each path needs a walk for each. |
| A shallow copy of each object, by identity | It keeps the first objects alive, so files would not be closed when they are in CPython. |
| **A copy of the structure, which shares only scalars and code** | Chosen. It stops at 5,000 members for each variable, at objects that hide their insides, and in Python three objects deep in a library. |

An object counts as unchanged only if it is also the same object, since `current = sessions[1]` may equal `sessions[0]`. A reference to another variable's object is that variable's business, or a graph would be state because its saver is.

The limit was 20,000 at first. A table of that size took 130 to 300 ms to copy in Python and 0.6 s in TypeScript, against a start of 70 ms. A larger table in capitals is compared with its literal, and imported JSON with its text.

## Filling, or taking the place

0.5.0 filled whatever the new code had in a kept place, which [overwrote constants](bugs/an-upgrade-poured-state-into-a-constant.md). Always to rebind would leave `Agent(history)` with an empty list. So the old code says whether the program has put another object in a place, and whether the first one had other holders. Only if both are so does the carried object take the place, which is what happened in the old code.

A kept value may refer to a constant. Always to point it at the new code's would change the price in an old order, and never to would break `is`. It is pointed there if the values are equal, stays a copy if they have been edited, and refuses if the keys have.

## Python's format

A table of objects, as TypeScript has, would take a step in Python for each member of a large state. Pickle stays, with reducers for what it would save by value or position. The second pickle, which points references at the new code's containers, had called Python for every object. Now the pairs are put in its memo beforehand.

| 260,000 objects, CPython 3.14 natively, one run | Give, 0.5.0 | Give, now | Take, 0.5.0 | Take, now |
|---|---|---|---|---|
| Dicts | 0.20 s | 0.78 s | 0.81 s | 0.46 s |
| Dataclasses | 1.05 s | 1.39 s | 2.33 s | 0.98 s |

Giving is slower. We take that to be the copy of the memo, in which it looks for constants, but have not profiled it. The 10 s that each side has are still by the wall clock, so a starved core can still miss them.

## Code that 0.5.0 built

It keeps its SDK, and says nothing of its start or its classes. To accept its enums would have kept the bug for every running program, and to refuse them would have left those on their first code for life.
But it hands over any path in `keep`, and so also `Status._member_map_`, or a TypeScript enum. The new code asks for that entry, and checks it. Parts beside a kept one must all be named, since it sends no values to compare.

The new format only adds to the old, so 0.5.0 takes it in a rollback. A member of an enum is saved as a call of `getattr`, which is by name there too. What needs `rebuilding.py` is refused by it.

## The seeded tests

Each generates classes, enums and variables, a life with sharing, cycles, removals and rebinding, and one edit. The result must be a refusal that names a variable, or what the edited program has after the same life. Half of the manifests are the dry run's proposal.

| Seeds 0 to 1999 | Exact | Refused | Of those, edits that change no shape | No native run is possible, and nothing was lost | The edited program does not start | Wrong |
|---|---|---|---|---|---|---|
| Python 3.11 | 1,608 | 338 | 0 | 2 | 52 | 0 |
| TypeScript, in Node.js 20 | 1,635 | 362 | 0 | 3 | | 0 |

3,000 more seeds on Python 3.14 had none wrong either. For TypeScript, to reorder a numeric enum counts as a change of shape.

Our first versions in Python failed 23 seeds, though they held all of the review's cases. One was the test's mistake, and some were only about a tuple's identity. The main causes of the rest:

- An object of which only parts were kept came twice if a kept value referred to it.
- A key that the program had removed came back under its new name.
- A variable that had been pointed into a constant stopped the search for shared objects.
- A class that had become frozen with slots read the names of its fields as their values.

The tests leave one thing out. A plain dict's keys are declared only by its place, so they do not edit the keys of one that the program has taken from there. They also take a tuple for its items, and not for an object.

## What it costs

Three runs each, of modules that 0.5.0 and this code built, on a test build and a busy machine. The agent has OpenAI's client, and the table is 1,000 rows of three members. Memory and CPU are the worker's own after its first answer. The modules' sizes include other changes to the SDKs.

| | Python, 0.5.0 | Python, now | TypeScript, 0.5.0 | TypeScript, now |
|---|---|---|---|---|
| Module | 85.8 MB | 86.2 MB | 41.9 MB | 42.8 MB |
| Memory | 7.3 MB | 7.3 MB | 3.5 MB | 3.5 to 3.6 MB |
| The copy at the start | | 2 to 3 ms | | Too little to see in the CPU |
| Memory, with the table | 7.3 MB | 7.8 to 8.0 MB | 7.5 MB | 11.3 to 11.4 MB |
| CPU, with the table | 0.02 s | 0.11 to 0.14 s | 0.05 s | 0.16 to 0.24 s |
| Build and deploy of an edit | 1.3 to 1.4 s | 1.3 to 1.5 s | 1.3 s | 1.0 to 1.1 s |
| `upgrade`, with 260,000 objects in Python and 20,000 in TypeScript | 4.6 to 6.3 s | 3.5 to 4.4 s | 2.2 to 2.4 s | 1.8 to 2.2 s |

`benchmarks/upgrades` ran with 21 agents in each language, through an executor's kill, and kept every conversation. With no section at all, the dry run left these to the author. It has not been run with 1,000 again.

| | Python | TypeScript |
|---|---|---|
| The template, whose own section needs no edit | `sockets` | `lastTurn` |
| LangGraph | `agent` | `graph`, `model`, `websocket` |
| OpenAI's Agents SDK, or Vercel's AI SDK | `app` | Nothing |

## What is left

- Not every key at the start is a declaration. [Only those that the text spells out are](bugs/a-kept-dict-lost-the-keys-of-its-start.md).
- State in a library's own globals is not seen, and each dry run says so. [What the project stores on a library's function or module is](bugs/an-upgrade-resets-express-locals.md).
- Nothing declares the keys of a plain dict or object that a function makes, so an old one does not get a new key.
- TypeScript's types are gone when the build reads a file. Only first values and five plain annotations are compared, and only the project's top-level enums.
