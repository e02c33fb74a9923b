"""Prepares the build's heap for being shared. A program gets a copy of each page that it writes to.

Left alone, Python writes all over that heap: it collects garbage there, and counts references in
every object that it so much as reads.
"""

import array
import collections
import gc
import types

PAGE_BYTES = 4096
# The C library's smallest block, which is what an `object()` takes.
BLOCK_BYTES = 16

# Keeps the listed objects alive, so that their addresses stay valid.
_kept = []


def seal(listing):
    """Writes every object's address to the file `listing`, for immortal.py to act on."""
    gc.collect()
    objects = _every_object()
    with open(listing, "wb") as file:
        array.array("I", map(id, objects)).tofile(file)
    _kept.append(objects)
    # This empties the interpreter's own lists of free objects.
    gc.collect()
    gc.freeze()
    _fill_holes()


def _fill_holes():
    """The allocator uses its smallest holes first, which would scatter a program's objects over the shared pages."""
    fillers, in_a_row = [object()], 0
    while in_a_row * BLOCK_BYTES < 4 * PAGE_BYTES:
        fillers.append(object())
        in_a_row = in_a_row + 1 if 0 < id(fillers[-1]) - id(fillers[-2]) <= BLOCK_BYTES else 0
    _kept.append(fillers)


def _every_object():
    # A set of addresses would make the heap a third larger.
    listed = collections.defaultdict(lambda: bytearray(PAGE_BYTES // 8))

    def is_new(object):
        page, offset = divmod(id(object), PAGE_BYTES)
        marks = listed[page]
        was_listed, marks[offset // 8] = marks[offset // 8], True
        return not was_listed

    objects = list(filter(is_new, gc.get_objects()))
    for parent in objects:
        objects += filter(is_new, gc.get_referents(parent))
        # `gc.get_referents` leaves these out, because they cannot form cycles.
        if type(parent) is types.CodeType:
            objects += filter(is_new, [parent.co_consts])
        elif type(parent) is dict:
            objects += filter(is_new, parent)
    return objects
