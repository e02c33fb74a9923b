# An upgrade reset what did not begin empty

2027-01-10. Found by an independent review, which upgraded ordinary agents as their authors would.

**How it showed.** An agent was one object with a client, `notes`, 100 credits, and `messages` that began with a system prompt. With `keep = ["agent.notes"]`, which the dry run had proposed, the conversation was gone and the credits were back. Without `notes`, the dry run proposed to drop the whole agent.

**Cause.** A part counted as state only if the new code's was empty.

**Fix.** State is whatever has changed since the start, by [the two rules](../state-is-what-has-changed.md).

**Tests.** `what has changed beside a kept part is named`, in `languages/python/carrying.py` and `languages/typescript/carrying.mjs`, and the seeded tests, half of whose manifests are the dry run's.

**Cost.** A copy of the variables at the start. A manifest that keeps only some of the changed parts is now refused.
