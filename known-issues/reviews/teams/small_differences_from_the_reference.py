"""Five small ways in which the API and the front door differ from what the pages say. No fault.

1. Promise 76, "ten are kept": with a manifest of 60 KiB, `history` has six (records/revisions.rs, `BYTES_MAX`).
2. Promise 51, any `NAME` works: for `..` and `.`, the program's redirects leave its own address, for `/apps/inc` and for the
   name `inc`, with the ticket. No browser can ask for such a name either (protocol/src/naming.rs, `is_name_in_app`).
3. Promise 90, each entry has the call: for a name of 45 Chinese characters it is cut off before `/stop`, and so cannot be told
   from `/tickets` or `/fork` (cluster/teams/mod.rs, `{:.400}`).
4. Promise 81, an error is `{kind, error, help}`: a bad `id`, `after` or method gets plain text or nothing (axum's own rejections).
5. Promise 81, a malformed request gets a 400: `POST …/stop` with `{"id": 999}` in its body, where the query was meant,
   stops whichever program has the name (api/routes.rs, `stop`, reads no body).
--control: a small manifest, plain names, and well-formed calls.
"""

import http.client
import http.server

import lib
from _common import CONTROL, api, build, run, start, urlparse

with lib.Cluster() as c:
    wrong = []
    for n in range(11):
        c.deploy("chat", build(), f'[env]\nPROMPT = "{n}{"x" * (9 if CONTROL else 60_000)}"')
    if (count := len(c.js("history", "chat"))) != 10:
        wrong.append(f"1: {count} revisions")

    if run(c, "start", "chat", "--name", name := "chat/dots" if CONTROL else "chat/..")[0] == 0:
        to = urlparse(c.js("ticket", name, "--ttl", "1h")["url"])
        connection = http.client.HTTPConnection(to.netloc)
        connection.request("GET", f"{to.path}go?to=/inc&{to.query}")
        if not (location := urlparse(connection.getresponse().headers["Location"]).path).startswith(
            to.path
        ):
            wrong.append(f"2: {to.path} redirects to {location}")

    start(c, "chat", name := "chat/" + "语" * (5 if CONTROL else 45))
    c.dw("stop", name)
    if "stop" not in str(c.js("audit")[-1]):
        wrong.append("3: the entry does not say that it was a stop")

    start(c, "chat", "p")
    for method, path in (
        [("GET", "/v1/audit?before=1")]
        if CONTROL
        else [
            ("DELETE", "/v1/programs/p?id=x"),
            ("GET", "/v1/audit?after=x"),
            ("PATCH", "/v1/programs/p"),
        ]
    ):
        if '"kind"' not in (answer := api(c, method, path))[1]:
            wrong.append(f"4: {answer}")

    api(c, "POST", "/v1/programs/p/stop" + "?id=999" * CONTROL, None if CONTROL else {"id": 999})
    if c.prog("p")["outcome"]:
        wrong.append("5: it was stopped")
    lib.broken("; ".join(wrong)) if wrong else lib.held("all is as the pages say")
