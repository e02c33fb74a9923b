# The manual's shape

**The problem.** `docs/` had 23 pages and 44,600 words in one flat folder. An independent review, made by a model, followed it as a new author would. It found that pages were named for mechanisms and not for tasks,
that many sentences translated a branch of the code without saying what the reader should do, and that old versions were mentioned about 60 times. "What a program sees" had become the place for whatever had no other:
URLs, pages, egress, sub-agents, resumed answers, limits and components. The README showed no code.

**Options.**

| | Why, or why not |
|---|---|
| Twelve long chapters, as the review proposed | It reads well from start to end, but people look things up, and a link into a page of 3,000 words lands badly. Several features at once would also edit the same file. |
| Trim the pages where they are | No link breaks, but the catch-all pages stay, and so does their growth. |
| **Short pages named for a task, in three folders** | Chosen. `agents/` and `operations/` each have one kind of reader, and `reference/` holds what can later be generated from the code. |

**What was done.** Each task's page begins with an example, and then gives what can go wrong. `concepts.md` defines the terms that pages may use without explaining them. The runbook is keyed by the kinds of problem
that `status` prints, where it used to be keyed by what had been lost, which the reader does not yet know. What holds only for programs of old versions moved to the changelog. The resuming protocol moved beside its client, and the list of each guarantee's tests beside the lab.

That left 31,600 words. The pages for authors went from 14,700 to 9,400, and those for operators from 13,700 to 7,000 with the table of metrics moved out.

**What was cut, and why that is safe.** Accounts of how the cluster reaches a decision, such as the order in which a rescue tries moments, or what it takes to believe that a stream has ended. A reader cannot act on those,
and this journal has each of them. Limits, numbers that a user can run into, and operators' steps were kept. The guarantees were not reworded, so that no promise could weaken by accident. They and the reference are now two fifths of the manual, and are where the rest of the saving has to come from.

**Links.** Moving the pages broke links in some forty files, so `.ci/links` now checks every relative link and heading, the journal's too.
