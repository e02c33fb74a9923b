# Losing a full rack again

2027-01-10

## The question

[The last time](losing-a-full-rack.md), the median victim of a rack of 2,700 waited 0.96 s and the worst 2.1 s, or 3 to 10 s if the leader went too. Since then a failover is [one record](a-racks-commit.md), heirs are even,
and a new standby gets [the newest parts first](newest-parts-first.md). Is the median now 0.5 s, and the worst 1 s, or 1.5 s with the leader? Does a second loss 5 s later cost at most 1 s?
Does every program have two standbys that can take over within 10 s? And where does the time go?

One machine cannot tell. The programs need 120 cores and 350 GB, and the seal, the commit and 60 heirs' disks and links all work at once.
