# Holders on twelve executors

2027-01-08

## The question

Are the long stalls gone on real links and disks? [Twelve executors](twelve-executors.md) were the smallest cluster that showed stalls of 7 to 11 s. With [holders](holders.md), the
[rig on one machine](the-worst-stall.md) shows under half a second. But its files are in memory, its links have no delay, it has no TLS, and it carries a twentieth of the events. One machine has too few cores for more.
