"""See mod.rs."""

import itertools
import os
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

count, accepted = itertools.count(1), {}


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        at = accepted.pop(self.client_address, None) or next(count)
        if self.command == "POST":
            os.write(1, f"{at} {self.path}\n".encode())
        self.connection.settimeout(0.1)
        self.send_response(204)
        self.end_headers()

    do_POST = do_GET

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 64

    def verify_request(self, _, address):
        accepted[address] = next(count)
        return True


server = Server(("127.0.0.1", 0), Handler)
print(server.server_port, flush=True)
threading.Thread(target=server.serve_forever, daemon=True).start()
sys.stdin.read()
