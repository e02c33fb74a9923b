# What commands did not say of an end, a rollback and an upgrade

**Found by** [a newcomer's walk through the manual](../a-newcomer-follows-the-manual.md), and listed by an independent review.

| How it showed | Now |
|---|---|
| A program that had exited or trapped was `running` while an anchor was slow to take its last output. | Its executor says so, once the output has been held up, and `ps` shows `ending`. The API has a field for it, since released clients take `state` for a closed list. |
| A rollback that had succeeded read like a refusal. | It begins with "rolled back". |
| `upgrade NAME` did not name the revision. | It does. |
| If an early checkpoint used `--wait` up, the refusal said that the program "never waits". | It says that it was not seen to wait in the time that was left. |

**Tests.** `a_program_whose_guest_has_exited_shows_as_ending_while_its_owner_says_so` and `only_a_program_that_was_running_is_reported_as_ending_and_only_once`, which do not compile without the change. The three wordings have none.

**Cost.** One more report for a program whose end is held up.
