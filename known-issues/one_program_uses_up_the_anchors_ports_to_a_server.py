"""One program that opens and closes connections quickly keeps every other program from reaching the
same server.

Promise 13: a guest that floods harms no neighbour.

The anchor closes first, so each connection keeps one of its 28,000 local ports to that server for a
minute. Nothing limits how fast a program may dial. A neighbour, of another app, calls the same
server once a second meanwhile. The server has an address outside 127.0.0.0/8, for which Linux makes
an exception. Ordinary effects do the same at under 1,000 a second if their rule says `retry =
"never"`, since each has a new connection.

Takes about 70 s.
"""

import subprocess
import sys
import time

from support.cluster import Cluster
from support.guests import guest
from support.machine import isolate
from support.verdict import broken, held, say
from support.waiting import background, until
from support.web import get

module = guest("http-client")
isolate()
subprocess.run(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
# In a process of its own, to keep up with the flood.
SERVER = r"""
import asyncio

class Server(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.transport.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")

loop = asyncio.new_event_loop()
loop.run_until_complete(loop.create_server(Server, "192.0.2.1", 80, backlog=4096))
loop.run_forever()
"""
server = subprocess.Popen([sys.executable, "-c", SERVER])
calls = []
try:
    with Cluster() as c:
        for app, scheme in (("flooder", "tcp"), ("neighbour", "http")):
            c.deploy(app, module, f'[[egress]]\nto = "{scheme}://192.0.2.1:80"')
            c.cli("start", app, "--name", app)
        url = c.url("neighbour") + "/post?url=http://192.0.2.1/"
        say("before:", get(url))
        get(c.url("flooder") + "/dials?to=192.0.2.1:80&count=40000")
        for _ in range(40):
            background(lambda: calls.append(get(url)))
            time.sleep(1)
        until(lambda: len(calls) == 40, 60)
        problems = c.problems()
finally:
    server.kill()
failed = [call for call in calls if not call.startswith("status=200")]
if failed:
    say(failed[0], "| problems:", problems)
    broken(f"{len(failed)} of the neighbour's {len(calls)} calls to a healthy server failed")
held(f"all {len(calls)} calls succeeded")
