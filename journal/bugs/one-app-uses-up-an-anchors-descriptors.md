# One app could use up an anchor's descriptors

**How it showed.** An anchor had a limit of 400 descriptors, and twelve programs of one app were sent 50 users each. A user of another app then got no answer.

**Cause.** Only each program's connections were limited, and an app may have any number of programs. The two pools of idle connections had 8,192 places each, whatever the process's limit.

**Fix.** Descriptors are shared out by the rule for memory (`anchor/src/budget.rs`), with no guaranteed amount. Each pool of idle connections has a sixteenth of the limit, and 8,192 at most.
As many again are kept for links, lookups and users who have yet to make a request.

**Test.** `an_app_with_very_many_programs_leaves_descriptors_for_the_others_even_after_a_handover`.

**Cost.** One app alone gets 73% of an anchor's descriptors with the unit's `LimitNOFILE`, and 61% with a limit of up to 131,072. Under such a limit fewer idle connections are kept, too.
