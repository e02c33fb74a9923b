# Five tests that level 4 and closed requests outdated

Each change had passed the tests near it. The next two full runs of CI failed these five, every time, and the product was right in each.

| Test | Cause | Change |
|---|---|---|
| `the_old_process_goes_on_when_the_new_one_fails_at_any_step` | Its fake successor claimed format level 1. An anchor now refuses that at once, before the steps that the test is about. | It claims level 4. The lab's random replacements use the same fake. |
| Two of `security/code.rs` | They opened the record of keys by the prefix `v3`. | They use the current level's. |
| `fetch_follows_the_standard_and_lets_go_of_answers_that_nobody_reads` | After a request has timed out, later ones to that server now wait for its anchor's receipt, and the test's fake anchor gave none. | It gives one, as a real anchor does. |
| `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node` | One probe writes a head of 8 MB and closes. The host now logs a refusal that a guest has left unread, and the test expected an empty log. | It expects exactly that line. |

**What to learn.** A search for the constants that a change deletes does not find a level that is spelled out in a string, or a fake that plays the other end of a protocol. Only the whole suite finds those.
