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

## The second question

The first run missed by far, and four changes followed. Do they cure it? Survivors now get eight cores, like any executor, which makes 864 in all. They also carry 300 bystanders.
