# The dashboard moved a program that it no longer named

**How it showed.** An independent review viewed a program, changed the address to a name that did not exist, and pressed Migrate. The first program was moved. A removed program's page stayed live too.

**Cause.** The page and the variable that its button read were replaced only after a successful answer.

**Fix.** [The page is drawn from the address](../what-a-page-knows.md) as soon as that changes. "Not found" erases what was known, and the form exists only as part of a program that is known.

**Test.** `the_dashboard_shows_and_acts_on_only_the_program_that_it_names`.
