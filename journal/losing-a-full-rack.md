# Losing a full rack

2027-01-08

## The question

A rack of 20 executors is lost, with 2,700 programs of 50-150 MB that each stream 200 events a second. Does every user wait at most 1 s, or 2 s if the leader goes too?
And does that hold when another executor is lost 5 s later? [Twelve executors](holders-on-twelve-executors.md) lost 300 programs at most, and most of those were small. This load needs about 120 cores and 350 GB for the executors alone.

## The smallest cluster that can tell

| | Needs, from the runs on twelve executors | Machines |
|---|---|---|
| The rack | 135 programs take six cores, 18 GB of memory and 16 GB of chains | 20 of eight cores |
| Survivors | All 8,100 chains in the end. In a program's first eight minutes each has about 120 MB, which makes 970 GB, on disks of 24 GB. 120 cores, and as many again for seeding | 60 of four cores, in three racks |
| Store | Two copies of 130 MB for each program: 700 GB | 36 of two cores |
| Anchors and labs | 300 programs took a third of eight cores | 8 of eight cores |
| Journal | Entries follow the number of busy executors. Twelve took six cores, so 60 take 30 | 8 of eight cores |
| Metadata, controllers | | 3 and 3 of four cores |

That is 138 machines with 624 cores.

The first run missed by far. The second question was whether the changes below cure that. For it, survivors got eight cores like any executor, which makes 864 in all, and a few bystanders.

## The answer: no, though the median user meets the aim

These are all the runs of [`benchmarks/fleet`](../benchmarks/fleet) with `workloads/full-rack.json`, with 2,700 to 3,000 programs. **Every heap had its full size,** all files were on disks, and nodes used mutual TLS.
Survivors' files were dropped from the page cache 15 to 20 s before each fault, and every loss was silent. Run 1 is of `9ad2e0dd`, and the others add the first four changes below. Each began with empty disks.

| Stalls, s | 1: partition, with the leader | 2: the same | 3: power | 4: as 1 |
|---|---|---|---|---|
| Victims; cores of a survivor | 2,700; 4 | 2,327; 8 | 2,745; 8 | 2,700; 8 |
| Events a second | 534,000 | 587,000 | 562,000 | 548,000 |
| Median victim; 99th percentile | 1.9; 4.1 | 2.1; 3.1 | 0.96; 1.3 | 1.6; 2.6 |
| **Worst victim** (the aim) | **7.8** (2) | **10.4** (2) | **2.1** (1) | **3.0** (2) |
| Worst victim of the second loss, 4 to 7 s later | **2.3** | **3.4** | **3.5** | **2.8** |
| Worst bystander in the first 10 s | There were none | **3.6** | 0.52 | 0.54 |
| Worst of anybody from then on, for 45 to 85 s | 6.6 | 1.3 | 0.92 | 1.3 |
| Worst in the two minutes before | 0.49 | 1.5 | 2.8 | 1.4 |
| Programs that still waited for a standby | 1,030 after 92 s | 1,420 after 68 s | 396 after 61 s | 832 after 80 s |
| Broken promises | None | **One stall of over 30 s,** before the fault | None | None |

**What limited us** was not size but the hosts. They took over half of some machines' time, for minutes on end. Traffic goes through tunnels that use the machines' own cores, and processors differ by up to a factor of two.
Four of the rack's machines were exchanged after run 2, in which they had lost 30 to 68% of their time. From then on the labs also began 9 s apart, so that few programs had to be moved into the rack.
In run 3, three others shed their programs, and the worst calm stall was on one of those.
Disks allowed only about ten minutes of each program's life. An heir also got 45 programs, where in a fleet of 300 it would get 10 and have 133 of its own.

## What they showed

| Finding | Change | Alone, it gave |
|---|---|---|
| Heirs got from 18 to 106 programs. Owners that are neighbours in the [ring](two-standbys.md) choose the same twelve standbys, and nothing counted a rack as a whole | A first standby takes at most an eighth over its even share of a rack | 31 to 56 programs in run 3, but 21 to 86 in run 4. There a new leader chose between the two standbys, which it does by readiness and health alone. That was not traced. In run 1, heirs with up to 35 stalled users for 1.4 to 2.5 s, and those with 80 or more for 3.8 to 7.8 |
| A new leader does not know which programs run, so it had none restored ahead. That order is also what makes seeding wait | It gives the order as soon as an anchor asks for a victim | Not timed alone. The restores now overlap the seal and the commit, which took 0.4 s |
| Seeding waited for 500 ms, and dozens of restores take longer | It waits until they are over, for up to 4 s | Not timed alone |
| Seeding runs at nice 0, and guests at nice 10. It filled every survivor's cores, just as each guest had to load its heap | No more second standbys are seeded at once than there are idle cores, and always one | Not timed alone, **nor apart from the survivors' doubled cores.** Together, the worst stall after the first 10 s fell from 6.6 s to 0.9-1.3 |
| In run 2, a user waited for **over 30 s.** Its program had been moved by hand to a machine that lost two thirds of its time, and there had to capture a whole new heap, since its chain was broken | Borrowed drafts were pruned as soon as they were adopted, because the heap below them had yet to arrive. They are now pinned | A unit test shows that chain breaking. That it was this user's cause is inferred from the log, and no run came after |

**Pacing has a price.** A full executor has hardly an idle core. In run 3, some 200 programs still waited for a standby seven minutes after their start, while the rack's weak machines kept programs moving. In run 4, 300 did after five minutes, when the fault came. Run 1, without pacing, was down to 97 after 90 s, though a third of its programs had begun on survivors.
So a quick start of a whole rack leaves second standbys unready for minutes, and that may be much of the tail after the second loss. Which costs users more is not settled.

## What is left

- **The commit.** Saving 2,700 records took 0.2 to 0.4 s, after a seal of 0.1 to 0.3. That is why the median victim waits for a second, where one executor's waits for half. Smaller records, or several commits in flight, are next.
- **The longest stalls of runs 2 and 3 were standbys that were not ready.** Those that we traced had no draft, and replayed for seconds. After a second loss, those are probably programs whose second standby was still being seeded, or stood in the lost rack for the time being.
- **Heirs store a checkpoint at once,** which we estimate at half of their traffic in the first 30 s. It is not paced.
- Many moves under load began from the store, and replayed for seconds, though the owner could have lent its chain. By reading, an executor with no file of a program forgets its lenders as soon as it is told of them. The move is slower, but its user does not wait for that.

## Extrapolated to 40,000 programs

**None of this was run.** It is 14.8 times what run 1 used in its last three calm minutes. Cores include the tunnels' work.

| | 2,700, measured | 40,000, extrapolated | Machines, about half used |
|---|---|---|---|
| Executors' cores | 125 | 1,850 | 300 of 12 to 16 cores. With eight they would be 77% busy before any loss |
| Their memory | Up to 20 GB for 135 programs | 6 TB | 48 GB each |
| Their disks | 800 GB after seven minutes, and still growing | 12 TB or more | 100 GB each |
| They send | 15.7 Gbit/s | 230 Gbit/s, nearly all between racks | 10 Gbit/s each, and 40 for a rack |
| Anchors | 15 cores without the labs', 1.1 Gbit/s | 230 cores, 16 Gbit/s, without users' TLS or traffic | 60 of eight cores |
| Journal | 12 cores, 0.5 Gbit/s | 170 cores, 8 Gbit/s | 40 of eight cores |
| Store | 415 GB, 3.4 Gbit/s in and 2.3 out | 6 TB, 50 Gbit/s in and 35 out | 40 of four cores and 400 GB |

An anchor costs more for each event when it has few programs on each executor, so that row is the least certain.
A rack of such a fleet holds 8,100 chains, so 800 GB would be copied after its loss. The seal and the commit would be as here, and each heir would restore a quarter as many programs on fewer idle cores. We expect a stall of about a second.
