# Python died of a reset that it catches natively

2027-01-09. Found by an independent review of the clients, made by a model.

A loop that reconnects on `ConnectionError` failed its program when a server reset the connection, or an anchor died. WASI's C library reports every failed stream as `EIO`, which is a bare `OSError`.

Files no longer use streams, and the console's cannot fail. So `sockets.wat` turns that error into `ECONNRESET` in the two functions through which every read and write of a stream passes. Doing it in `blocking.py`
would have missed `os.read` and extensions.

`connect` still succeeds at once, so a refused connection shows at the first read, and as `ConnectionResetError`. TypeScript does the same.

The test is a case of `a_real_connection_blocks_or_does_not_as_in_cpython`. A program needs a new build.
