# Real agents in the lab

## The problem

The lab's harness draws its text from a random generator: 4,100 new bytes for each event on `tool-loop-dense`. An agent on an official SDK gets about 24, all through its journal, and copies them into every prompt.
Their drafts have about the same size, 6 to 10 KB an event. But an independent review found that merging 30 s of them leaves 63% of the lab's bytes, and 9 to 18% of an agent's.
So the lab said that no encoding or schedule could save much, and that was true of the lab alone. The review's own rig of SDK agents had no checker.

## What was built

`workloads/sdk-agents.json` has Go, Python and TypeScript agents on OpenAI's SDKs. A conversation opens with 100 to 500 KB of code, and gets about 5 KB a turn from its user and its tool.
The model streams English at 100 events a second. One agent in ten also has 100 MB that no turn touches.

| Question | Chosen | Not chosen |
|---|---|---|
| How is a prompt checked? | The checker keeps a hash of each message. A prompt must be the last one, then an end of that turn which the servers really gave, then the new question. | The body's CRC, as for the other harnesses. It needs middleware in each SDK, and a loop over 500 KB in an interpreter, which real agents do not run. It also shows only that the body arrived as it was sent, and not that the agent's memory was right. |
| What if the user missed a turn's end? | Any answer and result that the servers gave will do, and so will a failure. | Having the harness say which it was, which would trust the thing under test. |
| Three new harnesses? | The old ones, with one function replaced. Stamps, alarms, heaps and reconnection are the same code. | A switch at run time, which would put an SDK into the module that nearly every test compiles. |
| Which text? | This repository's journal for the model, and its Rust for users and tools. | A corpus of several megabytes in the repository. The text now changes a little from commit to commit, so compare two builds under one lab. |
| Does a conversation grow for ever? | After `turns` of them the user opens another. | Without that, a figure would depend on the length of the run. |

## First figures

Ten agents, from 10 to 25 s of a run with replicated stores, on a machine that was busy with other work. For each event, 14.6 KB went to standbys and holders wrote 6.8 KB. Captures took 160 µs.
The review's rig had 12.1 KB, 5.1 KB and 110 µs, on idle cores. These agents also stamp each event and keep a timer of 250 ms, as every harness does.
