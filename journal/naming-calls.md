# Naming an SDK's calls, in place of guessing

2027-01-08

## The problem

OpenAI's and Anthropic's SDKs repeat a call after their own timeout. 0.3.0 matched such a repeat with [the latest try of the same content](bugs/sdk-call-arrives-under-several-keys.md),
among a program's last 512. An independent review made 100 goroutines call a server while five slow calls timed out, under `retry = "never"` and with no fault. Each of the five
arrived under three keys: calls that succeeded had pushed its try out of the table, and a repeat that matched nothing was taken for a new effect.

Two earlier fixes had added ranks, dates and back-off estimates, and ended in [a proof that no fix exists](bugs/sdk-repeat-follows-a-cancelled-call.md#what-is-left-and-why-no-fix-is-possible):
two programs can make the same host calls and need different answers. The proof was right, and its premise was not. `driftwood build` makes the guest, so the two programs need not make the same host calls.

## The rule

Each request of such an SDK carries `Driftwood-Call: CALL.TRY`. The host keeps one entry for each call, and a repeat that it cannot place gets the 424 (`runtime/src/host/net/repeats/named.rs`).

- **`CALL` is a counter, not a random id.** With a counter, one number says what has been forgotten. A repeat above it whose call is unknown never reached the host, as after a timeout in the
  connection pool, and may go. One at or below it is refused. With random ids both would have to be refused. It needs no entropy either, since the table is restored and forked with the heap that counts.
- **Failed tries have a list of their own,** of 4,096, which calls that succeed cannot push out. Those have 512. Losing one of them changes nothing, since its repeat is refused either way.
- **The name alone is not enough.** The first design had no `TRY`. But one try can make several requests: a redirect, a refreshed token, middleware that asks another model. They share a number and are all sent.
  If one of them may have been carried out, as before a 303, the call is never repeated.
- **The name does not include the content.** The second design hashed both. A caller can change its list of messages while the SDK backs off, and that repeat would have had a new key.
- **The header goes on to the server.** We meant to strip it at the anchor, but Bedrock's clients sign the headers that they are given. Anchors do strip it from what a program receives, so that a proxy cannot pass on a name that is its own.

## Getting every version to send it

We read openai for Python from 1.0.1 to 3.77, anthropic from 0.18 to 2.25, the JavaScript ones from 4.0 to 7.83 and from 0.20 to 1.25, and the Go ones from 0.1 to 3.111 and 1.84.

| Option | Why not |
|---|---|
| Set `_idempotency_header`, so that the SDK sends the id that it makes | Anthropic's JavaScript SDK has dropped the feature, and the Go ones never had it. Python's versions around 1.40 draw a new id for each try, and none names a `GET`. |
| Patch the text of the retry loop | It is in `_request`, `request` or `_request_with_retries`, by version. |
| A Go overlay for the SDK's file | Go refuses an overlay inside the module cache. A `replace` with a copy would change the author's `go.mod`. |
| Go: take the goroutine's id, or the context, as the name | One goroutine makes many calls, and many calls share a context. |
| **Wrap what all versions have in common** | |

In Python that is `request` for a call and `_build_request` for a try, joined by a context variable. In JavaScript it is `makeRequest` and `buildRequest`, joined by a symbol in the options.
In Go each try is a `Request.Clone` of one template, made inside `internal/requestconfig`, so the standard library's `Clone` looks at its caller. A list's next page is cloned there too,
and in JavaScript it gets the last page's options. Both had to be told from a try, or the second page would have been refused as a repeat.

If a later version has none of this, its calls go unnamed, and are treated as below. That fails closed.

## Guests that name nothing

| Option | Why not |
|---|---|
| Refuse every unnamed repeat | A module that 0.3.0 built would fail at its first 429 once it was deployed again. |
| Go on guessing | That is the bug. |
| **The content is the name, and a second call with that name spoils it** | |

The price falls on an unnamed guest that samples one prompt under a rate limit: it gets a 424 where it used to get an answer. A call that has been forgotten, after 512 others,
was left as a gap, which [a review closed](review-of-calls.md#what-broke).

Modules of level 1 keep the old matching, in `guessed.rs`, because their journals replay only with it. That is 170 lines which can never change.

## The templates

They had the SDKs' retries off, "because the anchor does the retrying". It never retried a 429, so every new agent failed at its first rate limit. The retries are on again.

## How it was checked

Built guests made two identical calls at once to a server that outlasted their timeout, then two to one that answered 429, and some paged through a list. Each slow call kept its own key,
each 429 was retried, and each page was a call of its own. The versions were OpenAI's 1.40 and 3.77 and Anthropic's 0.34 and 2.25 for Python; 4.20, 4.104, 5.0 and 7.83, and 0.20 and 1.25,
for JavaScript; and 1.0, 3.111 and 1.84 for Go. Anthropic's 0.20 for JavaScript overrides the timeout, so only its 429s were seen. The tests pin one version of each.

The tests are in `runtime/tests/runtime/repeats.rs`. One found a mistake in the first version: the third try was renumbered as the second, though the effect's bytes were the first one's, and so was refused.
Speed was not measured. A named call is no longer hashed, unless it is abandoned.
