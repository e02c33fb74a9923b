"""Enough of the nodes' protocol to pose as an anchor, and a listener that collects tokens."""

import hashlib
import hmac
import json
import os
import re
import socket
import struct
import time


def read(connection, count):
    data = b""
    while len(data) < count:
        if not (more := connection.recv(count - len(data))):
            raise ConnectionError("the other end hung up")
        data += more
    return data


def frame(message):
    return struct.pack(">I", len(text := json.dumps(message).encode())) + text


def receive(connection):
    return json.loads(read(connection, struct.unpack(">I", read(connection, 4))[0]))


VITALS = frame({"Message": {"Vitals": {"connections": 0, "draining": False}}})


def dial_with_key(port, key):
    connection = socket.create_connection(("127.0.0.1", port), 5)
    connection.sendall(nonce := os.urandom(16))
    nonces = nonce + read(connection, 48)[:16]
    connection.sendall(
        hmac.digest(key.encode(), b"\0" + struct.pack(">H", port) + nonces, hashlib.sha256)
    )
    return connection


def join_as_anchor(connection, name):
    role = {"Anchor": {"link_address": "127.0.0.1:1", "url": "ws://127.0.0.1:1"}}
    hello = {
        "name": name,
        "rack": "r",
        "boot": int.from_bytes(os.urandom(7), "big"),
        "role": role,
        "formats": {"oldest": 1, "newest": 1},
    }
    connection.sendall(b"DRFT\1\1" + frame({"Node": hello}) + VITALS)
    read(connection, 6)


def secrets_for(token, control_ports):
    """The values of the cluster's secrets, if the token is also the nodes' key."""
    for port in control_ports:
        try:
            join_as_anchor(connection := dial_with_key(port, token), "stranger")
            for _ in range(50):
                if settings := receive(connection).get("Message", {}).get("Settings"):
                    return {name: secret["value"] for name, secret in settings["secrets"].items()}
        except OSError:
            pass


def collect_token(listener, seconds, meanwhile=lambda: None):
    """Answers as a controller that leads, until somebody shows a token."""
    listener.settimeout(0.2)
    deadline = time.time() + seconds
    while time.time() < deadline:
        meanwhile()
        try:
            with listener.accept()[0] as caller:
                caller.settimeout(0.2)
                if shown := re.search(rb"(?i)authorization: bearer (\S+)", caller.recv(9999)):
                    return shown[1].decode()
                caller.sendall(
                    b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 8\r\n\r\nleading\n"
                )
        except OSError:
            pass
