import asyncio
import importlib
import os
import random
import socket
import sys

import anyio
import openai
import anthropic  # noqa: F401
import urllib3  # noqa: F401. It tries a socket while it is being imported, and so during the build.

assert __name__ == "__main__"
assert os.environ["GREETING"] == "hello"
assert sys.argv[1:] == ["first"]
assert socket.getaddrinfo("localhost", 80)[0][4] == ("127.0.0.1", 80)
assert open("prompt.txt").read() == "Be brief."
assert not os.path.exists(".env")
assert sys._is_immortal(openai.OpenAI), "each program would copy the pages of what it reads"


def load(name):
    assert name not in sys.modules
    return importlib.import_module(name)


async def main():
    assert load("sched").scheduler().empty()
    assert load("websockets.utils").apply_mask(b"a", bytes(4)) == b"a"
    assert load("plugins.late").sibling.ANSWER == 42
    assert await asyncio.to_thread(len, "four") == 4
    assert await anyio.to_thread.run_sync(len, "four") == 4
    for host in (None, "::", "0.0.0.0"):
        (await asyncio.start_server(print, host, 80, reuse_port=True)).close()

    from jiter import from_json

    assert from_json(b'{"a": [1, {"b": "c\\"', partial_mode=True) == {"a": [1, {}]}
    assert from_json(b'{"a": "un', partial_mode="trailing-strings") == {"a": "un"}


asyncio.run(main())
print(random.random())
print("done")
sys.exit(7)
