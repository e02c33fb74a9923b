# One flipped bit in its cluster's id kept a bookie down

**Found by** [damaging each kind of file](../damaging-each-file.md).

**How it showed.** The node refused its disk as another cluster's, until an operator emptied it.

**The cause.** A disk has two cookies, and either could refuse it.

**The fix.** If one names the cluster, and the other differs from it in one digit of sixteen, that one is damaged and is written again. Two random ids are so alike once in 10¹⁶ times or less.

**Not chosen.** Believing either cookie. They are in two directories, and one may be another cluster's mount.

**Tests.** `a_disk_with_a_flipped_bit_in_one_of_its_two_ids_is_ours_and_half_of_anothers_is_not`.

**Cost.** None.
