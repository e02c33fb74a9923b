# `build` shipped a local Python library as it was before an edit

**How it showed.** With `vendor/price.whl` or `libs/price` in `requirements.txt`, a second build succeeded and had the old code.

**Cause.** pip is skipped while the requirements' text is unchanged, unless they name a path, and only paths that began with `.` or `/` were recognised.

**Fix.** pip is skipped only if every line is recognised as coming from elsewhere: a name with versions, or a remote address. Reading nearby also showed that
the Rust in a local wheel for Linux would be compiled from whatever an index had under that name. Such an extension is now left out, with that reason.

**Test.** `a_library_that_is_named_by_its_path_is_installed_afresh_and_may_seed_random`.

**Cost.** Such projects run pip and load their libraries at each build, as those with `./` did.
