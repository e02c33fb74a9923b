# A child's redirect led its parent out of that child

**Found by** an independent review.

**How it showed.** A parent sent `DELETE /writer/notes/`. FastAPI in the child answered 307 to `/notes`, and `fetch` followed. That is Driftwood's own `DELETE /NAME`, so the parent got a 204, the notes stayed, and a sibling named `notes` was removed with its state. A 303 to `/jobs/1` was answered by the sibling `jobs`.

**Cause.** The anchor took `/NAME` off the request and never put it back. For users it did.

**Fix.** The code that does so for users now does it for parents too, in `Location`, `Content-Location`, `Refresh` and `Link`. It runs as the answer reaches the parent's effect, so it also covers an answer that the child's host has kept for a later attempt.

**Tests.** `a_childs_redirect_leads_to_the_same_child_at_any_attempt`.

**Cost.** A child that wrote `/NAME` into its redirects itself must stop.
