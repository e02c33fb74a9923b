# A rescue hid what new code had confirmed to servers

**Found by** a review of the rescue that goes back to the old code.

**How it showed.** New code confirmed three messages to a queue and failed. Its rescue ran the old code, lacked all three, and said that it lacked no input.

**Cause.** That way back counted only users' turns, and was preferred even to a fork of the new code that had every message and served for a while.

**Fix.** If the new code has answered a server on a raw connection, such a fork is preferred. If there is none, the rescue goes back, counts each answered piece as an input left out, and is held.

**What was rejected.** Refusing, as after an answer to a user. A TLS handshake or a login to a database looks the same as a confirmed message, so most programs with a raw connection would lose their only rescue. And the refusal would not save the messages.

**What remains.** Those messages are not in the rescue. One piece may have held several, so the count is of pieces.

**Test.** `a_rescue_that_goes_back_to_the_old_code_counts_what_the_new_has_confirmed_to_a_server`.

**Cost.** More rescues begin held.

**Later.** [A paused rescue](state-that-no-fork-can-have.md) keeps those messages if the new code gives its state, and its test has replaced this one.
