# Verdicts on effects, answers and resuming users

Those without a link to a fix are from reading the code.

| The failure | Verdict | Why |
|---|---|---|
| Middleware sends one try again after a 200 or a 424, under a new key. | No fix is possible | It looks the same as middleware that follows a redirect or asks for a second sample. |
| A library that names no calls repeats one after its own timeout, under a new key. | No fix is possible | Nothing tells it from a second call with the same content. The program's own `Idempotency-Key` is passed on. |
| Code that 0.3.0 deployed gets a 502 in doubt, and its repeats are guessed. | No fix is possible | Its module names no calls, and its journals replay only with those answers. A new build cures it. |
| A resuming request is delivered again once its name is forgotten. | Fixed | [Names that were asked for twice are kept](../bugs/paused-anchor-delivered-a-first-request-again.md), from level 3 on. |
| A refused effect goes out under a new key. | Fixed | [Its content stays refused](../bugs/refused-effect-was-sent-under-a-new-key.md), from level 3 on. |
| After a restore, `release --all` releases forks that were held in the original. | Fixed | Their records say so, and they are released only by name. |
| A restored program repeats what the original did after the backup. | No fix is possible | No backup has that. It is why restored programs are held. |
| An event without an id is shown once for each connection. | No fix is possible | It looks the same as a new event with the same text. |
| A provider skips events and numbers none. | No fix is possible | A gap does not show. One that goes on elsewhere each time is now [caught](../bugs/resumed-answer-was-spliced-cut-or-reset.md). |
| A server that echoes headers gives its secret to the program. | No fix is possible | It may do so in any encoding. |
| A target such as `//other/x` is passed on. | Not a bug | It is a valid path, and goes to the rule's server with that `Host`. A rule with `allow` refuses it. |
| A program that rewrites paths leads a user's `PUT` to its state handler. | No fix is possible | The host cannot see the routing inside a guest. |
| A program waits for a greeting from a server that has answered in HTTP/2. | Not a bug | A server of HTTP greets no native client either. Only one that chooses its service by ALPN would, and nothing in the program's output says which it wants. |
| A body with over 32 KiB of framing stalls a program that is over its share. | Fixed | [It is an error now](../bugs/long-trailers-hang-a-reader.md). That long trailers are one is a bound, and no bug. |
| Pings under a program's own TLS get no pong in a stall. | No fix is possible | Only the guest has the keys. |
| Pings get no pong for a user who was lost in the middle of a frame. | No fix is possible | The guest may have read part of that frame, so no other can come before its rest. |
| Answers in brotli or zstd cannot be taken up. | Fixed | [They are not asked for](../bugs/resume-was-worse-than-none.md). |
| A server answers 200 and never reads a large request, and the call fails. | Not a bug | [Nothing shows that it has the request](../bugs/early-answer-cuts-an-upload.md). |
| An unnamed guest's retry after a 429 gets a 424, after very many calls. | No fix is possible | Bounded memory must err one way, and the other is a second key. |
| One effect reached its server twice, 50 ms apart, with one key. | Not a bug | That is the pause after a first attempt loses its connection. Guarantee 7 allows it. Which end broke it is unknown. |
| A resumed OpenAI answer brings only keepalives for ever. | Fixed | [Its status is asked for](../bugs/resumed-answer-was-spliced-cut-or-reset.md). |
| A Gemini answer that is cut ends as if it were whole. | Fixed | [It needs its last event](../bugs/cut-answer-ended-cleanly.md). |
| `Retry-After` and `retry:` are ignored. | Fixed | [They are followed](../bugs/resume-was-worse-than-none.md). |
| A background answer that breaks before its first event is created again. | Fixed | [It gets a 424](../bugs/background-answer-was-created-again.md). |
| A server's repeated events are passed on. | Fixed | [They are dropped, or are an error](../bugs/resumed-answer-repeated-events.md). |
| A resuming client's first token expires, and its connection breaks. | Fixed | An open connection is taken up with an expired credential. |
| A model call that is attempted again is billed again. | No fix is possible | Only the provider can honour the key. `retry = "never"` gives a 424 instead. |
| Pings get no pong after a request that is pipelined before the WebSocket's. | Fixed | [Such requests are followed](../bugs/pipelined-request-turned-pongs-off.md). |
| A ping gets no pong in a stall behind 64 MiB, or half of what is left of the share. | No fix is possible | [Its payload lies behind bytes that may not be dropped](../bugs/ping-behind-a-large-message.md), and an anchor's room is finite. A native server that has stalled answers none either. |
| An answer that moves off a slow anchor meets a provider that refuses to go on. | Fixed, from format level 3 | [It goes back to its first stream](../bugs/moved-answer-meets-a-refusal.md). |
| An answer was cancelled twice in a storm. | Not a bug | [The second came from a restored copy](../bugs/answer-was-cancelled-twice.md), after its release. |
| No real provider has been tried with `resume`. | Open | None can be reached from where the tests run. MCP's own server and client have been tried. |
| A named call that times out behind a redirect gets a 424. | Not a bug | The second URL may have carried it out, and the repeat goes to the first with other bytes. That server need not redirect again, and would then carry it out under a second key. So it is in doubt, as the manual says of any repeat that differs. Test: `a_repeat_of_a_try_that_timed_out_behind_a_redirect_is_not_sent_to_the_first_url`. |
| A turn that is tied to a silent anchor waits about 35 s for its error. | No fix is possible | [For 30 s a dead anchor looks like a paused one](../bugs/turn-waits-for-a-silent-anchor.md), which must lose nothing. |
| An anchor that the controller hears, and no executor reaches, is never declared dead. | Not a bug | Guarantee 8 resets no connection of a living anchor, and names this wait. Resuming users and repeatable effects move away. To serve the rest, streams would have to pass through a controller or another anchor, which neither does. |
| An unheard anchor whose only good link never lasts 10 s gets no program moved. | Fixed | Since [programs attach on demand](../attach-on-demand.md), it asks through every link whose executor has a leader, whatever its age. Test: `an_unheard_anchor_asks_in_every_round_though_no_link_lasts`. |
| A cancelled request waits in a stalled anchor, and arrives after a later one. | No fix is possible for a foreign server | [Only the receiver could refuse it](../bugs/cancelled-request-waited-in-a-stalled-anchor.md). |
