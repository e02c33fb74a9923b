# The dashboard forgot where a rollback was to go

2027-01-10. Found by a full run of CI on a busy machine.

**How it showed.** `the_dashboard_counts_programs_by_revision_and_rolls_an_app_back` chose revision 1 in the menu, pressed "Roll back, keeping the state", and waited in vain. Its screenshot showed a rollback to revision 2, with that button in focus. The dialog names the revision, so an operator who read it was warned.

**Cause.** The page asks for news once a second, and replaces an element whose attributes have changed. The form carried the current revision as an attribute. So the first refresh after the test's earlier rollback replaced the form, and the menu with it. If that came between the choice and the click, the rollback went to the default. The rollback itself had been changed that day and was the first suspect, wrongly.

**Fix.** A refresh puts the choice back, as long as the same app still offers it. The revisions have moved from the form to a hidden element, so that the buttons are not replaced in the middle of a click either.

**Test.** The same test now ends by choosing a revision, deploying another, and reading the menu once that has appeared in it. Its earlier steps are unchanged.
