"""Where a program is meant to differ from CPython on Linux, or there is nothing to compare with. These run only here."""

import array
import asyncio
import errno
import http.client
import os
import socket
import sqlite3
import ssl
import struct
import sys
from datetime import date

import anyio
import redis
from transports import DATA, PLAIN, SECURE, echoed


def error_of(function, *arguments):
    try:
        function(*arguments)
    except Exception as error:
        return error
    raise AssertionError(f"{function} has not failed")


def case_words_have_32_bits_as_documented():
    assert (sys.maxsize, sys.hash_info.width, struct.calcsize("l"), array.array("l").itemsize) == (2**31 - 1, 32, 4, 4)


def case_years_have_four_digits_as_in_cpython_3_14():
    assert date(5, 1, 1).strftime("%Y %F %C") == "0005 0005-01-01 00"


def case_a_buffer_may_be_filled_again_once_it_is_written():
    async def send(writer):
        buffer = bytearray(4096)
        for at in range(0, len(DATA), len(buffer)):
            buffer[:] = DATA[at : at + len(buffer)]
            writer.writelines([buffer]) if at % 3 else writer.write(memoryview(buffer).cast("I"))

    assert echoed(send) == (len(DATA), True)


def case_tls_under_a_plain_rule_raises():
    async def start_later():
        _, writer = await asyncio.open_connection(*PLAIN)
        await writer.start_tls(ssl.create_default_context(), server_hostname="localhost")

    for attempt in [
        lambda: ssl.create_default_context().wrap_socket(socket.socket(), server_hostname="localhost").connect(PLAIN),
        lambda: http.client.HTTPSConnection(*PLAIN).request("GET", "/"),
        lambda: asyncio.run(asyncio.open_connection(*PLAIN, ssl=True)),
        lambda: asyncio.run(start_later()),
        lambda: anyio.run(lambda: anyio.connect_tcp(*PLAIN, tls=True)),
        lambda: redis.Redis(*PLAIN, ssl=True, password="secret", retry=None).ping(),
    ]:
        assert "does not encrypt" in str(error := error_of(attempt)), repr(error)


def case_nothing_is_sent_after_a_handshake_that_was_put_off_or_has_failed():
    context, incoming, outgoing = ssl.create_default_context(), ssl.MemoryBIO(), ssl.MemoryBIO()
    plain = socket.create_connection(PLAIN)
    buffered = context.wrap_bio(incoming, outgoing, server_hostname="localhost")
    assert type(error_of(buffered.write, b"secret")) is ssl.SSLWantReadError
    plain.sendall(outgoing.read())
    incoming.write(plain.recv(4096))
    with context.wrap_socket(plain, server_hostname="localhost", do_handshake_on_connect=False) as secured:
        for send in (buffered.write, buffered.write, secured.sendall, secured.sendall):
            assert type(error_of(send, b"secret")) is ssl.SSLError
        secured.shutdown(socket.SHUT_WR)
        assert (outgoing.read(), secured.recv(100)) == (b"", b"")


def case_tls_cannot_begin_inside_the_anchors():
    tunnel = socket.create_connection(SECURE)
    tunnel.sendall(b"CONNECT far:443 HTTP/1.1\r\n\r\n")
    assert "in use already" in str(error_of(lambda: ssl.create_default_context().wrap_socket(tunnel, server_hostname="far")))


def case_the_certificate_has_only_the_name_that_the_anchor_has_checked():
    for name, names in [("localhost", (("DNS", "localhost"),)), ("other.invalid", ())]:
        with ssl.create_default_context().wrap_socket(socket.create_connection(SECURE), server_hostname=name) as secured:
            assert (secured.getpeercert(), secured.getpeercert(True)) == ({"subjectAltName": names}, None)


def case_an_abandoned_handshake_leaves_nothing_for_the_next_socket_with_its_descriptor():
    outgoing, abandoned = ssl.MemoryBIO(), socket.create_connection(SECURE)
    buffered = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="localhost")
    error_of(buffered.do_handshake)
    abandoned.sendall(outgoing.read())
    os.close(descriptor := abandoned.detach())
    with socket.create_connection(PLAIN) as plain:
        plain.sendall(b"echo")
        plain.shutdown(socket.SHUT_WR)
        assert (plain.fileno(), plain.makefile("rb").read()) == (descriptor, b"echo")


def case_a_full_tmp_has_no_space_until_some_is_freed():
    def fill(file):
        while True:
            file.write(bytes(1 << 16))

    for mode in ("wb", "ab"):
        with open("/tmp/spare", "wb") as spare:
            spare.write(bytes(1 << 20))
        database = sqlite3.connect("/tmp/database")
        with open("/tmp/full", mode, buffering=0) as file:
            errors = [error_of(fill, file), error_of(fill, file), error_of(os.write, file.fileno(), bytes(1 << 16))]
            assert [error.errno for error in errors] == [errno.ENOSPC] * 3, errors
            assert "is full" in str(error_of(database.execute, "create table big as select zeroblob(1000000)"))
            size = file.tell()
            os.remove("/tmp/spare")
            assert (file.write(b"more"), file.tell(), os.path.getsize("/tmp/full")) == (4, size + 4, size + 4)
        database.close()
        os.remove("/tmp/full")


def case_sqlites_newer_modifiers_beside_its_zones():
    """The machine's own SQLite may be too old to have these."""
    query = "select date('2023-02-31 12:00', 'localtime', 'floor'), time('2023-01-01 12:00:00.5', 'subsec', 'utc')"
    assert sqlite3.connect(":memory:").execute(query).fetchone() == ("2023-02-28", "17:00:00")
