# A rescue silently made a fork without the state

**How it showed.** `fork` of a failed program said that the fork was running, and it had none of five answered notes. In one case new code had failed just after an upgrade.
In the other, the program told a server of each user's departure, and took a refused call for fatal.

**Cause.** The search went back until a trial survived. After an upgrade, that is so before the state has come. And trials have no egress rules, so there every
wait at which the user was connected failed, though a real fork would have lived.

**Fix.** The search stops at the record that ends a takeover. Where a trial fails, the program is also run unforked. If it then rests between turns, the fatal
input has yet to come, and a fork is tried with its egress rules. If that fails too, the command is refused. The search goes on only if the program has a raw
connection, on which the fatal turn may be waiting. The command says how many inputs it has left out.

**Tests.** `a_rescue_never_goes_back_to_before_new_code_had_its_state` and `a_rescue_keeps_every_finished_turn_or_is_refused`.

**Cost.** A wait costs up to three restores. A fork's record has one more field. A program whose new code always fails cannot be rescued, and its state stays in its journal.
