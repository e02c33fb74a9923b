# A child was refused an escaped path

**Found by** an independent review.

**How it showed.** A call to a child whose path had `%2F`, `%3F`, `%25`, `;` or `//` got a 400, though a user could send it. So `encodeURIComponent(title)` failed.

**Cause.** The check that a path reads one way only was made of the whole path, where only the child's name needs it.

**Fix.** It is made of the name. A rule with `allow` still checks all of the path, and `/.driftwood/` is still refused in any spelling, now always with a 404.

**Tests.** `a_child_gets_any_path_that_a_user_could_send`.

**Cost.** None.
