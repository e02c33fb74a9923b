"""docs/a-product.md in Python: `driftwood new --lang python`, and then step 3, in which the shop sends `POST /hooks/shipped` with `order=7`.

Promise: docs/a-product.md, "Every step below works the same in Python and TypeScript." The page gives step 3 only in Go.
Expected: the request reaches the template's handler for plain HTTP, as it does in Go and TypeScript, so that a route can be added there.
Got: the connection is closed with no answer, and the logs are empty. No route can be added: the handler is never called. A `POST` with no body does reach it.
Cause: the template's server is that of `websockets` (sdk/templates/python/main.py), which refuses any request that has a body, and a program has only
one listener that gets users. A Python author has to throw the template's server away.
No model is called. Takes about 90 s, nearly all compiling.
"""

import re
import subprocess

from _apps import ENV, lib, scratch

project = f"{scratch('new')}/support"
subprocess.run([lib.BIN, "new", "--lang", "python", project], env=ENV, check=True)
with open(f"{project}/driftwood.toml", "r+") as file:
    manifest = re.search(r"(?s).*?(?=^\[)", file.read(), re.M)[0]
    (
        file.seek(0),
        file.truncate(),
        file.write(manifest + '[env]\nOPENAI_BASE_URL = "http://127.0.0.1:9/v1"\n'),
    )
subprocess.run([lib.BIN, "build", project], env=ENV, check=True)
with lib.Cluster() as c:
    c.dw("deploy", project)
    c.dw("start", "support", "--name", "p")
    page, hook = lib.get(f"{c.url('p')}/"), lib.get(f"{c.url('p')}/hooks/shipped", b"order=7")
if "<html" not in page:
    lib.unsure(f"the page was not served: {page[:200]}")
lib.broken(f"the webhook got {hook[:150]}") if hook.startswith(
    ("FAILED", "HTTP 400", "HTTP 502")
) else lib.held("the template answers a POST with a body")
