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
