# An upgrade resets Express's `app.locals`

2027-01-10. Found by an independent review of [the two rules](../state-is-what-has-changed.md).

**How it showed.** With `app.locals.history = []`, the dry run names `app` nowhere, and the upgrade empties the history. 0.5.0 does so too.

**Cause.** `Parts.variables` passes over a `const` that is a function which a library has made.

**Fix.** The properties of such a function are noted at the start, and each is a variable, as a class's static fields are. So the upgrade is refused for `app.locals`, and a dry run proposes `app.locals.history`.

We had feared that Express's own caches would then stop upgrades that pass today. Three things keep that from happening. Its private properties, and those that cannot be read, such as `app.request`, count only if the project assigns them. The functions in its settings count as unchanged. And `app.locals.settings` is `app.settings`, which answers for itself. Our first version still refused a real app that was mounted in another, whose settings inherit from that one's.

In Python, an attribute that the project assigns on a library's module, as in `openai.api_key = key`, is a variable too.

**Tests.** `what is stored on a library's function is state` in `languages/typescript/carrying.mjs`, and `what_the_project_stores_in_a_librarys_module_is_state` in `languages/python/carrying.py`.

**Cost.** More upgrades need an entry: for Express's cache of views once that is in use, for an `app` that is made after the start, and for a list or an object that a Python program puts in a library's module and changes after the start. The start makes a shallow copy of each such module's names.

## A library that is configured once blocked a rollback

A second review found that `sys.path = ['lib'] + sys.path` at import now stopped an upgrade or a rollback, as being in neither `keep` nor `drop`. No release had that. Only a library's scalars and code were noted at the start, so any list counted as changed.

The start now copies the attributes that the project assigns, and they are compared like its own variables. To take the same object for unchanged would have lost what was appended to it. To learn the names, the start reads the project's loaded files once and searches them for `.name =`, since to parse them would slow every start. An assignment that this misses, as in `a.x, a.y = …`, still needs an entry.

The test is `what_is_stored_in_a_library_at_the_start_and_stays_so_is_a_constant`.

## What is left

What a library stores in its own globals or closures is not seen. A change inside a library's container, or on an imported object, [now is](an-upgrade-lost-what-no-variable-held.md).
