"""Writes to a SQLite database without pause, and keeps in its heap what each row should hold."""

import asyncio
import json
import random
import sqlite3
import zlib

ROWS = 2000

state = {"commits": 0, "sums": {}}
database = None
turn = asyncio.Lock()
has_state = asyncio.Event()


def driftwood_save():
    # A transaction may be open. New code then finds its journal, and rolls it back.
    return json.dumps(state)


def driftwood_restore(saved):
    state.update(json.loads(saved))
    has_state.set()


async def transact():
    changed = {}
    database.execute("begin")
    for _ in range(4):
        for row in random.sample(range(ROWS), 5):
            body = random.randbytes(random.randrange(1, 9000))
            database.execute("replace into rows values (?, ?, ?)", (row, zlib.crc32(body), body))
            changed[str(row)] = zlib.crc32(body)
        await asyncio.sleep(0.01)
    database.execute(f"pragma user_version = {state['commits'] + 1}")
    database.execute("commit")
    state["commits"] += 1
    state["sums"].update(changed)


async def check(reader, writer):
    await reader.readuntil(b"\r\n\r\n")
    has_state.set()
    async with turn:
        await transact()
        [verdict] = database.execute("pragma integrity_check").fetchone()
        [commits] = database.execute("pragma user_version").fetchone()
        sums = {str(row): zlib.crc32(body) for row, body in database.execute("select id, body from rows")}
        agrees = {"commits": commits, "sums": sums} == state
    writer.write(f"HTTP/1.0 200 OK\r\n\r\nintegrity {verdict}, agrees {agrees}, commits {commits}".encode())
    writer.close()


async def main():
    global database
    database = sqlite3.connect("/workspace/ledger.db", isolation_level=None)
    # With so small a cache, an open transaction has changed the file.
    database.execute("pragma cache_size = 4")
    database.execute("pragma auto_vacuum = full")
    database.execute("create table if not exists rows (id integer primary key, sum, body)")
    database.execute("create index if not exists by_sum on rows (sum)")
    await asyncio.start_server(check, "0.0.0.0", 8080)
    await has_state.wait()
    while True:
        async with turn:
            await transact()


if __name__ == "__main__":
    asyncio.run(main())
