"""Blocking code, with a thread for each user. The whole turn is taken inside a call from Rust, which then panics."""

import asyncio
import json
import queue
import threading

from pydantic_core import SchemaValidator, core_schema
from websockets.sync.server import serve

import on_openai_agents


def pieces_of(question):
    """The agent has a thread and an event loop of its own, as in libraries with a blocking interface."""

    async def produce():
        async for text in on_openai_agents.answer(question, None):
            pieces.put(text)
        pieces.put(None)

    pieces = queue.Queue()
    threading.Thread(target=asyncio.run, args=[produce()]).start()
    return iter(pieces.get, None)


def talk(socket):
    def answer_and_panic(question):
        for text in pieces_of(question):
            socket.send(json.dumps({"kind": "text", "text": text}))
        SchemaValidator({"type": "tuple", "items_schema": [], "variadic_item_index": 5})

    try:
        # PyO3 resumes a panic that comes back from Python, so it unwinds frames that have been moved.
        SchemaValidator(core_schema.no_info_plain_validator_function(answer_and_panic)).validate_python(socket.recv())
    except BaseException as error:
        kind = "done" if type(error).__name__ == "PanicException" else "error"
        socket.send(json.dumps({"kind": kind, "text": repr(error)}))


def main():
    serve(talk, "127.0.0.1", 8080).serve_forever()
