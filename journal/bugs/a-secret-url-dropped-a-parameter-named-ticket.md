# A secret URL dropped a parameter named `ticket`

**Found by** an independent review.

**How it showed.** `DELETE /notes?ticket=42` arrived as `DELETE /notes`.

**Cause.** The anchor took that parameter out before it knew whether the URL needs one.

**Fix.** At a secret URL it takes out only Driftwood's own tickets, which begin with `dwt_`. A JWT passes, as it does there in `Authorization`.

**Tests.** `at_a_secret_url_a_program_gets_its_own_parameter_named_ticket`.

**Cost.** None.
