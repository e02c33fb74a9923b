"""A panic in an executor's task for one program is swallowed: the program hangs for good, cannot be
stopped, and `status` is green.

Promises 13 (any guest can be stopped), 14 (a bad frame gets an error) and 20 (green means well).

Steps: stand in for a guest that has taken over its worker, by borrowing the worker's socket. Send
three well-framed `Event::Status` whose CPU times add up to more than a Duration holds.

What shows: the incarnation's task panics, and nobody ever looks at its handle. Any other panic in
that task would end the same way.

Takes about 100 s.
"""

import ctypes
import os
import re
import socket
import struct
import time

import psutil

from support.cluster import Cluster
from support.guests import guest
from support.machine import need_root
from support.paths import REPOSITORY
from support.verdict import broken, held, say, unsure
from support.web import get

PIDFD_GETFD = 438


def variant_number(name):
    with open(f"{REPOSITORY}/crates/worker/src/messages.rs") as source:
        variants = re.search(r"^pub enum Event \{$(.*?)^\}", source.read(), re.M | re.S)[1]
    return re.findall(r"^    ([A-Z]\w*)", variants, re.M).index(name)


def status(cpu_seconds):
    # No commands, blocked, no job, and one byte of memory.
    body = bytes([variant_number("Status"), 0, 1, 0, 0, 1]) + cpu_seconds + b"\0"
    return struct.pack("<Q", len(body)) + body


need_root("to borrow a socket with pidfd_getfd")
with Cluster("--executors", 2, "--anchors", 1) as c:
    c.deploy("app", guest("ping.c"))
    executor = c.node(c.json("start", "app", "--name", "p")["executor"])
    url = c.url("p")
    get(f"{url}/ping")
    worker = next(
        it.pid
        for it in psutil.Process(executor["pid"]).children(recursive=True)
        if "Seccomp:\t2" in open(f"/proc/{it.pid}/status").read()
    )
    fd = next(
        int(it)
        for it in os.listdir(f"/proc/{worker}/fd")
        if os.readlink(f"/proc/{worker}/fd/{it}").startswith("socket")
    )
    with socket.socket(
        fileno=ctypes.CDLL(None).syscall(PIDFD_GETFD, os.pidfd_open(worker), fd, 0)
    ) as borrowed:
        longest = b"\xff" * 9 + b"\1"
        borrowed.sendall(status(longest) + status(b"\0") + status(longest))
    time.sleep(1)

    answer = get(f"{url}/ping", timeout=35)
    state = c.inspect("p")["state"]
    problems = c.problems()
    stop = c.cli("stop", "p", check=False, timeout=20)
    say(f"a user: {answer[:50]!r}; state: {state}; problems: {problems}; stop: {stop}")
    panics = [line for line in c.log(executor["name"]).splitlines() if "panicked" in line]
    say(*panics)

if "no answer" in stop or "timed out" in answer and not problems:
    broken(
        f"the program is `{state}` with problems {problems}, but answers nobody and cannot be stopped"
    )
if panics and any("is down" in it for it in problems):
    broken("the panic ended the whole executor")
if not panics and "is too long" in c.log(executor["name"]):
    unsure("the frames were malformed: the worker's channel has changed")
held("the program was restarted or ended, and could be stopped")
