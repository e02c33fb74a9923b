"""The SDK's choice and use of main.py's state handlers. It is plain Python, so this needs no build."""

import io
import sys
import types

from _driftwood import upgrade

NOTES = """
notes = []
def driftwood_save(): return " ".join(notes)
def driftwood_restore(state): notes.extend(state.decode().split())
"""


def load(source, *names):
    sys.modules.pop("main", None)
    for name in names:
        sys.modules[name] = types.ModuleType(name)
        sys.modules[name].__file__ = "/app/main.py"
        exec(source, vars(sys.modules[name]))
    return [sys.modules[name] for name in names]


class Call(io.BytesIO):
    answer = b""

    def setblocking(self, _):
        pass

    def recv(self, count, _):
        return self.getvalue()[:count]

    def makefile(self, _):
        return io.BytesIO(self.getvalue())

    def sendall(self, data):
        self.answer += data


def ask(method, body=b""):
    call = Call(b"%s /.driftwood/state HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s" % (method, len(body), body))
    waiting = [(None, ("", 2)), (call, ("", upgrade.HOST_PORT))]
    upgrade._accept(None, lambda _: waiting.pop())
    return int(call.answer.split()[1]), call.answer.partition(b"\r\n\r\n")[2]


def check():
    [main] = load(NOTES.replace("def ", "async def "), "__main__")
    assert ask(b"PUT", b"a b") == (200, b"") and main.notes == ["a", "b"]
    assert ask(b"GET") == (200, b"a b")
    for unfinished in [
        "import asyncio\nasync def driftwood_restore(state): await asyncio.sleep(0)",
        "def driftwood_restore(state): yield",
        "async def driftwood_restore(state): yield",
    ]:
        load(unfinished, "__main__")
        assert ask(b"PUT", b"a")[0] == 500, unfinished

    # After `from main import notes`, either copy may be the one in use.
    first, second = load(NOTES, "__main__", "main")
    second.notes.append("a")
    assert ask(b"GET")[0] == ask(b"PUT", b"b")[0] == 500
    assert (first.notes, second.notes) == ([], ["a"])
    first.notes = second.notes
    assert ask(b"GET") == (200, b"a")

    first, second = load(NOTES, "__main__", "main")
    [uvicorn] = load("class Config: pass", "uvicorn.config")
    sys.modules["main"], config = second, uvicorn.Config()
    config.app = "main:app"
    assert ask(b"PUT", b"a") == (200, b"") and second.notes == ["a"]
    assert ask(b"GET") == (200, b"a")


script = sys.modules["__main__"]
check()
