"""A project's requirements.txt is in UTF-16 with a BOM, as `pip freeze > requirements.txt` writes it in Windows PowerShell.

Promise: docs/python.md, "`build` reads `requirements.txt`"; docs/reference.md, that a command that fails says "what happened and what to do".
Expected: it builds, since pip reads this file. Or else a message that names the file and the encoding.
Got: a traceback of the SDK's, which ends in a UnicodeDecodeError and does not name the file.
Cause: `read` in sdk/python/requirements.py takes the file for UTF-8. About 30 s.
"""

from _kit import build_with_requirements

build_with_requirements("six==1.16.0\r\n".encode("utf-16"))
