# Libraries repeated a call that was in doubt, and we repeated MCP's

2027-01-08

**How it showed.** An independent review had a server read each request and drop the connection. These are the requests, and the keys, for one call:

| Client | `retry = "never"` | default rule | if the answer is a 424 |
|---|---|---|---|
| openai | 1, 1 | 8, 1 | 1, 1 |
| Vercel's `generateText` | 3, 3 | 24, 3 | 1, 1 |
| Gemini's Interactions | 5, 5 | 40, 5 | 1, 1 |

Under the default rule a call of an MCP tool arrived eight times. It had one key, but that protocol has none, so the tool ran each time.

**Our wrong guess.** [effects.md](../effects.md) says that a library that retries by status alone "cannot be stopped, short of lying about the status". 424 is no lie: the request depended on
something that failed. We had tested only SDKs that obey `x-should-retry`.

**The fix.** An effect in doubt is a 424. So is a server's 408, 409, 429 or 5xx after an earlier attempt, with that status in `Driftwood-Status`. The host makes some of these answers, and they are
part of what a journal means, so modules of level 1 keep the 502. Each effect tells its anchor which level it is for. Rewriting the anchor's answers in the host was
[rejected before](../effects.md#what-the-guest-is-told-revisited), for a reason that still holds.

Vercel's SDK also repeats a call whose 200 breaks off with a network error. So JSON without a length is now held back for it and for Google's, as it was for OpenAI's and Anthropic's.

## Knowing MCP

| Option | Why not |
|---|---|
| `MCP-Protocol-Version` alone | `initialize` has none, and neither has any request of the versions before June 2025. |
| `Accept` with both JSON and events | The oldest transport does not send it. |
| Any JSON-RPC | Other protocols over it would lose their retries without a word. |
| **An `Mcp-` header, or JSON-RPC with one of MCP's methods** | |

A body is parsed only if it contains `"jsonrpc"`, so a long prompt costs one search. A call that is sent once never risks an idle connection, so each MCP call now dials, with a TLS handshake. We did not measure that.

The rule needed a third value, since level 1 stored `idempotent` for a rule that said nothing. `Default` took that variant's place in the binary formats, and the controller maps level 1's JSON to it.
The host could not simply hand the anchor a rule that says `never`: the executor checks each stream's rule against the spec.

This applies to programs of level 1 too, from the first incarnation that this version runs. Their older records replay as they were made, because the rule is tied to [the key's tag](restored-backup-reuses-keys.md),
which is a record. The alternative was to let them run tools twice until they were upgraded.

**Tests.** `a_post_of_mcp_is_sent_once_unless_its_rule_says_that_it_is_idempotent`, `a_post_is_recognised_by_a_header_or_by_its_method`, `a_rule_of_level_1_has_not_said_that_it_is_idempotent`,
`a_servers_error_invites_no_retry_if_an_earlier_attempt_may_have_been_carried_out` and `an_only_attempt_is_in_doubt_at_once_with_the_status_that_its_module_knows`.

**What is left.** A library that names no calls and repeats one after a timeout of its own cannot be told from a program that makes a new one.
