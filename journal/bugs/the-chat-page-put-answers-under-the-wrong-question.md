# The templates' chat page put answers under the wrong question

**How it showed.** An independent review asked, and reloaded before the first token: the answer appeared inside the user's message. With two tabs that asked at once, one tab had the first answer under the second question.

**Cause.** The page added text to its last element. After that reload the last was the question. And a tab drew its own question when it was sent, though the program might take another's first.

**Fix.** The page keeps the turn that the program is known to be at, apart from its own question, which stays last until the program gets to it. `history` says whether its last turn is still going on.
[Why the question is not simply sent back](../what-a-page-knows.md).

**Tests.** `the_go_templates_page_shows_each_turn_as_it_went`, and the same for Python and TypeScript.
