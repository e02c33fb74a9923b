# An anchor's replacement got a waiting request refused

**Found by** the simulation with resuming users, before the bug was released.

**How it showed.** A user's new request, on its second socket, waited at an anchor that was cut off. The anchor was replaced. When the link came back, the user got a 409, well within its window.

**Cause.** A handover does not carry a request's age. Without it, the successor could not let a repeat begin a connection, and passed the program's refusal on as final.

**Fix.** The successor closes such a socket. The client connects again, and states the age.

**What was rejected.** Carrying the age changes the handover's format, and would not help when the predecessor is older.

**Test.** `a_user_whose_repeated_request_has_lost_its_age_is_made_to_ask_again`.

**Cost.** One more handshake.
