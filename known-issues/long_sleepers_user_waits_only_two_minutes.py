"""A long sleeper's user is refused after two minutes of an outage, and does not wait for its end.

The manual of 0.5.0 said that such a user waits, and loses nothing.

Steps: a program is put away, the controller is killed, and a user sends a request.

What shows: the anchor gives up a request that no executor has attached after 120 s, with a 503.
The request never reaches the program.

Takes about 150 s.
"""

import threading
import urllib.error
import urllib.request

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, unsure
from support.waiting import until

SOON = {"DRIFTWOOD_SLEEP_AFTER_MS": "500", "DRIFTWOOD_STORE_ONLY_AFTER_MS": "1000"}

with Cluster(env=SOON) as c:
    c.deploy("app", guest("http-client"))
    url = c.start_program("app", "p")
    if not until(lambda: not c.inspect("p")["executor"], 60):
        unsure("it has not become a long sleeper")
    c.kill("controller-0")
    revival = threading.Timer(130, c.revive, ["controller-0"])
    revival.start()
    try:
        status = urllib.request.urlopen(url + "/", timeout=200).status
    except urllib.error.HTTPError as error:
        status = error.code
    revival.join()
    if status == 503:
        broken("the user got a 503 before the controller was back")
    held(f"the user waited, and got a {status}")
