# `cp` could not reach a name that is a URL

**Found by** an independent review of what authors do.

**How it showed.** For `app/https://login.example.com/users/42:/workspace/a` it said that there is no program `app/https`.

**Cause.** It split at the first `:/`.

**Fix.** It splits before the first `/workspace` or `/tmp` that follows a colon, and otherwise passes over `://`. Splitting at the last `:/` would have broken paths that have one.

**Cost.** A name that itself has `:/workspace/` or `:/tmp/` in it stays out of reach.

**Test.** `a_name_and_a_path_may_each_have_a_colon_and_a_slash`.
