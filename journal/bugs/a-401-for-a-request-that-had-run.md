# `fetch` gave a 401 for a request that had run

**Found by** an independent review.

**How it showed.** A resuming request lost its socket before `accepted` came back, and its ticket expired before the next. The program had carried it out, and the user got a 401.

**Cause.** A request counts as new until its client has heard `accepted`, and a new one needs a credential that is valid now. Any refusal on a later socket was worded as if that were the only one.

**Fix.** A later `open` whose credential has expired may take up what an earlier one began, and can begin nothing. Every refusal of a later `open` is a 502, with the old status in `cause`.

**Tests.** `a_repeated_request_whose_ticket_has_expired_goes_on_with_what_its_first_socket_began`.

**Cost.** A client that looks for a 401, 404, 409 or 410 on a later socket must read `cause`.
