# A credential's expiry closed a resuming connection

**Found by** an independent reading of the code against outside specifications.

**How it showed.** A user whose ticket or JWT had expired got a 401 at its next change of socket, though expiry closes no connection.

**Cause.** Every socket was checked as a new connection.

**Fix.** An `open` without `is_new` is checked for all but expiry. It can create no program and begin no connection, and needs the connection's secret.

**Tests.** `an_expired_credential_takes_a_connection_up_and_begins_none`.

**Cost.** An expired credential can wake its own program, which then refuses the claim.
