# Python's `shutdown(1)` shut the wrong half

2027-01-09. Found by an independent review of the clients, made by a model.

**How it showed.** After `sock.shutdown(1)` the server's answer was empty, with no error.

**Cause.** `SHUT_RD`, `SHUT_WR` and `SHUT_RDWR` are 0, 1 and 2 on Linux, and 1, 2 and 3 in WASI.

**Fix.** The constants have Linux's values, and `socket.shutdown` translates them. The method of the bare `_socket.socket` [followed later](corners-of-nodes-and-pythons-libraries.md).

**Test.** `case_shutdown_takes_the_numbers_of_linux`, which is compared with CPython.

**Cost.** A program needs a new build.
