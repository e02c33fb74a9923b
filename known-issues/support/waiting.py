"""Waiting for a condition, and doing things side by side."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

# Long enough for anything that a healthy cluster does on a busy machine.
PATIENCE_S = 120


def until(condition, seconds, step=0.2):
    """The condition's first true value, or None after `seconds`."""
    deadline = time.time() + seconds
    while not (value := condition()) and time.time() < deadline:
        time.sleep(step)
    return value or None


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def each(work, items, at_once=8):
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, items))
