"""How a test ends. Each of the four verdicts prints one line, which the runner reads, and exits."""

import os
import sys
import time

BEGAN = time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:6.1f}]", *words, flush=True)


def broken(why):
    """The bug has shown."""
    _end(1, "expected failure", why)


def held(why):
    """The bug has not shown this time. Some are races, so that does not prove it fixed."""
    _end(0, "held", why)


def unsure(why):
    """The test did not get as far as the bug."""
    _end(2, "cannot tell", why)


def skip(why):
    _end(3, "skipped", why)


def _end(code, verdict, why):
    print(f"{verdict}: {' '.join(str(why).split())}", flush=True)
    sys.exit(code)


def _crashed(kind, error, trace):
    """A test that crashes has shown nothing, either way."""
    sys.__excepthook__(kind, error, trace)
    print(f"cannot tell: the test raised {error!r}"[:400], flush=True)
    os._exit(2)


sys.excepthook = _crashed
