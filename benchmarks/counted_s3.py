"""An S3 server, behind a relay that counts its requests as a provider's bill would."""

import collections
import contextlib
import os
import re
import socket
import subprocess
import threading
from pathlib import Path

from namespaces import OUTSIDE

KEYS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": os.urandom(16).hex()}
# What makes nodes use it.
ENV = {"DRIFTWOOD_STORE": f"s3://driftwood?endpoint=http://{OUTSIDE}:9000", **KEYS}
# A client waits for each answer, so a request begins where a read does.
REQUEST = re.compile(rb"([A-Z]+) /(?:driftwood/(\w+))?\S* HTTP/1\.1\r\n")


class CountedS3:
    def __init__(self, server: Path, folder: Path) -> None:
        self.methods: list[str] = []
        (folder / "driftwood").mkdir(parents=True)
        subprocess.Popen([server, "127.0.0.1:9001", folder], env=KEYS, stdout=subprocess.DEVNULL)
        threading.Thread(target=self._accept, daemon=True).start()

    def take_counts(self) -> collections.Counter[str]:
        """By method and folder, since the last call."""
        methods, self.methods = self.methods, []
        return collections.Counter(methods)

    def _accept(self) -> None:
        listener = socket.create_server((OUTSIDE, 9000))
        while True:
            client, _ = listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", 9001))
            except OSError:
                client.close()
                continue
            for ends in [(client, server), (server, client)]:
                threading.Thread(target=self._relay, args=ends, daemon=True).start()

    def _relay(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if request := REQUEST.match(data):
                    self.methods.append(b" ".join(request.groups(b"bucket")).decode())
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
