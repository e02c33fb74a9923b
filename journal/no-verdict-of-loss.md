# No verdict of loss

**The problem.** A program whose layers nobody could find was ended as `diverged`. But a disk that is not mounted, a URL that leads to the wrong bucket and an
executor that is down all look like a loss. Three reviews in a row found a way to have a sound program ended, and each fix added a step: a witness object in the store,
a round that began again when the witness was first seen, and a second look by the leader through a pinned directory
([the history](bugs/program-given-up-as-its-store-was-mounted-again.md)). A bucket cannot be pinned, so one case stayed open.

| Option | |
|---|---|
| A fourth step for buckets | S3 cannot tie two reads to one bucket, so any number of looks can be fooled. |
| A verdict after a long time | It is the same mistake, and only rarer. |
| **No verdict** | The program waits as `recovering`, `status` says why, and `stop` ends it. It already waited in this way whenever any executor was down. |

**What went.** The witness, the confirmation, four fields of each audit task, two inputs and two outputs: about 470 lines, with the witness's own tests.
Twelve tests went too, which swapped the store at each moment before the verdict, or checked the witness. The randomized test of audits now asserts that no program is ever given up,
and that each runs again once its layers are back.

**What it costs.** Users of a program that really is lost wait, where they used to get a close. A program that cannot be restored now also keeps a
fallback that cannot be found, since that may be the only lineage that can be replayed. One that is running still drops it, as its latest checkpoint has been read.

**A wrong guess.** I took the search of every executor for a part of the verdict, and deleted it, since executors report their leftover files every 20 s anyway.
A test of a bystander with the last copy then failed. The search is what ends the wait soon, so it stays, for as long as a program waits.

**What is not absence.** A journal's chain that says that a range was trimmed is a record, and still counts against a lineage. A ledger that cannot be found is
only unavailable. S3's `NoSuchBucket` came as a 404, and passed for a missing object. It is now an outage.
