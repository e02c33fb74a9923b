# `retry` succeeded for programs that had failed again

**Found by** an independent review of the operator's tools.

**How it showed.** "retried 3 programs", with exit code 0, and all three had failed again. Under a quota it printed three equal refusals and no name.

**Cause.** The command dropped the program that the API returns, whose outcome says so, and kept only a refusal's text.

**Fix.** One program or many, a retry whose program has failed or diverged again is an error. One function puts the name before any refusal that lacks it.
`release --app` had the like fault, and gave up at its first refusal without a name or a count. It now goes on, and names each.
The same question, put to every command, found two more: `stop`, `retry` and `rm` succeeded with a mistyped `--app`, and `cordon` did not say which of its nodes it had left undone.

**Left as it is.** The API still answers such a retry with 200 and the program, as its reference says. `start` and `fork` succeed, and print the outcome, for a program that has already ended:
it was made, and an error would invite a second one.

**Cost.** A script that retries a program which always fails now sees exit code 1. A program that fails only after it is live again still counts as retried.

**Tests.** `a_panic_is_a_failure_whose_state_and_evidence_outlast_a_retry_and_a_stop`, and the test of selectors in `interface/cleaning_up.rs`. Both had asserted the false success.
