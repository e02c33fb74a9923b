"""What the C library of converted extensions asks of Python. See compat.wat in crates/driftwood."""

from . import entropy, quad


def call(operation, operands):
    """Takes 32 bytes and returns 16."""
    if operation == "entropy":
        entropy.drawn_by_extension(int.from_bytes(operands, "little"))
        return bytes(16)
    a, b = (int.from_bytes(half, "little") for half in (operands[:16], operands[16:]))
    return (quad.OPERATIONS[operation](a, b) % (1 << 128)).to_bytes(16, "little")
