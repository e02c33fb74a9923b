"""Real connections, to a server that echoes a request once it has ended. Each case is tried alone, and beside another thread."""

import _thread
import asyncio
import errno
import os
import select
import socket
import threading
import time

from tools import in_thread, outcome


def alone_and_not(use):
    def connect():
        with socket.create_connection(("127.0.0.1", int(os.environ["PORT"]))) as connection:
            return outcome(use, connection)

    alone, timer = connect(), threading.Timer(3600, print)
    timer.start()
    return alone, connect(), timer.cancel()


def case_a_blocking_send_sends_everything():
    def use(connection):
        sent = connection.send(bytes(1 << 20))
        connection.shutdown(socket.SHUT_WR)
        return sent, len(connection.makefile("rb").read())

    return alone_and_not(use)


def case_a_reset_is_a_connection_error():
    def use(connection):
        connection.sendall(b"!")
        try:
            return connection.recv(1)
        except OSError as error:
            return type(error).__name__

    return alone_and_not(use)


def case_connect_says_whether_a_port_is_open():
    def check(address, timeout):
        with socket.socket() as connection:
            connection.settimeout(timeout)
            return errno.errorcode.get(connection.connect_ex(address))

    async def in_a_loop(address):
        _, writer = await asyncio.open_connection(*address)
        writer.close()

    def every_way(address):
        plainly = outcome(lambda: socket.create_connection(address).close())
        return check(address, None), check(address, 600), plainly, outcome(asyncio.run, in_a_loop(address))

    return [every_way(("127.0.0.1", int(os.environ[port]))) for port in ("PORT", "CLOSED_PORT")]


def case_a_connect_finishes_without_a_poll():
    def repeat(port, call):
        address = "127.0.0.1", int(os.environ[port])
        with socket.socket() as connection:
            connection.setblocking(False)
            connection.connect_ex(address)
            for _ in range(3000):
                try:
                    return call(connection, address)
                except OSError as error:
                    if error.errno not in (errno.EAGAIN, errno.EALREADY, errno.ENOTCONN):
                        return errno.errorcode[error.errno]
                time.sleep(0.01)
        return "it never did"

    calls = lambda it, to: it.connect(to), lambda it, _: it.send(b"a"), lambda it, _: it.settimeout(600) or it.sendall(b"a")
    named = repeat("PORT", lambda it, to: it.getpeername() == to)
    return named, [repeat(port, call) for port in ("PORT", "CLOSED_PORT") for call in calls]


def case_a_socket_that_was_refused_connects_again():
    def attempt(connection, port):
        """Linux may answer one call with ECONNABORTED before it tries anew."""
        waiting = errno.EINPROGRESS, errno.EALREADY, errno.ECONNABORTED
        while (code := connection.connect_ex(("127.0.0.1", int(os.environ[port])))) in waiting:
            select.select([], [connection], [])
        return errno.errorcode.get(code)

    def use(timeout):
        with socket.socket() as earlier, socket.socket() as connection:
            earlier.close()
            descriptor, option = connection.fileno(), (socket.SOL_SOCKET, socket.SO_KEEPALIVE)
            connection.settimeout(timeout)
            connection.setsockopt(*option, 1)
            codes = sorted({attempt(connection, "CLOSED_PORT") for _ in range(300)}), attempt(connection, "PORT")
            kept = connection.fileno() == descriptor, connection.gettimeout(), connection.getsockopt(*option)
            connection.setblocking(True)
            connection.sendall(b"again")
            connection.shutdown(socket.SHUT_WR)
            return codes, kept, connection.makefile("rb").read()

    return [outcome(use, timeout) for timeout in (None, 600, 0)]


def case_shutdown_takes_the_numbers_of_linux():
    def use(connection, owner=socket.socket):
        connection.sendall(b"half")
        owner.shutdown(connection, 1)
        return connection.makefile("rb").read()

    return socket.SHUT_RD, socket.SHUT_WR, socket.SHUT_RDWR, alone_and_not(use), alone_and_not(lambda it: use(it, socket.SocketType))


def case_a_read_peeks_or_waits_for_all():
    def read(connection):
        buffer, everything = bytearray(3), socket.MSG_PEEK | socket.MSG_WAITALL
        seen = [connection.recv(1, socket.MSG_PEEK), connection.recv_into(buffer, 0, everything), buffer, connection.recv(2)]
        seen += len(connection.recv(300_000, socket.MSG_WAITALL)), connection.recv(9, everything)
        return seen, connection.makefile("rb").read(), connection.recv(1, socket.MSG_PEEK)

    def write(connection):
        for part in (b"ab", b"c" * 300_000, b"end"):
            connection.sendall(part)
            time.sleep(0.001)
        connection.shutdown(socket.SHUT_WR)

    near, far = socket.socketpair()
    threading.Thread(target=write, args=[far]).start()
    paired = near.recv(1, socket.MSG_PEEK), len(near.recv(300_002, socket.MSG_WAITALL)), near.recv(9, socket.MSG_WAITALL)
    return paired, alone_and_not(lambda connection: write(connection) or read(connection))


def case_peeked_bytes_are_ready_and_end_with_their_socket():
    def use(connection):
        early = outcome(connection.recv, 1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        connection.sendall(b"a")
        connection.shutdown(socket.SHUT_WR)
        return early, connection.recv(1, socket.MSG_PEEK), len(select.select([connection], [], [], 0)[0])

    return alone_and_not(use)


def case_a_read_that_is_not_to_wait():
    def use(connection):
        at_once = outcome(connection.recv, 1, socket.MSG_DONTWAIT)
        connection.settimeout(0.001)
        return at_once, outcome(connection.recv, 1), connection.gettimeout()

    return alone_and_not(use)


def case_shutting_down_ends_the_read_of_another_thread():
    def use(connection):
        read = []
        reader = in_thread(lambda: read.append(connection.recv(1)))
        connection.shutdown(socket.SHUT_RDWR)
        reader.join()
        return read

    return alone_and_not(use)


def case_a_poll_follows_what_is_registered():
    def use(connection):
        poll, seen = select.poll(), []

        def look(*timeout):
            seen.append([(bool(events & select.POLLIN), bool(events & select.POLLOUT)) for _, events in poll.poll(*timeout)])

        poll.register(connection, select.POLLIN)
        began = time.monotonic()
        look(0), look(20), look(0.5)
        has_waited = time.monotonic() - began >= 0.02
        poll.modify(connection, select.POLLOUT)
        look(0), look(0), look(), look(-1), look(2**31 - 1)
        poll.register(connection.fileno(), select.POLLIN)
        connection.sendall(b"a")
        connection.shutdown(socket.SHUT_WR)
        look(), look(0)
        with socket.create_connection(("127.0.0.1", int(os.environ["PORT"]))) as silent:
            poll.register(silent, select.POLLIN)
            poll.unregister(connection)
            look(0)
        return seen, has_waited, outcome(poll.unregister, connection), outcome(poll.register, connection, 1 << 20)

    return alone_and_not(use)


def case_a_loop_that_waits_for_a_socket_is_woken_by_a_thread():
    async def wait(connection):
        asyncio.get_running_loop().add_reader(connection, print)
        return await asyncio.to_thread(int), await asyncio.to_thread(time.sleep, 0.01), await asyncio.sleep(0.01)

    return alone_and_not(lambda connection: asyncio.run(wait(connection)))


def case_only_another_thread_can_end_a_poll():
    """That thread has yet to start, has just been woken, or sleeps."""

    def attempt(is_started, delay_s):
        def use(connection):
            poll, go = select.poll(), threading.Event()
            poll.register(connection, select.POLLIN)
            _thread.start_new_thread(lambda: (go.wait(), time.sleep(delay_s), connection.shutdown(socket.SHUT_WR)), ())
            if is_started:
                time.sleep(0.001)
            go.set()
            if delay_s:
                time.sleep(0.001)
            return len(poll.poll())

        return alone_and_not(use)

    return attempt(False, 0), attempt(True, 0), attempt(True, 0.1)
