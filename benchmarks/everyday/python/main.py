"""The jobs in Python. ../subject.py describes the orders."""

import asyncio
import base64
import collections
import difflib
import gzip
import hashlib
import hmac
import io
import json
import os
import re
import shutil
import sqlite3
import sys
import urllib.request
import zipfile
import zlib
from collections.abc import Callable
from pathlib import Path

import pydantic
import tiktoken

URL, SCRATCH = sys.argv[1], Path(sys.argv[2])


def request(path: str, body: bytes | None = None) -> bytes:
    with urllib.request.urlopen(URL + path, body) as answer:
        return answer.read()


data, zipped, conversation = request("/text"), request("/text.gz"), request("/messages")
text, messages, encoded, large = data.decode(), json.loads(conversation), base64.b64encode(data), data * 5
other_large, small, one_message, lines = bytearray(large), data[:200], json.dumps(messages[0]), text.splitlines()


class Message(pydantic.BaseModel):
    role: str
    id: int
    score: float
    content: str
    tags: list[str | None]


def vocabulary() -> dict[bytes, int]:
    """OpenAI's own would have to be downloaded."""
    words = [f" {word}".encode() for word, _ in collections.Counter(text.split()).most_common(3000)]
    prefixes = sorted({word[:end] for word in words for end in range(2, len(word) + 1)}, key=lambda it: (len(it), it))
    return {token: rank for rank, token in enumerate([*(bytes([it]) for it in range(256)), *prefixes])}


PIECES = r" ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)|\s+"
tokenizer = tiktoken.Encoding("everyday", pat_str=PIECES, mergeable_ranks=vocabulary(), special_tokens={})
conversation_type = pydantic.TypeAdapter(list[Message])


def many_files() -> int:
    for number in range(500):
        path = SCRATCH / f"tree/{number % 20}/{number}.txt"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data[number : number + 4000])
    total = sum(zlib.crc32(path.read_bytes()) + path.stat().st_size for path in (SCRATCH / "tree").rglob("*.txt"))
    shutil.rmtree(SCRATCH / "tree")
    return total


def large_file() -> bytes:
    (SCRATCH / "large").write_bytes(large)
    return (SCRATCH / "large").read_bytes()


def database(rows: int, batch: int) -> object:
    connection = sqlite3.connect(SCRATCH / "database")
    connection.execute("create table lines (id integer primary key, body text)")
    connection.execute("create index by_body on lines (body)")
    for first in range(0, rows, batch):
        with connection:
            connection.executemany("insert into lines (body) values (?)", zip(lines[first : first + batch]))
    found = connection.execute("select id from lines where body like '%café%' order by body, id").fetchall()
    connection.close()
    os.remove(SCRATCH / "database")
    return found


def archive() -> list[bytes]:
    with zipfile.ZipFile(file := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as written:
        for number in range(100):
            written.writestr(f"{number}.txt", data[number * 4000 :][:4000])
    with zipfile.ZipFile(file) as read:
        return [read.read(name) for name in read.namelist()]


async def tasks() -> int:
    return sum(await asyncio.gather(*(asyncio.sleep(0, number) for number in range(1000))))


JOBS: dict[str, Callable[[], object]] = {
    "JSON: parse 500 B": lambda: json.loads(one_message),
    "JSON: parse 2 MB": lambda: json.loads(conversation),
    "JSON: write 2 MB": lambda: json.dumps(messages),
    "pydantic: validate 2 MB": lambda: conversation_type.validate_json(conversation),
    "SHA-256: 200 B": lambda: hashlib.sha256(small).hexdigest(),
    "SHA-256: 2 MB": lambda: hashlib.sha256(data).hexdigest(),
    "SHA-1: 2 MB": lambda: hashlib.sha1(data).hexdigest(),
    "SHA-512: 2 MB": lambda: hashlib.sha512(data).hexdigest(),
    "MD5: 2 MB": lambda: hashlib.md5(data).hexdigest(),
    "HMAC: 200 B": lambda: hmac.new(b"key", small, "sha256").hexdigest(),
    "CRC-32: 2 MB": lambda: zlib.crc32(data),
    "Pattern: a line": lambda: re.findall(r"(\w+) (\w+)\.", lines[0]),
    "Pattern: find in 2 MB": lambda: re.findall(r"\w+@\w+\.com", text),
    "Pattern: replace in 2 MB": lambda: re.sub(r"\d{4}-\d\d-\d\d", "DATE", text),
    "Deflate: 200 B": lambda: zlib.compress(small),
    "Deflate: 2 MB": lambda: zlib.compress(data),
    "Gunzip: 2 MB": lambda: gzip.decompress(zipped),
    "Zip and unzip: 100 files": archive,
    "Base64: encode 2 MB": lambda: base64.b64encode(data),
    "Base64: decode 2 MB": lambda: base64.b64decode(encoded),
    "UTF-8: both ways, 2 MB": lambda: data.decode().encode(),
    "Bytes: search 10 MB": lambda: large.find(b"no such words"),
    "Bytes: compare 10 MB": lambda: large == other_large,
    "Text: count words of 2 MB": lambda: collections.Counter(text.split()).most_common(20),
    "Text: sort 25,000 lines": lambda: sorted(lines),
    "Text: diff 2,000 lines": lambda: list(difflib.unified_diff(lines[:2000], lines[5:900] + lines[950:2000])),
    "Files: 500 small": many_files,
    "Files: one of 10 MB": large_file,
    "SQLite: 100 commits": lambda: database(100, 1),
    "SQLite: 20,000 rows": lambda: database(20_000, 20_000),
    "Tokens: 200 B": lambda: tokenizer.encode(text[:200]),
    "Tokens: 100 KB": lambda: tokenizer.encode(text[:100_000]),
    "Tasks: 1,000": lambda: asyncio.run(tasks()),
}

answer: object = "\n".join(JOBS).encode()
while True:
    rounds, name = request("/ready", answer if isinstance(answer, bytes) else repr(answer).encode()).decode().split(" ", 1)
    job, answer = JOBS[name], b""
    for _ in range(int(rounds)):
        answer = job()
    request("/done", b"")
