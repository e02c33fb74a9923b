# `status` could not count a large journal's copies

**How it showed.** From the third minute of [the full load](../the-full-load-with-default-settings.md) on, `status` often said "the journal's copies cannot be counted until the metadata store answers". The metadata nodes were under a fifth busy, and the leader's commits went on.
It did so with rebalancing off too. Programs were not affected, but `status` was not green, blamed the wrong part, and would not have named a journal node that was down or lacked copies.

**Cause,** from the code, as it was not timed on the fleet. Each `status` looked up every ledger of every log, with a `sync` and a read for each, 32 at a time, and gave that 2 s. A busy executor begins a ledger every 15 s, so 300 of them keep about ten thousand.
That is over 300 round trips in a row. The leader's repair made the same requests every few seconds, on the session that seals use.

**Fix.** Ledgers are looked up 128 to a request, with four requests under way, so ten thousand take 20 round trips. Repair gains the same.
If the count still takes too long while the list of journal nodes has come, `status` says that, and names the nodes that are down as usual.

Counting in the background was the first plan. But an operator who sees green takes the next node down, so `status` must not answer from an old count.

**Test.** `the_copies_of_a_full_fleets_ledgers_are_counted_in_the_time_that_status_has`, in virtual time. The fix has not been run on a fleet.

**Cost.** None known. The time still grows with the ledgers, at a sixteenth of the rate.
