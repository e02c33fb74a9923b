# Verdicts on S3, alerts and providers' key sets

**Found by** a review of the code against outside documents. Those that name no test are from reading.

| The failure | Verdict | Why |
|---|---|---|
| With `--certs` and `?endpoint=`, requests to S3 go past the proxy in `AWS_PROXY_URL`. | Fixed | That client was built before the options were known. Both clients now take their proxy from one function. Test: `small_and_large_requests_go_through_the_proxy`. |
| If anchors cannot be scraped, the alerts about users are silent. | Fixed | One new rule fires if no anchor is scraped, and one for each node that no longer is. `make alerts` tests both. A bare `up == 0` would fire for other services. |
| A login provider caches its key set, so a withdrawn key works for longer than the manual says. | No fix is possible | An anchor knows only what that URL serves. The manual now says from when its times count. |
| Retries of the store have no jitter, and pause for 1 s at most. | Not a bug | On S3 each call makes two retries of its own, with random pauses, so callers drift apart. A longer pause would add to every stall after an outage. |
| A listing of S3 cannot resume. | Not a bug | Each page is tried three times. After that the listing begins again, which costs only time. |
| S3 through a NAT gateway is billed by the byte. | Not a bug | The route is the operator's. The manual now names the gateway endpoint. |
| Only static keys for S3 are documented. | Fixed | The manual now names the roles that the client library falls back on. None has been tried. |
