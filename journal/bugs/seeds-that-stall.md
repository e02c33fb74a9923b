# Four seeds of the simulation stall a user

**Found by** 12,000 new seeds, and a few thousand with `--changes` that were not counted. **None is explained, and none has been run again in hope.** A seed repeats only at its own commit. The first three need 09920454 with "Keep a model's outage out of a simulated turn once its answer has begun".

| Seed | What the log shows |
|---|---|
| 3109801390 | Large packets are lost for 40 s. The program moves four times, three executors in turn lose their link to one anchor, and a model's answer that has begun brings nothing for 30 s. |
| 3109900721, with `--changes` | In an outage of the store, a user of a new fork waits for over 10 s. |
| 3109901579, with `--changes` | A timer's turn takes over 10 s. Its log has not been read. |
| 47 of `ResumingAnswers`, at "Believe a ledger's header only if its first entry agrees" | A timer's turn takes over 10 s while one controller is down. It looks like [a mistake of the checker](the-simulation-excused-too-many-stalls.md) that has since been mended, but was not traced. |

The last has kept that fix of [forged headers](forged-entry-hid-its-good-copies.md) out of the tree. It is in history.
