# A base that was written after a failed read replaced good layers with no second reading

**Found by** seed 8 of `LostHolders`: "deletion without proof". Changes to seeding had shifted its timing, and were not the cause.

**Cause.** The key was rotated while the store was out. As the store came back, a check failed to read one layer, and found the other nine under an old key. So it wrote the checkpoint again, as one base.
A base that replaces good layers is read a second time, but the test for that was that every layer had been found sound. The failed read thus counted as damage, and the base was adopted on its read-back alone.
Another check then found the old layers sound, and on that word the former holders gave up their files.

**Fix.** `Repairer::rewrite` leaves out the second reading only if a layer is damaged, or the store has given it up. One that could not be read may be good.

**Test.** `a_program_outlives_two_of_its_holders_without_the_store_and_all_three_with_it`, which meets this only by its timing.
