# Machines that come and go

An independent review tried Driftwood on machines that are reclaimed or become too dear. It found that 270 programs which left one doomed executor landed on the next,
that `status` stayed red until somebody ran `forget`, that a drain at night could leave no room for the morning, and that every new machine needed an operator with the authority's key.

## A cordon is a grade of fitness

The placer already ranks executors on one scale, and each wish names the worst grade that will do. `Cordoned` went in just below `Overloaded`. Starts and evacuations stop at that line,
and failovers and wakes go past it as a last resort. So no policy had to learn of cordons, except the rebalancer, which would otherwise empty such an executor.

We considered barring cordoned executors from everything. A cordoned standby would then not inherit, and its programs would wait for a download in order to spare one later move.

## Cost

| Option | Against it |
|---|---|
| Compare `--cost` itself | A machine twice as large for 1.5 times the price would be emptied. |
| Compare cost for each core | The leader does not know cores, and memory is what fills first with agents. |
| **Compare cost for each byte of memory** | Machines with few cores look too good. So a price counts only while the executor does not lag. |

Three policies could now fight. Thrift fills to 75%, and shedding begins at 85%. An executor that has shed takes nothing for thrift for ten minutes. The rebalancer evens out only executors of the same cost.
A test runs all three for over ten minutes of the leader's clock, and counts the moves.

Thrift empties one executor at a time, the emptiest among the dearest, because only an empty machine saves money. It does not pack equally priced machines: that is `drain`, and the autoscaler's decision.

## Capacity

The leader does not know how large a sleeper would be. Its manifest's `memory` is a limit, often ten times too much. Its checkpoint is compressed, and so too little.
We take the mean of its app's programs that are awake, and the checkpoint as a floor. **When a whole app sleeps, the estimate is too low by the compression ratio.**
Long sleepers are left out: a million of 100 MB would ask for 100 TB.

A cluster with one zone counts no loss. Counting its largest executor instead would have refused the drain of one executor in two, which the upgrade guide asks for.

## Joining

| Option | Against it |
|---|---|
| One certificate for a whole group | Executors dial each other by name, and check it. |
| An intermediate authority for executors alone | Roles are names in the certificate, and the Java stores would have to enforce the constraint too. |
| A signing request | It keeps the key from the controller, which could make itself any other. It needs a parser for strangers' ASN.1. |
| **The controller makes key and certificate** | The authority's key is on the controllers, so it is off by default. |

Roles are names under `.driftwood.invalid`, so a host name there would have got a controller's role for a join token. Such names are refused, and a test tries one.

The first version took an executor's own `--dir` for that of a local cluster, and then ignored `DRIFTWOOD_API`. The test had passed `--api`, and the benchmark found it.

Short-lived certificates would make a leaked token less costly. They need renewal without a token, and a failure to renew would stop a healthy fleet. They were not built.

## Measured

`benchmarks/spot.py` sent SIGTERM to three of six executors while three new ones enrolled, under 120 harnesses of 20-60 MB at 200 events a second, with TLS and replicated stores.
They had left after 13.2 s, the worst stall of the run was 591 ms, and `status` ended green. That is one run, of a release build of `bca94e74` on a quiet 32-core VM.
