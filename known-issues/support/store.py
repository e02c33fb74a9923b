"""A look inside the replicated checkpoint store, and store nodes with flags of a test's choosing."""

import contextlib
import re
import subprocess

from kazoo.client import KazooClient
from kazoo.exceptions import NoNodeError

from .paths import BIN

STORES = ["store-0", "store-1", "store-2"]


def store_files(cluster, node):
    """The directory of a store node's copies."""
    return f"{cluster.dir}/{node}/ledgers/current/files"


def metadata_addresses(cluster):
    return ",".join(cluster.address(node["name"]) for node in cluster.nodes("metadata"))


def store_index(cluster):
    """For each object's key, the name of its file and the addresses of its copies."""
    zookeeper = KazooClient(metadata_addresses(cluster))
    zookeeper.logger.disabled = True
    zookeeper.start(30)
    found = {}
    for bucket in (f"/named/ids/{number}" for number in range(256)):
        for ledger in zookeeper.get_children(bucket):
            with contextlib.suppress(NoNodeError):
                data = zookeeper.get(f"{bucket}/{ledger}")[0] if ledger[0] == "L" else b""
                if label := re.search(rb"label\x12(.)(.*)", data, re.S):
                    length, rest = label[1][0], label[2]
                    copies = [it.decode() for it in re.findall(rb"127\.0\.0\.1:\d{4,5}", data)]
                    found[rest[:length].decode()] = ledger[1:], copies
    zookeeper.stop()
    return found


class ExtraStore:
    """A store node beside those that `up` starts, or in place of one. Use it in a `with`."""

    def __init__(self, cluster, name, rack, port, *flags):
        self.cluster, self.name, self.address = cluster, name, f"127.0.0.1:{port}"
        self.command = [BIN, "node", "store", "--name", name, "--rack", rack, *flags]
        self.command += ["--dir", f"{cluster.dir}/{name}", "--listen", self.address]
        self.command += ["--metadata", f"zk://{metadata_addresses(cluster)}"]

    def start(self):
        with open(f"{self.cluster.dir}/logs/{self.name}.log", "a") as log:
            self.process = subprocess.Popen(
                self.command, env=self.cluster.env, stdout=log, stderr=log
            )
        return self

    def kill(self, *_):
        self.process.kill()
        self.process.wait()

    __enter__, __exit__ = start, kill
