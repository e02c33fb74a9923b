# Half an answer looked whole in the templates

**How it showed.** An independent review had the model cut its stream, or answer 401, and reloaded. Nothing marked the turn, and the program had logged nothing.

**Cause.** The error went to those who were connected, and was kept nowhere. Another case came up while mending it: OpenAI's three SDKs take any stream that ends without an error for a whole one, with or without `[DONE]`.
One guess was wrong: that a broken connection escapes Python's `except OpenAIError`. The SDK wraps it.

**Fix.** A failure is logged, and is kept in the conversation with the role `error`, which the model is not sent. The SDKs hide `[DONE]`, so an answer is whole only if it has a `finish_reason`, and that is not `length` or `content_filter`.
Three of the tests' models and one benchmark's never sent one, and now do, as the protocol asks. [That rule was later replaced](whole-answers-failed-in-the-templates.md).

**Tests.** `the_go_templates_page_shows_each_turn_as_it_went`, and the same for Python and TypeScript.
