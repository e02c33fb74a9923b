# An upgrade resets Express's `app.locals`

2027-01-10. Found by an independent review of [the two rules](../state-is-what-has-changed.md).

**How it showed.** With `app.locals.history = []`, the dry run names `app` nowhere, and the upgrade empties the history. 0.5.0 does so too.

**Cause.** `Parts.variables` passes over a `const` that is a function which a library has made.

**Fix.** None yet. Its properties should be noted too, but Express's own caches would then stop upgrades that pass today. Keep such state in a variable of its own.
