# The Python template closed any request that had a body

2027-01-09. Found by an independent review of what authors do, made by a model.

The manual's webhook got no answer and left no line in the logs. The template's server is that of `websockets`, which refuses a body before it calls any handler.

The template now has `bodies.py`, a connection that reads the request with `h11`, keeps a body of up to 16 MiB, and shows `websockets` only the head.
A server from aiohttp or uvicorn would need no such file. It was not tried: it would change how the template broadcasts and sleeps, and its memory, all of which is tested and measured.

The test is part of the template's own, in `languages/streams.rs`. An existing project can copy the file from a new one.
