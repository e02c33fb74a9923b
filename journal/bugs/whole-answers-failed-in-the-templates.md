# Whole answers failed in the templates

**How it showed.** [To catch half an answer](half-an-answer-looked-whole-in-the-templates.md), the templates asked for a `finish_reason`. So an answer without one was marked as failed, though `[DONE]` or its chunks said that it was whole,
and though it had worked on b7b7bdf6. An independent review found no script that still met this, but four of the project's own mocks had been changed to avoid it.

**Cause.** The templates had a second rule for [when an answer is whole](../when-an-answer-is-whole.md). A program cannot apply the first: the SDKs hide `[DONE]`, and the anchor gives chunks to a body that ends with its connection.

| Option | |
|---|---|
| Believe every stream that ends without an error | A server without framing that dies leaves half an answer looking whole. |
| Read `[DONE]` beneath each SDK, and have the anchor say in a header how the body was framed | It works under any rule, but adds an interface, and a parser to three programs that are meant to be short. |
| **Let the anchor decide** | The template's rules have `resume = "last-event-id"`, which applies the one rule even to events without ids. |

Only the last was built. The programs still mark an answer that the model says it has cut short, with `length` or `content_filter`.
The first attempt lost the mark of a stopped answer in TypeScript, whose SDK ends an aborted stream without an error. The missing `finish_reason` had covered that by chance.

**What it costs.** Under a rule that its author writes without `resume`, a server with no framing can again cut an answer in silence, as it can natively. With `resume`, such a server must send `[DONE]`.

**Tests.** `the_go_templates_page_shows_each_turn_as_it_went`, and the same for Python and TypeScript. One step there had called a body with whole chunks a cut. It now closes a body that has no framing.
