# Python took every user for localhost

**Found by** an independent review.

**How it showed.** `client_address[0]` was `127.0.0.1` for a user at 10.9.9.9, so a page for localhost alone was open to all who had the URL.

**Cause.** The host makes up a loopback address for an accepted socket. The TypeScript SDK reads the real one from `X-Forwarded-For`, and Python's did not.

**Fix.** `accept` waits for the head, which follows at once, and asks the host for the address in it. A caller with none, or with one that the socket's family cannot hold, is `0.0.0.0`. `FORWARDED_ALLOW_IPS` is `*` unless it is set, so that uvicorn still believes `X-Forwarded-Proto`.

| Option | Why not |
|---|---|
| The host gives every module the address | A running uvicorn would stop believing `X-Forwarded-Proto`, and one that insists on `https` would redirect for ever. The head may also not have come when a guest accepts. |
| The SDK peeks at the head, as TypeScript's does | This was written first. WASI has no peek, so the bytes leave the host, and `os.read` and `detach` would then fail on every user's socket. |

**Tests.** `a_users_address_is_the_one_that_the_anchor_vouches_for`.

**Cost.** A few more host calls for each connection. A program needs a new build, and a route for localhost alone is then closed to alarms and parents too.
