# A `POST` that had been carried out came back as `not-sent`

**Found by** an independent review of the clients.

**How it showed.** An agent posted an order, and repeated it only on `Driftwood-Outcome: not-sent`, as the manual allows. The server took it and answered 303, to a page that the rule did not allow or whose server was down. The server got three orders under three keys.

**Cause.** `fetch`, `requests`, httpx and Go all follow a redirect with a `GET`, and return its answer as that of the `POST`. The header was true of the `GET`.

**Fix.** The host remembers the paths to which the answers to changes have led, also through further redirects (`runtime/src/host/net/repeats/redirects.rs`). A request for such a path that cannot be sent gets a 424, with the refusal in its message. Journals from before level 5 replay as they were.
Our first version matched only `GET` and `HEAD`. A second review showed that `fetch` keeps `PATCH`, `PUT` and `DELETE` after a 302, which is Express's default, so now any method but `POST` matches.

| Not chosen | Why |
|---|---|
| Have each SDK's client remove the header after a redirect | There is no end to the libraries, and running programs would not get it. |
| Never say `not-sent` of a `GET` | Programs that tell a refusal from a server's error by it would break. |
| Doubt every `GET` for the rest of the turn | A turn that a timer began can end between the redirect and its `GET`. |
| Forget a path once it has been read | Another task's read could use it up. |

**Tests.** `a_request_that_follows_the_redirect_of_a_change_is_never_called_not_sent`, and `a_location_matches_the_path_that_a_library_makes_of_it`. They were not run without the fix. The review's script failed before it, and holds now in both of its forms.

**Cost.** An unrelated request for the same path, at any server, gets a 424 where it got a 403 or a 502, until 512 other redirects or SDKs' calls have followed. A redirect's request is parsed once more. The state has a new variant of `CallName`.

**What is left.** If no rule covers the redirect's server, the library fails to connect, as it would natively. That error has no header, and says nothing of the first request.
