"""What `soak.py` measures, and the bound of each thing."""

import socket
import ssl
import statistics
import struct
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

# As shipped, these two sets take about five hours to fill.
TOMBSTONES_KEPT, RECEIPTS_KEPT = 256, 64
SETTINGS = {"DRIFTWOOD_TOMBSTONES_KEPT": str(TOMBSTONES_KEPT), "DRIFTWOOD_RECEIPTS_KEPT": str(RECEIPTS_KEPT)}
# A figure has levelled off unless it rose by both this share and this much.
GROWTH_SHARE, GROWTH_MB, GROWTH_ZNODES = 0.05, 10, 20


@dataclass(frozen=True)
class Bound:
    most: float = float("inf")
    # It may rise throughout, so long as it stays under `most`.
    fills: bool = False


# A kind that is not here has to level off.
ZNODES = {
    # Those of the last 90 s stay too, and a collection comes every 20 s.
    "/named/tombstones": Bound(TOMBSTONES_KEPT + 1_500),
    "/named/packs": Bound(256 + 65_536, fills=True),
    "/deleted-ledgers": Bound(1_024, fills=True),
    "/driftwood/:receipts": Bound(4 * RECEIPTS_KEPT, fills=True),
    "/driftwood/:calls": Bound(4 * 1_024, fills=True),
    "/driftwood/:changes": Bound(4_096, fills=True),
    # An ended boot is remembered for a quarter of an hour, and a wiped node for good. Each has two znodes in the journal.
    "/driftwood/:boots": Bound(100, fills=True),
    "/driftwood/:deleted-logs": Bound(200, fills=True),
}
# In MB, for the default workload.
MEMORY = {"metadata": 300, "journal": 500, "store": 400, "controller": 300, "anchor": 50, "executor": 500}
CHILDRENS_MEMORY = {"executor": 1_500, "controller": 1_000}
DISK = {"metadata": 100, "journal": 600, "store": 3_000, "controller": 300, "anchor": 10, "executor": 3_000}
JAVA = {"metadata", "journal", "store"}


def bound_of_node(role: str, what: str, is_restarted: bool) -> Bound:
    """A restart begins the warming up again, and Java goes on touching more of its heap, so only `most` judges those."""
    if what == "disk":
        # A metadata node's fills until its fourth snapshot.
        return Bound(DISK[role], fills=is_restarted or role == "metadata")
    most = MEMORY[role] if what == "memory" else CHILDRENS_MEMORY.get(role, 100)
    return Bound(most, fills=is_restarted or (role in JAVA and what == "memory"))


def verdict(name: str, values: list[float], bound: Bound) -> tuple[list[float], str]:
    """The median of each quarter of the run, and what is wrong, if anything."""
    quarters = [statistics.median(values[len(values) * it // 4 : len(values) * (it + 1) // 4]) for it in range(4)]
    _, second, third, last = quarters
    allowed = max(second * GROWTH_SHARE, GROWTH_MB if name.endswith("MB") else GROWTH_ZNODES)
    if max(values) > bound.most:
        return quarters, "OVER ITS BOUND"
    # A leak puts half of its rise in the last quarter, and what has filled by then puts none there.
    grows = second < third and last - second > allowed and last - third > (last - second) / 4
    return quarters, "GROWS" if grows and not bound.fills else ""


class ZooKeeper:
    """As much of a client as it takes to count znodes."""

    CHILDREN, DESCENDANTS, CLOSE = 8, 104, -11

    def __init__(self, port: int, certs: Path) -> None:
        server = socket.create_connection(("127.0.0.1", port), timeout=2)
        if certs.exists():
            context = ssl.create_default_context(cafile=certs / "ca.pem")
            context.load_cert_chain(certs / "node.pem")
            server = context.wrap_socket(server, server_hostname="127.0.0.1")
        self.server, self.answers = server, server.makefile("rb")
        self.exchange(struct.pack(">iqiqi16s?", 0, 0, 4_000, 0, 16, b"", False))

    def exchange(self, request: bytes) -> bytes:
        self.server.sendall(struct.pack(">i", len(request)) + request)
        if len(size := self.answers.read(4)) < 4:
            raise OSError("it has hung up, as the leader does")
        return self.answers.read(int.from_bytes(size, "big"))

    def ask(self, question: int, path: str, rest: bytes = b"") -> bytes:
        answer = self.exchange(struct.pack(">iii", 1, question, len(path)) + path.encode() + rest)
        # A znode that has just gone has no children.
        return answer[16:] or bytes(4)

    def children(self, path: str) -> list[str]:
        answer, at, found = self.ask(self.CHILDREN, path, b"\0"), 4, []
        while at < len(answer):
            end = at + 4 + int.from_bytes(answer[at : at + 4], "big")
            found.append(f"{path.rstrip('/')}/{answer[at + 4 : end].decode()}")
            at = end
        return found

    def count_by_kind(self) -> Counter[str]:
        counts = Counter[str]()
        with self.server, self.answers:
            for top in self.children("/"):
                for kind in self.children(top) if top in ["/named", "/driftwood"] else [top]:
                    # A directory below another is of the same kind.
                    counts[":".join(kind.split(":")[:2])] += int.from_bytes(self.ask(self.DESCENDANTS, kind), "big")
            self.exchange(struct.pack(">ii", 1, self.CLOSE))
        return counts
