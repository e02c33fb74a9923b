# A model's answer was cancelled twice: once in each of two clusters

**Found by** a storm with a checker of its own, at seed 1091328. The program had closed an answer after 4 events of 35. The model counted two cancellations, and no anchor had had a fault.

**Wrong guesses.** `ResendCancel` after a move, or a second attempt at the cancellation. But the program kept its epoch and lost no anchor, and a closed stream gets no second attempt.

**Cause.** The storm ends by restoring a backup into a second cluster, and releasing that. The backup had caught this answer under way.

| Time | The record |
|---|---|
| 13:31:05.887 | The model gets the request, for the only time. |
| 05.926 | The backup begins. |
| 06.010 | The program closes the answer. That is entry 225 of its history. |
| 13:33:32 to 50 | The restored copy is held. Its history ends at entry 224, and one turn is under way. |
| 50.399 | `release --all`. |
| 50.469 | The copy has taken the answer up, and closes it after the same 4 events. That is its own entry 225. |

So each cancelled once. Guarantee F says that a released program may repeat what the original did after the backup, and no backup can know of a later cancellation.

**Fix.** None in Driftwood. The checker left the copy's requests out by their time, but kept only a count of cancellations. It now keeps their times, allows one from each cluster, and none from a copy that is held.

**Test.** `a_restored_copy_takes_up_and_cancels_an_answer_only_once_it_is_released`.
