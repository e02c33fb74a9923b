# The Go template hung up on a long question

**How it showed.** An independent review pasted 42 kB into the chat page. The connection ended, and the text was gone. Python and TypeScript answered.

**Cause.** `coder/websocket` reads messages of 32 KiB at most, unless it is told otherwise.

**Fix.** The template reads 1 MiB, as Python's does. The page refuses more than that and leaves the text in its box. If a connection ends before the program has begun a question, the page gives that text back too.

**Test.** `the_go_templates_page_shows_each_turn_as_it_went`.
