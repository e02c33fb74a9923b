# A web origin for each program

2027-01-01

**The problem.** Every program on an anchor was served from one origin. An independent review had one program's page install a service
worker for `/`, which was then handed the URL of every other program that the browser opened. Cookies and storage were shared too.
URLs must work with no DNS, so a host name for each program cannot be the only answer.

**Path URLs get an opaque origin,** from `Content-Security-Policy: sandbox`. That is only as good as our agreement with the browser on
where the head is. The anchor used to pass on what it could not parse, and Chromium renders answers with junk before the status line or
among the headers. Now only heads that we wrote reach a user, and only one body. The sandbox does not cover the network layer, so cookies,
password challenges and host-wide headers are removed. The worst of those is `NEL`, which reports every URL of an origin to a third party.

An opaque origin makes a page a stranger to its own program. Go's WebSocket library answers 403 to `Origin: null`, and `fetch` and module
scripts need CORS. We could have asked every author to handle that. But origin checks protect credentials that a browser adds by itself,
and here there are none, so the anchor removes `Origin: null` and does the CORS.

**A wildcard domain gives a true origin.** We kept the credential in the path. In the host name it would have made `/app.js` work, but
DNS queries and TLS handshakes would show it to the network. The host name is a label that opens nothing.

Hosts under one domain can still set cookies for each other:

| Option | Why not |
|---|---|
| Remove `Domain` from `Set-Cookie` | We do, but a script can set one without the anchor seeing it. |
| Pass only `__Host-` cookies | They need TLS, and every framework's session cookie would have to be renamed. |
| Rename or sign each cookie in place | Pages that read a cookie, as for a CSRF token, would break. |
| The Public Suffix List | The only complete answer, but the operator has to apply and wait for browsers' releases. |
| **A companion cookie that signs each one** | Chosen. It doubles the count of cookies, and those that scripts set never reach the program. |

**What cannot be had.** A program that serves a script can have it read `location` and send that back. We keep the URL out of every header, and no further.
