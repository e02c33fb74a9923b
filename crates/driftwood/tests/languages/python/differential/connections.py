"""Real connections, to a server that echoes a request once it has ended. Each case is tried alone, and beside another thread."""

import os
import socket
import threading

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
