# Programs attach on demand, and anchors forget them

## The problem

Every incarnation [attached to every anchor](stream-protocol.md). An independent review measured what that costs. A rack that was lost with an idle anchor added 250 ms to every victim's
stall, since each waited for that anchor. Every wake waited for all anchors too. An anchor kept about 340 bytes for each program that had ever been started, walked them all twice a second
under its one lock, and named them all to each new leader, which sent it every access record in turn.

But attaching did four jobs: it told the anchor where the program is, fenced older incarnations, checked the replay against what the anchor had seen, and brought the version of the program's access.
The record was also the floor of serials. Each needed another way.

## Finding a program

Counted for 2,000 first connections a second, 300 executors and 100 anchors. Only the last was built.

| Option | Messages a second | Verdict |
|---|---|---|
| Ask every executor | 600,000. Batching saves nothing, as each anchor asks only 20 times a second. | Needs no controller, but is a hundred times the work. |
| A directory on the executors, by hash | About 8,000 | A second placement to keep right through every failover, and wrong just when a rack is lost. |
| Executors list their programs to every anchor | 200,000 | Anchors would know every program again. |
| Ask the leader | 6,000 | Users would wait whenever no controller leads. |
| **Ask the leader, and every executor if it does not answer** | 6,000, and at worst the first | Chosen. Starts and long sleepers need the leader anyway. |

The leader passes the question to the owner, and does not tell the anchor where to ask. That saves a hop, and the question cannot overtake the `Assign`, which travels on the same connection.
It remembers askers for a second or two, and passes them to the next owner too. That is all the state it has, so a new leader inherits nothing.

The fallback waits 100 to 200 ms while there is a leader. With less, a leader that is merely busy would set off the broadcast just when CPU is shortest.

URLs are signed, so a stranger's guess never causes a question. A removed program's URL or a rotated one causes one, and then the record refuses further users until it is forgotten, two or three seconds later.

## Forgetting

The danger is a zombie. It has an effect's `Open` that is durable, and is paused. Its successor sends the effect, and later sleeps in the store. The anchor forgets. The zombie wakes and attaches,
which takes no new log entry, and the effect is dialled again.

| Option | Verdict |
|---|---|
| Challenge each `Attach` that finds no record, and take the answer only behind a new entry | Simple and local, but adds a commit and a round trip to every first connection and first effect. |
| Forget after some time | Safety would rest on a clock. |
| **Prove links, not attaches** | Chosen. It costs one number in each ping, and one entry for each new link. |

An anchor counts rounds. An executor echoes a round only once an entry is durable that it appended after hearing of it, and its idle log gets two entries a second anyway. A record goes once every open link
has echoed a later round than the one in which it became obsolete. A zombie could dial again, so a new link carries nothing before a new entry either.

A zombie can still answer a question while no record fences it. That admits nobody, because admitting a user is a record. It would keep the user waiting, though: formerly the successor
came unasked. So an anchor seeks the programs of any link whose echo is 5 s behind.

Three things came out of asking what else the record was for.

- **Users' serials.** A program takes a low serial for a repeat. One number for the whole anchor, the highest that it has forgotten, is enough.
- **A failed program cannot be forgotten.** `retry` brings it back with its effects under way. My first plan forgot on any retirement. An executor's own word is not enough either, since it may die
  before the end is saved. So only the leader's `Stored` and `Gone` count.
- **An app's share of descriptors** was charged by the app's name, which the anchor no longer knows at a first connection. Such users are charged again at the attach, and turned away then if need be.

## The check for divergence

[Witnesses](witnesses.md) have since been added, and what follows is only their fallback.

An anchor that has had any frame of a program keeps the record, and asks for the program whenever it leaves or its link closes, even if nobody waits. The verdict on an executor closes its links before the seal, so the question is
normally at the leader before the `Assign`, and the successor waits for that anchor as before. If it comes later, the program is still found out, but has no second try and may have served somebody. That was
already so for an anchor that took over 250 ms.

A first attach can now come long after the replay, when the program has opened streams of its own. It is therefore compared with the serials at the end of the replay. Comparing with those at the attach, as the old code did,
would have let a new effect stand in for a lost one.

## A program's own secrets

[Sending them through the executor, encrypted,](own-secrets-fail-closed.md) had been rejected for its size at every anchor. Now the other choice was for an anchor to ask the leader for them, and then a program could not
have called its tools through a new anchor without a controller. So they travel in the `Attach`. That also deleted the 5 s wait for them, and the refusal after it.

## What was deleted

The leader's list of recent endings and its repeats for 40 s, the anchors' lists of all programs, the anchor's own idea of flapping, the rule for half the links missing, and the search for a relay in turns of 3 s.
Executors now say in each ping whether they have a leader, which ends [a known stall](bugs/program-moves-to-an-executor-unknown-to-its-anchor.md). A ping no longer searches all links, and the leader's tick
looks only at anchors that somebody complains of. The executor's flapping, the lifeline and the moves of stranded programs stay: they answer other questions.

## Measured

`benchmarks/stall.py`, with a release build on a quiet machine, one run each: the worst stall was 0.64 s for a rack, and 0.57 s for a rack with an idle anchor. The rate of questions above is arithmetic.

## What it costs

- A first connection to a program at an anchor takes two more round trips. So does a first effect at an anchor where it has no user, by one.
- While no controller leads, the user of a program that has ended waits, for two minutes at most, where it used to get a 410.
- A failed program's record is asked about twice a second, in pages of 256, until it is retried or removed.
- A program that a balancer spreads over all anchors ends up known to all of them, until it sleeps in the store.
- An executor's vitals still name every anchor with a steady link.

## The model

`crates/anchor/src/switchboard/tests/model.rs` has `stateright` drive the real switchboard and the real echo. The program, its journal, the leader and the executors are written for the model, so it does not
check the executor's code. The simulation does that.

A run has three events, such as a user, an effect, a failover or a long sleep, one new link and one pair of rounds. Then faults end, and what must happen in the end is checked. With any three events that is 1.6 million states and
three minutes of CPU time, and no property fails. The suite plays every order of steps for seven lists of events, with each safeguard and without it.

| Without | The checker finds |
|---|---|
| The fence by epoch | A late `Attach` from before a move takes the program back, and a user is not served. |
| The access in `Attach` | A user with a rotated URL gets in, when an effect makes the program attach before the leader has answered. |
| The new entry before a new link is used | A zombie dials again after it was forgotten, and its effect is sent twice. |
| The wait for every link's echo | The same, on the link that it had. |
| Keeping a failed program | A retry sends its effect twice. |
| The floor of users' serials | A woken sleeper takes its next user for a repeat. |
| Asking for programs that nobody waits for | A replay that has lost a user goes unnoticed. |
| Doubting a link that echoes nothing | A user waits at a zombie for ever. |
