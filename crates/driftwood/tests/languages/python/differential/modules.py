"""The rest of what the SDK writes by hand: pairs of sockets, `select`, the buffers of `ssl`, and `random`."""

import array
import asyncio
import errno
import inspect
import logging
import os
import random
import select
import signal
import socket
import sqlite3
import ssl
import sys
import tempfile
import threading
import time

from tools import in_thread, in_threads, outcome


def case_reads_and_writes_of_one_file_share_its_position():
    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(b"abcdefgh")
        file.seek(0)
        assert [file.write(b"1"), file.read(2), file.write(b"2"), file.read(2)] == [1, b"bc", 1, b"ef"]
        assert os.pread(file.fileno(), 9, 0) == b"1bc2efgh"


def case_a_file_that_is_open_for_appending_is_read_from_its_position():
    with tempfile.TemporaryDirectory() as directory, open(f"{directory}/log", "a+") as file:
        for line, whole in [("one\n", "one\n"), ("two\n", "one\ntwo\n")]:
            file.seek(0)
            os.write(file.fileno(), line.encode())
            assert os.lseek(file.fileno(), 0, os.SEEK_CUR) == len(whole)
            file.seek(0)
            assert file.read() == whole


def case_one_call_reads_or_writes_any_amount_of_a_file():
    for size in (65_536, 65_537, 131_072, 3_000_001):
        data = random.Random(size).randbytes(size)
        with tempfile.TemporaryFile(buffering=0) as file:
            number = file.fileno()
            assert [os.write(number, data), file.write(data), os.pwrite(number, data, 2 * size)] == [size] * 3
            assert file.tell() == 2 * size and os.pread(number, 3 * size, 1) == (3 * data)[1:]
            file.seek(0)
            assert [os.read(number, size), file.read(3 * size), file.read(size)] == [data, 2 * data, b""]


def case_a_read_at_an_offset_can_fail():
    with tempfile.TemporaryDirectory() as directory, open(f"{directory}/log", "w") as file:
        try:
            os.pread(file.fileno(), 9, 0)
        except OSError as error:
            assert error.errno == errno.EBADF
        else:
            raise AssertionError("it was opened only for writing")


def case_a_pair_carries_bytes_of_any_type():
    near, far = socket.socketpair()
    with near, far:
        sent = [outcome(near.send, data) for data in (b"", b"abc", array.array("H", range(9)), "text", [1], 5)]
        sizes = [outcome(far.recv, size) for size in (0, -1, 1)]
        words, small = array.array("H", [0, 0]), bytearray(2)
        into = [outcome(far.recv_into, *arguments) for arguments in [(words,), (small, 3), (small, -1), (b"ab",), (small, 1)]]
        return sent, sizes, into, words, small, far.recv(100)


def case_a_pair_that_is_empty_or_closed():
    near, far = socket.socketpair()
    empty = [outcome(near.recv, 0)]
    for timeout in (0, 0.001):
        near.settimeout(timeout)
        empty.append(outcome(near.recv, 1))
    far.send(b"last")
    far.close()
    after = near.recv(9), near.recv(9), outcome(near.send, b"x"), outcome(far.send, b"x"), outcome(far.recv, 1)
    return empty, after, near.close(), near.close()


def case_half_a_pair_is_shut_down_or_dropped():
    near, far = socket.socketpair()
    near.settimeout(60)
    near.shutdown(socket.SHUT_WR)
    half = far.recv(1), far.send(b"a"), near.recv(1), outcome(near.send, b"b"), outcome(near.shutdown, 7)
    del far
    return half, outcome(near.recv, 1)


def case_a_pair_as_a_file_and_as_a_stream():
    near, far = socket.socketpair()
    data = random.Random(1).randbytes(1 << 20)
    sender = in_thread(lambda: (far.sendall(data), far.close()))
    with near, near.makefile("rb") as file:
        is_whole = file.read() == data
    sender.join()

    async def main():
        ends = [await asyncio.open_connection(sock=end) for end in socket.socketpair()]
        ends[0][1].writelines([data, b"end"])
        ends[0][1].close()
        received = await ends[1][0].read()
        ends[1][1].close()
        return received == data + b"end"

    return is_whole, asyncio.run(main())


def case_select():
    near, far = socket.socketpair()
    with near, far:
        far.send(b"a")
        names = lambda groups: [[file is near for file in group] for group in groups]
        ready = names(select.select([near, far], iter([near]), [near], 0))
        quiet = select.select([far], [], [], 0.001), select.select([], [], [], 0)
        wrong = [outcome(select.select, *it) for it in [([far], [], [], -1), ([-1], [], [], 0), (["a"], [], [], 0)]]
    return ready, quiet, wrong, outcome(select.select, [near], [], [], 0)


def case_poll():
    near, far = socket.socketpair()
    with near, far:
        poll = select.poll()
        wrong = outcome(poll.modify, near, select.POLLIN), outcome(poll.unregister, near), outcome(poll.register, -1)
        poll.register(near, select.POLLIN)
        quiet = poll.poll(0), poll.poll(1), outcome(poll.poll, "1")
        in_thread(far.send, b"a").join()
        return wrong, quiet, poll.poll() == poll.poll(-1) == [(near.fileno(), select.POLLIN)]


def case_threads_that_share_a_socket_get_each_byte_once():
    near, far = socket.socketpair()
    with near, far:
        work = lambda number: near.recv(1) if number < 3 else far.sendall(b"abc") or b""
        return sorted(in_threads(4, work))


def case_memory_bio():
    bio = ssl.MemoryBIO()
    written = [outcome(bio.write, data) for data in (b"ab", bytearray(b"c"), array.array("H", [1, 2]), "text")]
    before = bio.pending, bio.read(0), bio.read(2), bio.eof
    bio.write_eof()
    return written, before, outcome(bio.write, b"late"), bio.eof, bio.read(-1), bio.eof, bio.read()


def case_seeded_numbers():
    def draws():
        deck = list(range(9))
        random.shuffle(deck)
        return random.random(), random.getrandbits(70), random.gauss(0, 1), random.randbytes(3), deck

    seeded = [(random.seed(seed), draws()) for seed in (0, -5, "text", b"bytes", 1.5, -1.0, -0.1, 1e300, 5e-324, -1e999)]
    seeded.append(random.Random(1_700_000_000.25).random())
    random.seed()
    state, first = random.getstate(), draws()
    random.setstate(state)
    return seeded, draws() == first, outcome(random.getrandbits, -1), random.getrandbits(0)


def case_random_functions_are_not_methods():
    class Dice:
        seed, draw, getstate = random.seed, random.random, random.getstate

    dice = Dice()
    return outcome(dice.seed, 3), dice.draw(), outcome(lambda: len(dice.getstate())), inspect.isroutine(random.random)


def case_sqlite_draws_blobs_of_any_size():
    database = sqlite3.connect(":memory:")
    blobs = [database.execute("select randomblob(?)", [size]).fetchone()[0] for size in (0, 1, 256, 257, 5000)]
    return list(map(len, blobs)), bytes(16) in blobs[-1], blobs[2] in blobs[3]


def case_sqlite_and_the_interpreter_know_which_thread_is_running():
    mine, shared = sqlite3.connect(":memory:"), sqlite3.connect(":memory:", check_same_thread=False)

    def use(_):
        uses = [outcome(lambda: it.execute("select 1").fetchone()) for it in (mine, shared, sqlite3.connect(":memory:"))]
        is_listed = sys._current_frames().get(threading.get_ident()) is sys._getframe()
        return uses, is_listed, outcome(lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL) and 0)

    return in_threads(1, use), use(0)


def case_clocks_count_from_the_start_of_the_program():
    age_ms = logging.makeLogRecord({}).relativeCreated
    return 0 <= age_ms <= time.monotonic() * 1e3, 0 <= time.process_time() <= time.monotonic(), min(os.times()) >= 0


class Finalized:
    def __init__(self, text):
        self.text = text

    def __del__(self, write=os.write):
        write(1, self.text)


def steps(text, write=os.write):
    try:
        yield
    finally:
        write(1, text)


def at_the_end():
    global left_open, finalized
    # These and the file write the same, since their order is not defined.
    text = "this is written only as the program ends\n"
    finalized = [Finalized(text.encode()), steps(text.encode())]
    next(finalized[1])
    sys.stdout.flush()
    left_open = open(sys.stdout.fileno(), "w", 4096, closefd=False)
    left_open.write(text)
    sys.excepthook = lambda kind, error, trace: print("the hook was given", repr(error))
    raise KeyError("the end")


def case_a_program_signals_itself():
    seen = []
    signal.signal(signal.SIGUSR1, lambda number, _: seen.append(signal.Signals(number).name))
    for number in (0, signal.SIGWINCH, signal.SIGUSR1):
        os.kill(os.getpid(), number)
        signal.raise_signal(number)

    async def in_a_loop():
        stopped = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stopped.set)
        os.kill(os.getpid(), signal.SIGTERM)
        await stopped.wait()
        stopped.clear()
        signal.raise_signal(signal.SIGTERM)
        return await stopped.wait()

    return asyncio.run(in_a_loop()), seen, outcome(os.kill, 2**31 - 1, 0)
