# An SDK repeated an answered call when its anchor died

**How it showed.** A program made one call, not streamed, with OpenAI's SDK and `retry = "never"`. Its anchor was killed when the server had sent half of a 200. The server then got
the call again, under a new key. Anthropic's SDKs for Python and JavaScript did the same.

**The cause.** The guest's connection was reset in the body, and these SDKs take that for a reason to try again.

**The fix.** The host shows the guest nothing of a document until it is whole (`runtime/src/host/net/gathering.rs`). If it breaks off, the guest gets the 502 with
`x-should-retry: false`, and the request is not sent again. Streams must not wait, and a head does not always say that it begins one. So a document is what has a length, or is JSON for a request
with those SDKs' `X-Stainless-Lang` header, and never the answer to a `GET`, which is harmless to repeat. The first version held all JSON that `Accept` had asked for. An independent
review showed that this hangs on an endless stream of JSON values, which some APIs give to a `POST`.

It does not cover other answers without a length, such as speech, nor what exceeds 64 MiB for one program. For those, [the SDK's repeat is refused](sdk-call-arrives-under-several-keys.md).

**Tests.** `a_document_that_breaks_off_becomes_an_answer_that_forbids_retrying`, `a_document_longer_than_a_window_is_held_back_and_then_read_whole_or_not_at_all`,
`a_document_too_long_to_hold_back_is_shown_as_it_comes` and `what_may_be_a_stream_is_not_held_back`.

**The cost.** A guest sees a document's head only with its last byte, so it cannot show progress, and its read timeout covers the whole answer. A worker may hold 64 MiB more, which is in its
checkpoints meanwhile. Each arrival scans the program's sockets; not measured. The checkpoint's format and what a read answers have changed.
