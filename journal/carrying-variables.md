# New code for agents that have no handlers

What counts as state, and what a dry run proposes, have since been [replaced](state-is-what-has-changed.md).

## The problem

An independent review tried to ship a fix to 1,000 agents as their authors would. None had been started with handlers, so none could be upgraded. With handlers, one renamed field emptied 996 conversations, and the roll said "996 up to date".

## Options

| Option | Verdict |
|---|---|
| Carry every global that has changed since the start, and match by name | The review's proposal. A rename still loses the state in silence, and a changed prompt is carried or not by whether something has touched it. It also needs a copy of all state from the start of each program. |
| Replay the old journal on the new code | One unused line of code makes a replay diverge. |
| Have the old manifest name the variables | It is the handlers' problem again: a program that was started without it is stuck. |
| **The new manifest names them, and the SDK in the old code can give any** | Chosen. The author decides when the need arises, and whatever is not named refuses. |

## How it is put together

The host relays the section as a header of its two requests, and knows nothing of variables. The SDK marks its answers, so a pickle never counts as accepted by a handler, which might have misread it.
The plan is part of a revision and not of a spec. In a spec, a corrected section would have counted as a change to each program that already had the code.

To ask the program's own server first, and the SDK only after a 404, would have been simpler. But an agent that takes any request for a question would add that one to its conversation, and then hand it over. So the SDK answers in front,
unless there are handlers or the project's source has `/.driftwood/`.

## In place

The new code has started before the state arrives, and `Agent(conversation)` has its empty list. To rebind the name would leave the agent with nothing, and no error. So each carried container is paired with the one in its place, down through dicts and attributes, and every
reference to it is pointed there. Lists' items are not paired: in `conversation = [SYSTEM]`, that would overwrite the constant. If two names are one object in only one of the codes, no answer is right, and it refuses.

In Python the state is one pickle, with a `dump` for each variable, so that sharing survives and an error has a name. It is pickled a second time in the new code, with the pairs as persistent ids.
LangGraph's saver is a `defaultdict` of a lambda, which cannot be pickled, but the new code's own has the factory already.

## What counts as a variable

Python has no `const`. A constant is an immutable value whose name no function assigns, by the text, and which is still the object that it was when the first user came. The second test catches `globals()[...]`, and costs a copy of each of the project's namespaces.
Only statements are read, and only in a hand-over. A mutable value in capitals is a constant only while it equals its literal, so `TOOLS` needs no entry and `LOG = []` does once it has been used.

At first functions were never variables, and classes only for containers that had changed. An independent review found four ways to lose state through that: a singleton in `cls._instance`, an object in a class attribute, a `functools.cache` around a constructor,
and a function's attributes and default arguments. Each is now a variable. An attribute can be kept by its path, and a cache or a closure can only be dropped.

A dotted path would have been a way to lose state in silence: keep `saver.storage`, forget `saver.blobs`, and every message is gone. To demand a list of all of an object's attributes would name dozens. So a container beside a kept one refuses if it holds something and the new code's is empty.

In TypeScript the bundler renames variables and turns `const` into `var`, so each of the project's files gets one statement in front, with a getter for each name. It comes first because a top level may never end.

## What is suspended

Python finds coroutines and generators among the collector's objects, which leave out all that the build has frozen, and threads by their frames. After a 503 the host asks again when a turn has ended, and otherwise every 2 s, in place of the handlers' 100 ms.

The JavaScript engine shows neither, so the build has each of the project's async functions count itself in and out. One that awaits a dead promise stays counted. A weak reference for each call would find those, but only after a collection, which this engine can be brought to only by wasting memory.
A callback with no name gets one below its parent's, as in `websocket.message`. Otherwise `restart = ["websocket"]`, which every agent needs, would abandon an approval that is awaited in a listener.

## The dry run

It could have been the real hand-over without its commit. But that freezes users, runs a handler that may write files, journals a request, and wakes a sleeper. So an executor replays a copy, as for a fork, and asks that even in the middle of a turn.
The new code gets its files from a capture of the copy, since the stored checkpoint may be minutes old, or not exist.

The proposed section must not lose anything. "Drop what cannot be carried" would drop a conversation that has one lambda in it, and "restart what is suspended" would abandon approvals. So the new code is asked too, once it has its sockets:
what it holds and has suspended then is what it makes for itself. At first a part of an object was proposed for `keep` unless the new code's held something too. On LangGraph that proposed `model.completions.client._options`,
which is made on the first call. Now the new code must have the same container, empty.

## Measured

`benchmarks/upgrades` starts agents with no handlers and no section, each with a user on an open socket and three turns behind it. One in twenty awaits an approval. It pastes what the dry run prints, rolls the apps, and kills
the fullest executor when a fifth have the new code. The model answers with a digest of all that it was sent, which each user checks against its own record.

These are single runs of a test build with two executors, on 22 cores that other work kept at a load of 400. So they show that it is right, and say little of its speed.

| Agents | Dry run | All but the waiting had the new code after | The waiting, after their turn | Conversations and sockets kept |
|---|---|---|---|---|
| 60 in Python: the template, LangGraph, and OpenAI's Agents SDK behind FastAPI | 26 s | 35 s | 2 s | All |
| 40 in TypeScript: LangGraph, and Vercel's AI SDK behind Express and `ws` | 24 s | 41 s | 1 s | All |

[With 1,000 in each language](releases-at-full-size.md), on a quiet machine, it took 53 s in Python and 70 s in TypeScript. A later trial of TypeScript found [six kinds of state that were not seen](bugs/state-that-an-upgrade-did-not-see.md).

## What is left

- A program whose old code has handlers needs them in the new code too.
- A rollback refuses if the release has added a variable that is not in `drop`. To leave it behind would also lose a conversation that the release had renamed without saying so. Deploying the same code again with a longer `drop` lets it pass, and the error now says that.
- TypeScript cannot carry instances of a library's classes, such as LangChain's messages in an array. LangGraph's saver holds bytes, and can be.
