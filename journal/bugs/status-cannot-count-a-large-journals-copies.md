# `status` cannot count a large journal's copies

**This is open, and has no test.**

**How it showed.** From the third minute of [the full load](../the-full-load-with-default-settings.md) on, `status` often said "the journal's copies cannot be counted until the metadata store answers". The metadata nodes were under a fifth busy, and the leader's commits went on.
It did so with rebalancing off too. Programs are not affected, but `status` is not green, blames the wrong part, and would not name a journal node that lacks copies.

**Cause,** from the code, as it was not timed. Each `status` lists every executor's log and looks up every ledger of each (`Journal::missing_copies`), and gives that 2 s (`driftwood/src/node/store_health.rs`). The work grows with executors, and with the ledgers that each still keeps.
A timeout gets the same words as an outage.

**What to do.** Count in the background, and have `status` give the last count with its age.
