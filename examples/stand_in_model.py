"""Stands in for a model, so that the quick start needs no key: `python3 stand_in_model.py [PORT]`.

It speaks OpenAI's streaming chat API. It says what it was sent, and then counts slowly, so that there is time
to kill something and a lost or repeated word would show.
"""

import json
import sys
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

PAUSE_SECONDS = 0.2


def words_for(messages: list[dict[str, str]]) -> list[str]:
    questions = [it["content"] for it in messages if it["role"] == "user"]
    instructions = [f"I was told: {it['content']} " for it in messages if it["role"] == "system"]
    counts = [int(it) for it in questions[-1].split() if it.isdecimal()]
    numbers = [f"{it + 1} " for it in range(min(counts[0], 10_000) if counts else 0)]
    return [*instructions, f"Question {len(questions)} was: {questions[-1]} ", *numbers]


class Handler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.send_header("Content-Type", "text/event-stream")
        self.end_headers()
        # The agent closes the connection when its user stops the answer.
        with suppress(ConnectionError):
            for word in words_for(request["messages"]):
                self.send_choice({"delta": {"content": word}})
                time.sleep(PAUSE_SECONDS)
            self.send_choice({"delta": {}, "finish_reason": "stop"})
            self.wfile.write(b"data: [DONE]\n\n")

    def send_choice(self, choice: dict[str, object]) -> None:
        chunk = {"object": "chat.completion.chunk", "choices": [{"index": 0, **choice}]}
        self.wfile.write(f"data: {json.dumps(chunk)}\n\n".encode())


server = ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1]) if sys.argv[1:] else 11434), Handler)
print(f"The stand-in model is at http://127.0.0.1:{server.server_port}/v1", flush=True)
server.serve_forever()
