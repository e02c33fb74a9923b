"""The Go guest's chain, in Python, with `[upgrade]` and no handlers. Each release replaces the words in capitals with underscores."""

import asyncio
import base64
import hashlib
import json
import os
import time
from urllib.parse import urlparse

VER, KILLS = "_VER_", _KILLS_  # noqa: F821
_LOG_ = []
st = {"born": "", "chain": "", "bad": [], "size": 0}


def short(data):
    return hashlib.sha256(data.encode()).hexdigest()[:16]


def stamp(kind, id, res=None):
    st["born"] = st["born"] or os.urandom(5).hex()
    draw = os.urandom(7).hex()
    st["chain"] = short(st["chain"] + kind + id + draw)
    record = {
        "n": len(_LOG_),
        "chain": st["chain"],
        "kind": kind,
        "id": id,
        "draw": draw,
        "wall": time.time_ns() // 10**6,
        "ver": VER,
        "born": st["born"],
        **({"res": res} if res else {}),
    }
    line = f"{record['n']} {record['chain']}\n"
    with open("/workspace/log", "a") as file:
        if file.tell() != st["size"] and len(st["bad"]) < 5:
            st["bad"].append(
                f"at {record['n']}: the log file has {file.tell()} bytes, and the heap says {st['size']}"
            )
        st["size"] += file.write(line)
    print(line, end="", flush=True)
    _LOG_.append(record)
    return json.dumps(record).encode()


async def read_head(reader):
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
    return first.split(" "), {
        k.lower(): v.strip() for k, _, v in (line.partition(":") for line in lines)
    }


async def call(method, url, body=""):
    to = urlparse(url)
    try:
        reader, writer = await asyncio.open_connection(to.hostname, to.port or 80)
        try:
            writer.write(
                f"{method} {to.path} HTTP/1.1\r\nHost: {to.netloc}\r\nContent-Length: {len(body)}\r\nConnection: close\r\n\r\n{body}".encode()
            )
            first, head = await read_head(reader)
            return {
                "status": int(first[1]),
                "outcome": head.get("driftwood-outcome", ""),
                "body": (await reader.readexactly(int(head.get("content-length", 0)))).decode()[
                    :1500
                ],
            }
        finally:
            writer.close()
    except (OSError, EOFError) as error:
        return {"error": repr(error)}


async def do(op):
    kind, res = op["kind"], None
    if kind == "note":
        res = {"sum": short(op.get("pad", ""))}
    elif kind == "tool":
        res = await call(
            "POST",
            os.environ["TOOL_" + op["arg"]] + "/tool",
            json.dumps(
                {
                    "id": op["id"],
                    "ms": op["ms"],
                    "draw": os.urandom(8).hex(),
                    "pad": op.get("pad", ""),
                }
            ),
        )
    elif kind == "alarm":
        at = time.time_ns() // 10**6 + op["ms"]
        text = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(at // 1000)) + f".{at % 1000:03}Z"
        res = {
            **await call(
                "PUT",
                "http://self.driftwood/alarms/" + op["id"],
                json.dumps({"at": text, "path": "/fire"}),
            ),
            "at": at,
        }
    elif kind == "unalarm":
        res = {**await call("DELETE", "http://self.driftwood/alarms/" + op["arg"]), "of": op["arg"]}
    elif kind == "burn":
        sum(i * i for i in range(op["ms"] * 3000))
    elif kind == "trap" or kind == "poison" and KILLS:
        os._exit(3)
    return stamp(kind, op["id"], res)


def frame(code, data):
    return (
        bytes([128 | code])
        + (bytes([len(data)]) if len(data) < 126 else b"\x7e" + len(data).to_bytes(2, "big"))
        + data
    )


async def talk(reader, writer):
    name = None
    try:
        (_, target, _), head = await read_head(reader)
        if not target.startswith("/ws"):
            body = await reader.readexactly(int(head.get("content-length", 0)))
            if target.startswith("/op"):
                body = await do(json.loads(body))
            elif target.startswith("/fire"):
                stamp("fire", head["driftwood-alarm"] + "/fire")
            else:
                body = json.dumps({"log": _LOG_, "bad": st["bad"], "ver": VER}).encode()
            writer.write(
                b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s"
                % (len(body), body)
            )
            return
        name = target.split("c=")[1]
        key = base64.b64encode(
            hashlib.sha1(
                (head["sec-websocket-key"] + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").encode()
            ).digest()
        )
        writer.write(
            b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: %s\r\n\r\n"
            % key
        )
        if "driftwood-resumed" not in head:
            writer.write(frame(1, stamp("open", name + "/open")))
        while True:
            code, n = await reader.readexactly(2)
            n = (
                n & 127
                if n & 127 < 126
                else int.from_bytes(await reader.readexactly(2 if n & 127 == 126 else 8), "big")
            )
            mask, data = await reader.readexactly(4), await reader.readexactly(n)
            data = (
                int.from_bytes(data, "little") ^ int.from_bytes((mask * (n // 4 + 1))[:n], "little")
            ).to_bytes(n, "little")
            if code & 15 == 8:
                stamp("closed", name + "/closed", {"how": "close frame"})
                return writer.write(frame(8, data))
            if code & 15 == 1:
                writer.write(frame(1, await do(json.loads(data))))
    except (OSError, EOFError) as error:
        if name:
            stamp(
                "closed",
                name + "/closed",
                {"how": "EOF" if isinstance(error, EOFError) else repr(error)},
            )
    finally:
        writer.close()


async def main():
    async with await asyncio.start_server(talk, "0.0.0.0", 8080) as server:
        await server.serve_forever()


asyncio.run(main())
