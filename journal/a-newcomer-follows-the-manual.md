# A newcomer follows the manual

The manual had just been rewritten, and only its authors had followed it. So a model that had read none of Driftwood's code, tests or journal entries followed the README and the manual in Python, with a release build and the stand-in model.

## What it did

| Step | Result |
|---|---|
| It ran the quick start's agent. | Every command worked as written. |
| It killed the executor during `count to 300`. | Each number came once and in order, and the model was asked once. |
| It shipped "Be brief." and rolled it back. | The connection and the conversation survived both, and the answers were the page's. |
| It shipped a `KeyError` of its own. | `trace --turn` showed the input and the logged error. An upgrade cured it, and a rollback brought it back. |
| It shipped a `raise SystemExit(3)` inside an answer. | `inspect` gave the exit code, and `replay` of the discarded fork repeated it. The plain `rewind` did not rescue it, and `rewind --before` and `release` did. |
| It ran `rollback --to 1`, `down` and `up`. | The conversation was kept. |

It worked in an empty folder with a link to `examples`. It did not try the build, the demo, the browser pages, a canary or a real model. A first `replay` printed nothing before the reader's own limit of 60 s on a very busy machine, and a second one finished.

## Stumbles that were mended

No fenced command was wrong, and none was changed.

| Stumble | Mending |
|---|---|
| The quick start used "executor" and "turn" before anything defined them. | Its first sentence says "the node that runs it", and "turns" links to the concepts. |
| `connect` prints lines of JSON, where the page suggests plain text. | The quick start says so. |
| With two terminals open, the page did not say where to type the kill. | It names the first terminal. |
| The turn that the quick start reads has 947 lines, and `messages` is on line 29. | The page says to look near the top. |
| `start`, `ps`, `upgrade` and `inspect` print an epoch, which no page defined. | The concepts define it, from what the reader saw. |
| `trace` gave `stream` as a turn's cause, which the concepts did not list. | They list it now. |
| After the plain `rewind`, the program failed again, and the manual had no next step. | The page on rewinding says to name an earlier turn. |

## Still open, in the product

- **The plain `rewind` can go back to a program that is already exiting.** The message that raised `SystemExit` was turn 8. The exit came in turn 9, which began 27 ms later with news on a stream, probably while the server closed its WebSocket. `rewind` discarded only turn 9 and printed "mine is running", and the program failed again at once. That is what the manual promises, but it does not help. Neither turn's trace mentions the exit. Nothing was lost, and `rewind --before 8` worked.
- **A successful `rollback` reads like a refusal.** It prints "revision 1 is current; `--to` names an earlier one" and "1 up to date", even when `--to` was given. It never says that it rolled anything back.
- **`upgrade NAME` does not name the new revision.** It prints only "mine is running on executor-1, in epoch 8".
- **`trace --turn` prints a streamed answer piece by piece,** so an answer of 300 numbers buries the request.
