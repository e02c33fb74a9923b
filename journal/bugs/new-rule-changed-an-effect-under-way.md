# A new rule changed an effect that was under way

**Found by** independent reviews of the core, the clients and the operator's tools.

**How it showed.** `upgrade` changed a rule while an effect waited for its answer, and then the anchor died. The second attempt had the first one's key and the new headers.
If the upgrade had taken `retry = "never"` away, a child carried the call out twice.

**Cause.** Each attempt is made under the connection's present rule.

**Fix.** A record before the new rules uses up the attempts of each effect that may have been sent, if its headers or its `retry` change. Its answer may still come. If not, the program gets a 424.
It is a record of its own, since old journals must replay with the second attempt.

**Rejected.** Keeping the old rule for the effect needs a new field in every checkpoint, and would go on sending a header that the operator has withdrawn.

**Test.** `an_effect_gets_no_further_attempt_once_its_rule_has_other_terms`.

**Cost.** It needs format level 3. It does not cover a call that an SDK had timed out before the upgrade, and repeats after it.
