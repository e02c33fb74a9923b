# JavaScript's sources did not wait for their readers

2027-01-09. Found by an independent test of the clients, made by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A slow `for await` over the lines of a 400 MB file ran out of memory. | The queue of events had no marks, and `readline` had no `pause` or `resume`. | It pauses beyond 1,024 lines, as in Node.js. `events.on` heeds its marks too. |
| Gunzip held all that one write inflates to. | The package cannot stop within an input. | It is given 512 bytes at a time, while the reader has room. Those make about 0.5 MB at most. |
| `gzip.flush()` after `end` failed. | It wrote. | It waits for the end, as in Node.js. |
| Cancelling an unread `Readable.toWeb` left the file open, and an early error was uncaught. | It was a generator, which begins late and cannot be ended while it waits. | It listens at once, and a cancel destroys the source. |

Output is not flushed after each 512 bytes. That would cut small texts in the middle of a character, where Node.js gives them whole.

**Tests.** The probes of `platform/backpressure.js` compare each with Node.js.

**Cost.** A call for each 512 bytes that are inflated. Not measured. A program needs a new build. As in Node.js, a file stays open if a loop over its lines is left while it is paused.
The web's `DecompressionStream` still inflates a whole chunk at once, as its standard says.
