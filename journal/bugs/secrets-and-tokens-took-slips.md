# Slips in the input of secrets and tokens

**Found by** an independent review.

**How it showed.** `PUT /v1/secrets/K` with an empty body replaced a working key. A key file with a byte order mark was refused for a line break. `--host a.test,b.test` became one host that matches nothing. `POST /v1/tokens` with `"apps": []` made a token for all apps. A manifest with CRLF gave its multi-line strings `\r\n`.

**Cause.** Only the command line checked for an empty value, one message stood for every byte that a header cannot hold, a host's pattern allowed a comma, and an empty list of apps stood for all.

**Fix.** None yet.
