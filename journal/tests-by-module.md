# Scheduling tests by module

**The problem.** `.config/nextest.toml` chose tests' groups, disks and priorities by fragments of their names, such as `is_only_paused` and `200_times`. A rename silently moved a test to another lane,
and a test that needs the real timeouts then waited for cores in a slot, or started its JVMs beside twenty others.

| Option | Why, or why not |
|---|---|
| Give each mixed file the strictest lane of its tests | No test moves. But the lane for failure detection has two slots, and would get 29 more tests that do not need it. |
| A file for each lane | It parts tests from their helpers and from their subject. |
| **A module for each lane, inside the subject's file** | Chosen. `as_shipped`, `replicated`, `long` and `longest` mean the same in any file, and the need is written beside the test. |

A script in `known-issues/fixed` has no module, so it names one in a comment. The prefix `expected_failure_` stays, since it is a convention and not a fragment.

**The check.** 56 tests got a new path. nextest evaluated each filter of the old file on the 2,833 tests of the built binaries, and each filter of the new file on the same list with those paths changed.
Every test had the same wrapper, group, priority and number of slots. Timeouts are the same for all tests, and did not change.

**What is left.** Nothing makes a test that calls `as_shipped()` or `replicated(true)` sit in its module. One that does not is still correct, and only loads the machine less evenly.
