"""What is written to a real connection arrives as it was, in the clear and over TLS, however full the socket is."""

import asyncio
import hashlib
import os
import socket
import ssl
import tempfile

from tools import outcome

PLAIN, SECURE = ("127.0.0.1", int(os.environ["PORT"])), ("localhost", int(os.environ["TLS_PORT"]))
DATA = b"".join(hashlib.sha256(b"%d" % number).digest() * 128 for number in range(1024))


def echoed(send):
    async def run():
        reader, writer = await asyncio.open_connection(*PLAIN)
        await send(writer)
        writer.write_eof()
        echo = await reader.read()
        writer.close()
        return len(echo), echo == DATA

    return asyncio.run(run())


def written_file():
    file = tempfile.TemporaryFile()  # noqa: SIM115
    file.write(DATA)
    file.flush()
    return file


def case_a_file_is_sent_whole_by_a_transport():
    async def send(writer):
        with written_file() as file:
            await asyncio.get_running_loop().sendfile(writer.transport, file)

    return echoed(send)


def case_a_file_is_sent_whole_by_a_socket():
    with socket.create_connection(PLAIN) as connection, written_file() as file:
        count = connection.sendfile(file) + connection.sendmsg([b"a", b"", memoryview(b"bc")])
        connection.shutdown(socket.SHUT_WR)
        return count, connection.makefile("rb").read() == DATA + b"abc"


def case_lines_that_are_written_to_a_full_socket_are_all_sent():
    async def send(writer):
        for at in range(0, len(DATA), 8192):
            writer.writelines([DATA[at : at + 100], memoryview(DATA)[at + 100 : at + 8192]])

    return echoed(send)


def case_tls_over_a_socket():
    def exchange(is_connected_first):
        context = ssl.create_default_context()
        plain = socket.create_connection(SECURE) if is_connected_first else socket.socket()
        with context.wrap_socket(plain, server_hostname="localhost") as secured:
            if not is_connected_first:
                secured.connect(SECURE)
            secured.setblocking(False)
            early = outcome(secured.recv, 1)
            secured.settimeout(600)
            secured.sendall(b"question\n")
            return type(secured).__name__, plain.fileno(), early, secured.makefile("rb").readline()

    return exchange(True), exchange(False)


def case_tls_over_a_transport():
    async def exchange(number):
        reader, writer = await asyncio.open_connection(*SECURE, ssl=True)
        writer.write(b"question %d\n" % number)
        line = await reader.readline()
        writer.close()
        return line

    async def run():
        return await asyncio.gather(*map(exchange, range(3)))

    return asyncio.run(run())


def case_the_names_and_numbers_of_ssl():
    enums = ssl.AlertDescription, ssl.SSLErrorNumber, ssl.TLSVersion, ssl.VerifyFlags, ssl.VerifyMode
    context = ssl.create_default_context()
    context.verify_flags, context.minimum_version = ssl.VERIFY_CRL_CHECK_LEAF, ssl.TLSVersion.TLSv1_3
    settings = context.verify_flags.name, context.minimum_version.name, context.verify_mode.name, context.protocol.name
    numbers = [sorted((name, int(it)) for name, it in enum.__members__.items()) for enum in enums]
    return numbers, settings, ssl.Purpose.SERVER_AUTH.oid, ssl.DER_cert_to_PEM_cert(b"a"), len(ssl.RAND_bytes(3))
