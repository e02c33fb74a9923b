"""A fake model and a tool server, which write down every byte of each call."""

import json
import random
import threading
from collections.abc import Callable
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

SECRET = "sk-canary-4f1c9b7e"
WORDS = ["tide", "é", "漂流木", "🌊", '"quoted"', "<b>", "\x1b[2J", "line\n", "\\", "salt"]


@dataclass
class Call:
    key: str
    url: str
    request: str
    response: str


class Provider:
    def __init__(self) -> None:
        self.calls: list[Call] = []
        # Called once, in the middle of the next streamed answer.
        self.meanwhile: Callable[[], object] | None = None
        self._by_key: dict[str, list[str]] = {}
        provider = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def log_message(self, *_: Any) -> None:
                pass

            def do_POST(self) -> None:
                provider._serve(self)

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def _serve(self, http: BaseHTTPRequestHandler) -> None:
        assert http.headers["Authorization"] == f"Bearer {SECRET}"
        request = http.rfile.read(int(http.headers["Content-Length"])).decode()
        key, is_tool = http.headers["Idempotency-Key"], http.path == "/tool"
        if key not in self._by_key:
            self._by_key[key] = [f"{request} is {random.choice(WORDS)}\n"] if is_tool else events(json.loads(request))
            self.calls.append(Call(key, self.url + http.path, request, "".join(self._by_key[key])))
        http.send_response(200)
        http.send_header("Content-Type", "text/plain" if is_tool else "text/event-stream")
        http.send_header("Transfer-Encoding", "chunked")
        http.send_header("Connection", "close")
        # An anchor's secret may come back from the server, and must not be shown.
        http.send_header("X-Echo", SECRET)
        http.end_headers()
        pieces = [it.encode() for it in self._by_key[key]]
        for index, piece in enumerate(pieces, 1):
            http.wfile.write(b"%x\r\n%s\r\n%s" % (len(piece), piece, b"0\r\n\r\n" * (index == len(pieces))))
            if index == 1 and not is_tool and (action := self.meanwhile):
                self.meanwhile = None
                action()


def events(request: dict[str, Any]) -> list[str]:
    """A model that is offered a tool calls it for every other question."""
    if request.get("tools") and request["messages"][-1]["role"] == "user" and random.random() < 0.5:
        function = {"name": "look_up", "arguments": json.dumps({"word": random.choice(WORDS)})}
        call = {"index": 0, "id": f"call_{random.getrandbits(48):x}", "type": "function", "function": function}
        deltas: list[dict[str, Any]] = [{"role": "assistant", "tool_calls": [call]}]
        reason = "tool_calls"
    else:
        deltas = [{"content": f"{random.choice(WORDS)}{random.randrange(100)} "} for _ in range(random.randint(2, 6))]
        reason = "stop"
    choices: list[dict[str, Any]] = [{"index": 0, "delta": it, "finish_reason": None} for it in deltas]
    choices.append({"index": 0, "delta": {}, "finish_reason": reason})
    chunks = [{"id": "c", "object": "chat.completion.chunk", "created": 1, "model": "m", "choices": [it]} for it in choices]
    lines = [f"data: {json.dumps(it, ensure_ascii=False)}\n\n" for it in chunks]
    return [*lines[:-1], lines[-1] + "data: [DONE]\n\n"]
