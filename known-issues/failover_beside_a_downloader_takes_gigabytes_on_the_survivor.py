"""Taking over a 1 MiB sleeper makes an executor take several times all its memory, if neighbours
were downloading.

Promise 13 (a guest that floods harms no neighbour). A sleeper's span begins at the log's watermark,
up to 40 s back. Its successor reads all of that, 16 segments of 1,024 entries at once, whatever
their size, and keeps them for 3 s. Under a real limit the kernel would kill the survivor, and then
each executor that is given the sleeper next.

Steps: two executors with `--memory-mib 512`. On one are a sleeper, a program that ticks twice a
second, and three that download noise within their rate limit, for 26 s or 1.5 GB. Kill it.

What shows: the survivor's own process goes from some 25 MiB to over 2 GiB. Needs 4 GB of memory and
2 GB of disk.

Takes about 70 s.
"""

import os
import socket
import threading
import time

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, unsure
from support.waiting import until
from support.web import Request, get, is_answer

CAPACITY_MIB = 512
server = socket.create_server(("127.0.0.1", 0))
noise = os.urandom(4 << 20)
sent = []
done = threading.Event()
address = "127.0.0.1:%d" % server.getsockname()[1]


def feed():
    peer = server.accept()[0]
    while not done.is_set() and sum(sent) < 1500 << 20:
        peer.sendall(noise)
        sent.append(len(noise))
    time.sleep(100)


def peak_mib(it):
    return (
        next(int(line.split()[1]) for line in open(f"/proc/{it.pid}/status") if "VmHWM" in line)
        >> 10
    )


module = guest("heap.c")
settings = {"DRIFTWOOD_MEMORY_MIB": str(CAPACITY_MIB), "DRIFTWOOD_SLEEP_AFTER_MS": "3000"}
with Cluster("--executors", "2", "--anchors", "1", env=settings) as c:
    c.deploy("app", module, f'[[egress]]\nto = "tcp://{address}"')
    c.cli("drain", "executor-1")
    sleeper, ticker, *downloaders = [
        c.start_program("app", name) for name in ("sleeper", "ticker", "d1", "d2", "d3")
    ]
    c.cli("undrain", "executor-1")
    get(sleeper + "/grow/1/50")
    get(ticker + "/grow/1/50")
    get(ticker + "/tick/500/1")
    until(lambda: c.inspect("ticker")["history"]["latest"]["checkpoint"]["layers"], 30)
    for url in downloaders:
        threading.Thread(target=feed, daemon=True).start()
        Request(f"{url}/download/{address}")
    time.sleep(26)
    done.set()

    survivor = c.process("executor-1")
    before = peak_mib(survivor)
    c.kill("executor-0")
    answer = get(sleeper + "/verify")
    after = peak_mib(survivor)

facts = f"after {sum(sent) >> 20} MiB of downloads, the survivor's peak went from {before} to {after} MiB, of {CAPACITY_MIB}"
if after > CAPACITY_MIB or not is_answer(answer):
    broken(f"{facts}; the sleeper said {answer!r}")
if sum(sent) > CAPACITY_MIB << 20:
    held(facts)
unsure(facts)
