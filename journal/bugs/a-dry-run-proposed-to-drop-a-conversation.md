# A dry run proposed to drop a conversation

2027-01-10. Found by an independent review, which upgraded ordinary agents as their authors would.

**How it showed.** The conversation was in SQLite's `:memory:`, as the OpenAI Agents SDK's default session has it, and the section to paste had it in `drop`. While fixing that we saw that `restart` was proposed for a handler whose local held the conversation, and `drop` for sockets on which a program had stored it.

**Cause.** Whatever neither code could carry was taken for a client, and whatever both had suspended for a loop that holds nothing.

**Fix.** `drop` is proposed only for a list of kinds that hold no state (`stateless`), some of them only while they are empty or on disk. `restart` is proposed only if no local outlasts a pass of the function's loop. The rest is listed for the author, and so is anything on which two programs disagree.

**Tests.** `a dry run proposes to drop only what holds no state` in `languages/python/carrying.py`, `a dry run sees a conversation in a local` there and in `languages/typescript/carrying.mjs`, and the tests in `protocol/src/dry_run/section.rs`.

**Cost.** A framework's graph or app is one question for the author.
