"""Users and servers, over plain HTTP."""

import contextlib
import socket
import threading
import time
import urllib.error
import urllib.request
from urllib.parse import urlparse

from .waiting import background

_direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get(url, data=None, timeout=60):
    """The answer's body, or text that begins with `HTTP` or `FAILED`."""
    try:
        return _direct.open(url, data, timeout).read().decode()
    except urllib.error.HTTPError as error:
        return f"HTTP {error.code} {error.read().decode().strip()}"
    except Exception as error:
        return f"FAILED {error!r}"


def is_answer(text):
    """Whether the guest heap.c said this. It begins each answer with its count of requests."""
    return bool(text) and text[0].isdigit()


def raw(url):
    """A socket on which a GET of `url` has been sent."""
    to = urlparse(url)
    connection = socket.create_connection((to.hostname, to.port))
    connection.sendall(f"GET {to.path}?{to.query} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
    return connection


class Request(threading.Thread):
    """A user's request, in the background."""

    def __init__(self, url, timeout=600):
        super().__init__(daemon=True)
        self.url, self.timeout, self.began = url, timeout, time.time()
        self.answer = self.took = None
        self.start()

    def run(self):
        answer = get(self.url, timeout=self.timeout)
        self.took, self.answer = time.time() - self.began, answer


def serve(handle):
    """Calls `handle(connection)` on a thread for each connection. Returns the port."""
    listener = socket.create_server(("127.0.0.1", 0), backlog=1024)

    def handle_until_reset(connection):
        with connection, contextlib.suppress(OSError):
            handle(connection)

    def accept():
        while True:
            background(handle_until_reset, listener.accept()[0])

    background(accept)
    return listener.getsockname()[1]


def read_head(connection):
    """A head, read a byte at a time so that none of the body is."""
    head = b""
    while not head.endswith(b"\r\n\r\n") and (byte := connection.recv(1)):
        head += byte
    return head.decode()


def header(head, name):
    for line in head.split("\r\n"):
        if line.lower().startswith(name + ":"):
            return line.split(":", 1)[1].strip()
