"""Steps: 256 users hold connections over the time of an alarm whose handler makes one request. Then all leave.

Expected: the request is made (docs/alarms.md: alarms are handled however many connections a program has).
Got: the handler gets a 503, and the alarm is spent.

--control has 250 users.
"""

import json
import time

from _common import CALM, CONTROL, KID, do, lib, start_parent

with lib.Cluster(env=CALM) as c:
    url = start_parent(c)[0]
    due = time.time() + 25
    at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(due))
    alarm = {"at": at, "path": "/noted" + do("POST", f"{KID}/a/note?rang")}
    lib.say(lib.get(url + do("PUT", "http://self.driftwood/alarms/x", json.dumps(alarm))))
    users = []
    for _ in range(250 if CONTROL else 256):
        users.append(lib.raw(url + "/hold"))
        if b"200" not in users[-1].recv(999) or time.time() > due - 1:
            lib.unsure("the users did not connect in time")
    time.sleep(due + 2 - time.time())
    for user in users:
        user.close()
    time.sleep(4)
    notes = lib.get(url + "/notes")
(lib.held if notes.startswith("200") else lib.broken)(f"the alarm's handler got: {notes}")
