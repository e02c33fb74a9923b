# Racing stragglers

2027-01-10

## The problem

A restore was raced only after 8 s without any finished step. An heir that is merely slow never met that, and neither did one that waits for its worker.

## The rules

**A victim that is not live half a second after `Assign` is restored by its other standby too,** and goes there if that is ready first. It is the race that there was: the heir is told to release it, and one more commit gives it to the rival.

| Against | |
|---|---|
| A slow commit | The time counts from the order, and not from the decision. |
| A cause that all heirs share | A standby that is still restoring programs of its own does not race. There are 128 races at most, two on each executor, and those on the slowest heirs go first. |
| A rival that is no better | It must lose no more time than the heir, and must not be overloaded. |
| Going to and fro | A victim is raced once. |
| Taking a program that has just gone live | The race is called off until `Release` has been sent, which waits for a commit. |
| A patient cluster | The half second is twice `--evict-after-ms`. |

**An executor with over twice its first share of [restores without a copy](pacing-restores.md)** is raced after 4 s by any that has time, once nobody waits in line. That relieves one which earned many restores with quick programs, and was then given slow ones.

## What it gains

Six executors carried 60 small programs in use. One was killed, just as the new workers of one of its heirs were held to a hundredth of a core for 5 s, which no heartbeat shows. Two of the ten victims went to that heir.
Development builds took turns on a busy machine, and the later one also has [the choice of heirs](slow-heirs.md) and quicker seals.

| The worst victim, s | Three runs |
|---|---|
| Without races | 3.12, 4.45, 3.63 |
| With them | **0.61, 0.66, 0.53** |

The other victims waited for 0.15 s at most in both. A first try stopped the heir's zygote instead, and made no straggler, since the executor replaced that within 0.2 s. In one of its six such losses with races, one victim waited 1.25 s, and in none of the six without. That was not traced.

**What races cost when a whole rack is a little late has not been measured.** At the full load, a tenth of the victims took over 0.4 s from the commit, so some will be raced in vain.

## What it cannot do

A race needs the heir to answer. It costs two commits and a second restore, so a program that the heir would have had live just after `Release` was sent waits longer than it would have. A new leader races nothing that the last one assigned, until it stalls.

**Starting both standbys was not built or measured.** By arithmetic it adds 108 core-seconds to a rack's loss, where about 340 cores are idle.

The tests are in `controller/src/cluster/tests/stragglers.rs`.
