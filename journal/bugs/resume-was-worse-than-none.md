# `resume` waited for ever, or not long enough

**Found by** independent reviews of the clients, and of the code against providers' documents.

| How it showed | Cause | Fix |
|---|---|---|
| MCP's Go client never returned from `Connect`. | The head was held until an event, and the server had none before the client went on. | With plain events it is held for 500 ms. |
| A resumed OpenAI answer brought only keepalives, for ever. | Only streams that ended counted as tries. | A try has 30 s for its head, and as long for a new event. |
| A 429 with `Retry-After: 10` was asked eight times in 6 s, and the answer failed. | That header and `retry:` were not read. | The pause is as long as they ask, up to 60 s. |
| An answer in brotli or zstd could not be taken up. | The program's library had offered them. | They are taken out of `Accept-Encoding`. |

`Wait`, in `anchor/src/egress/resuming/mod.rs`, now names all that a stream is waited for, each with its limit.

**What would not do.** A deadline for plain events would end quiet subscriptions. Passing the head on at once would make a cut before the first event final.

**Tests.** `a_subscription_gets_its_head_though_no_event_comes`, `a_provider_that_agrees_to_go_on_and_does_not_is_asked_again_and_then_given_up`, `a_server_is_left_alone_for_as_long_as_it_asks_up_to_a_minute`.

**Cost, and what is left.** A model that is silent for four minutes just after a break is given up. An answer that is moved off a silent anchor still breaks if its provider
refuses to go on, though that anchor might have come back. That needs two streams for one answer.
