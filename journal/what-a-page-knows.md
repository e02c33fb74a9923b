# What a page knows

**The problem.** An independent review, made by a model in Chromium, found six ways in which the dashboard told an operator something untrue.
It stayed green for two minutes under a paused controller, showed one program's connections as another's, and moved a program that its address no longer named.
Five had one cause. A loop made its calls one after another and wrote each answer into the page, so the page was the only record of what had been said.
It did not know for which name, or when. A call that hung stopped the loop, and one that failed left everything after it as it was.

**The rule:** a page shows only what it has just been told, about what it names.

| Option | Verdict |
|---|---|
| A timeout in `fetch`, and a line that clears each part when the name changes | Not built. It mends these rows, and the next part that is added has the same faults. |
| One snapshot for each refresh, drawn whole or not at all | Not built. With the metadata store down `status` answers and `nodes` does not, and the problems are what an operator needs then. |
| A framework with a cache of queries | Not built. The dashboard has no build step, and its policy loads nothing from elsewhere. |
| **One owner of facts, each polled by itself** | Chosen: `dashboard/facts.js`. |

A page is now a function that asks `know(path)` for what it shows, and is run again at each answer, each change of address and each second. A path that it stops asking
for is forgotten, with its call. The path holds the program's name, and for connections and output its id, so an answer has no way to another program's page.
`streams` took an `id` and ignored it, and now checks it. The form that moves a program carries the name, id and epoch that it was drawn with.

**Old is decided by age, and not by a timeout.** A fact is old if its last call failed, or if the next answer is 4 s late. No timeout could be that short: a controller waits 8 s
for an election before it says why it cannot answer, and that reason is worth having. What is old keeps its place, since it is the best that is known, but says its age, loses its colours and takes no clicks.
A refusal such as "not found" is an answer, and erases the value.

**The other controller.** A follower now tells the leader its API's URL, and `nodes` has it. The link carries no token. A local cluster's link token is good for one process only, and
[any user may take a dead controller's port](bugs/a-local-user-got-the-token-from-a-stopped-cluster.md). For the same reason a new tab asks the open ones for the token, over a `BroadcastChannel`, and nothing is put in `localStorage`.

**The chat page** has the same rule. The plain way to keep an answer under its question is to send each question back to its asker too. That would have changed what every client of a template reads first, so it was not done.
The protocol already says enough: every turn ends in `done`, and every turn but the reader's own begins with `user`. Only a newcomer could not tell whether the last turn was over, so `history` now says.

**Left out.** A call that is under way shows its method and path only while it is held. The runtime keeps no request once its anchor has acknowledged it, and no time at which it began.

**Not measured:** the load of an open page on the leader. It makes the same calls as before, about once a second each, and now makes them side by side.

**The tests, on the pages of b7b7bdf6.** Each step failed there. After a reload the user's message read `One?` and then its answer. Two tabs gave `Second?`, `First?`, `A.B.`. A recovering program had another's user,
and a pause of over 25 s gave a timeline of 5,064 ms. The steps for a dead controller and for lost metadata failed only for want of the new marks, which is weaker evidence.

**What went wrong on the way.** The leader first refused a follower whose URL was no label, and so every follower in the tests, which have an empty one. And a test that filled in 3,000 lines stalled Chromium for over 20 s, where one line of the same size did not.
