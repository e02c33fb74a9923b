"""Makes objects in a component's saved heap immortal, so that Python stops counting their references.

The interpreter offers no way to ask for that, so this edits the counts in the component itself.
"""

import array
import bisect

CORE_MODULE, DATA = 1, 11
HEADER_BYTES = 8
ACTIVE_AT_CONSTANT = b"\x00\x41"

# A count has 32 bits. CPython gives an immortal object 0x5000_0000, and ignores the rest.
TOP_BYTE, IMMORTAL = 3, 0x50


def immortalize(path, listing):
    wasm, addresses = bytearray(path.read_bytes()), array.array("I", listing.read_bytes())
    modules = [place for kind, place in _sections(wasm, range(len(wasm))) if kind == CORE_MODULE]
    data = [place for module in modules for kind, place in _sections(wasm, module) if kind == DATA]
    # The saved heap is by far the largest data section.
    segments = sorted(_segments(wasm, max(data, key=len)), key=lambda segment: segment[0])
    starts = [start for start, _ in segments]
    for address in addresses:
        start, place = segments[bisect.bisect(starts, address + TOP_BYTE) - 1]
        # Runs of zeros are left out. An object that is missed costs only memory.
        if 0 <= address + TOP_BYTE - start < len(place):
            at = place[address + TOP_BYTE - start]
            wasm[at] = wasm[at] or IMMORTAL
    path.write_bytes(wasm)


def _sections(wasm, place):
    at = place.start + HEADER_BYTES
    while at < place.stop:
        length, start = _number(wasm, at + 1)
        yield wasm[at], range(start, start + length)
        at = start + length


def _segments(wasm, place):
    """Each one's address in memory, and its place in the file."""
    count, at = _number(wasm, place.start)
    for _ in range(count):
        if not wasm.startswith(ACTIVE_AT_CONSTANT, at):
            raise ValueError("cannot find the saved heap in what this componentize-py has made")
        address, at = _number(wasm, at + len(ACTIVE_AT_CONSTANT))
        length, at = _number(wasm, at + 1)
        yield address, range(at, at + length)
        at += length


def _number(wasm, at):
    """Reads LEB128, and returns where it ends too."""
    value = shift = 0
    while wasm[at] & 0x80:
        value, shift, at = value | (wasm[at] & 0x7F) << shift, shift + 7, at + 1
    return value | wasm[at] << shift, at + 1
