"""A cluster as docs/operations/deploy.md describes it, with a network namespace for each node.

    prepare_network()
    with Hosts() as hosts, Users(hosts) as users:
        hosts.cut("e0", "m")  # executor 0 loses the metadata nodes
        hosts.heal()

Nodes are m0-m2 (metadata), j0-j2 (journal), s0-s2 (store), c0-c1 (controllers), a0-a1 (anchors)
and e0-e2 (executors). Node N is in rack N % 3. A letter stands for all nodes of its role, "r1" for
a rack, and "*" for all. The test itself, with its users and its tool server, is outside the cluster
and is never cut off. Like the systemd unit, `Hosts` starts a node again a second after it has
exited, and notes that in `exits`.
"""

import os
import signal
import socket
import subprocess
import threading
import time

from .cluster import Cluster, signal_tree
from .guests import guest
from .machine import is_isolated, isolate, need_root, need_tools
from .paths import BIN
from .verdict import broken, say, unsure
from .waiting import background, each, until

ROLES = {it[0]: it for it in ["metadata", "journal", "store", "controller", "anchor", "executor"]}
FLAGS = {
    "m": "--listen 0.0.0.0:2181 --peers m0:2181,m1:2181,m2:2181 --disk-fingerprint {dir}/run/{name}",
    "j": "--listen 0.0.0.0:3181",
    "s": "--listen 0.0.0.0:9000",
    "c": "--listen 0.0.0.0:7000 --control-listen 0.0.0.0:7001 --secrets-key-file {dir}/secrets.key",
    "a": "--listen 0.0.0.0:8000 --link-listen 0.0.0.0:8001 --metrics-listen 0.0.0.0:9100",
    "e": "--listen 0.0.0.0:7400 --metrics-listen 0.0.0.0:9100",
}
# The test's own address.
OUTSIDE = "10.77.0.1"
FILTER = """flush ruleset
table ip cuts {
    chain input {
        type filter hook input priority 0;
        %s
    }
}
"""


def prepare_network():
    """Call this first."""
    need_root("for namespaces")
    need_tools("nft", "nsenter")
    guest("chain")
    isolate()


def rack_of(name):
    return f"r{int(name[1:]) % 3}"


def ip(*commands, on=()):
    subprocess.run([*on, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Hosts(Cluster):
    """With `replicated=False` the stores are files. `e=4` asks for four executors, and so on."""

    def __init__(self, replicated=True, **counts):
        assert is_isolated(), "call prepare_network() first"
        super().__init__()
        counts = {**dict.fromkeys("mjs", 3 * replicated), "c": 2, "a": 2, "e": 3, **counts}
        self.names = [f"{role}{n}" for role, count in counts.items() for n in range(count)]
        self.address = {name: f"10.77.0.{10 + n}" for n, name in enumerate(self.names)}
        self.rules = {name: [] for name in self.names}
        self.processes = {}
        self.wanted = set()
        self.exits = []
        self.lock = threading.RLock()

        def listed(role, form):
            return ",".join(form % name for name in self.pick(role))

        stores = {"METADATA": "zk://", "JOURNAL": "bk://", "STORE": "bk://"}
        for store, scheme in stores.items():
            self.env[f"DRIFTWOOD_{store}"] = (
                scheme + listed("m", "%s:2181") if replicated else f"file://{self.dir}/{store}"
            )
        self.env.update(
            DRIFTWOOD_CONTROLLERS=listed("c", "%s:7001"),
            DRIFTWOOD_TOKEN=os.urandom(16).hex(),
            DRIFTWOOD_INSECURE="1",
            DRIFTWOOD_API=listed("c", "http://%s:7000"),
            NO_PROXY="*",
            no_proxy="*",
        )

    def pick(self, who):
        """The nodes that these words stand for: names, roles' letters, racks or `*`."""
        words = who.split() if isinstance(who, str) else who
        return [name for name in self.names if {name, name[0], rack_of(name), "*"} & set(words)]

    # Machines

    def __enter__(self):
        for folder in "logs", "net", "run":
            os.makedirs(f"{self.dir}/{folder}")
        with open(f"{self.dir}/secrets.key", "wb") as key:
            key.write(os.urandom(32))
        os.chmod(f"{self.dir}/secrets.key", 0o600)
        self._make_network()
        self.wanted = set(self.names)
        self.over = threading.Event()
        background(self._supervise)
        executors = len(self.pick("e"))
        if not until(
            lambda: self.is_green() and self.status().get("executors_up") == executors, 120, 1
        ):
            unsure(f"the cluster did not come up: {self.problems()}")
        return self

    def __exit__(self, *_):
        self.stop("*")
        self.over.set()

    def _make_network(self):
        with open(f"{self.dir}/hosts", "w") as hosts:
            hosts.write(f"127.0.0.1 localhost {socket.gethostname()}\n")
            hosts.writelines(f"{at} {name}\n" for name, at in self.address.items())
        subprocess.run(["mount", "--bind", f"{self.dir}/hosts", "/etc/hosts"], check=True)
        ip("link add name switch type bridge", "link set dev switch up")
        ip(f"addr add {OUTSIDE}/24 dev switch")
        for name, at in self.address.items():
            net = self._net(name)
            open(net, "w").close()
            subprocess.run(["unshare", f"--net={net}", "true"], check=True)
            ip(f"link add name to-{name} master switch up type veth peer name eth0 netns {net}")
            ip("link set dev eth0 up", "link set dev lo up", on=self.on(name))
            ip(f"addr add {at}/24 dev eth0", on=self.on(name))

    def _net(self, name):
        return f"{self.dir}/net/{name}"

    def on(self, name):
        return ["nsenter", f"--net={self._net(name)}"]

    def _command(self, name):
        flags = FLAGS[name[0]].format(dir=self.dir, name=name).split()
        flags += ["--name", name, "--advertise", name, "--rack", rack_of(name)]
        return [*self.on(name), BIN, "node", ROLES[name[0]], "--dir", f"{self.dir}/{name}", *flags]

    def _supervise(self):
        due = {}
        while not self.over.wait(0.05):
            with self.lock:
                for name in sorted(self.wanted):
                    if name in self.processes and (code := self.processes[name].poll()) is not None:
                        say(f"{name} exited with {code}")
                        self.exits.append((name, code))
                        del self.processes[name]
                        due[name] = time.time() + 1
                    if name not in self.processes and time.time() >= due.get(name, 0):
                        self.processes[name] = self._spawn(name)

    def _spawn(self, name):
        """Linux shares the cores out among sessions, and a machine would have a share of its own."""
        with open(f"{self.dir}/logs/{name}.log", "a") as log:
            return subprocess.Popen(
                self._command(name), env=self.env, stdout=log, stderr=log, start_new_session=True
            )

    def start(self, who):
        with self.lock:
            self.wanted |= set(self.pick(who))

    def stop(self, who):
        """Kills the nodes. They stay down until `start`. Their machines still answer, with resets."""
        with self.lock:
            self.wanted -= set(self.pick(who))
            self.kill(who)
            for name in self.pick(who):
                if name in self.processes:
                    self.processes.pop(name).wait()

    def kill(self, who, how=signal.SIGKILL):
        for name in self.pick(who):
            if process := self.processes.get(name):
                signal_tree(process.pid, how)

    def power_off(self, who):
        """The machines vanish without a word, and lose what was under /run."""
        for name in self.pick(who):
            ip(f"link set dev to-{name} nomaster")
        self.stop(who)
        for name in self.pick(who):
            if os.path.exists(f"{self.dir}/run/{name}"):
                os.remove(f"{self.dir}/run/{name}")

    def power_on(self, who):
        for name in self.pick(who):
            ip(f"link set dev to-{name} master switch")
        self.start(who)

    # The network

    def cut(self, these, those="*", only="", reject=False):
        """Drops packets between two sets of nodes. A set is not cut from itself, unless both are
        the same. `only` is a match of nft's, and `reject` sends resets."""
        these, those = self.pick(these), self.pick(those)
        if these != those:
            those = [name for name in those if name not in these]
        resets = ["tcp flags & rst == rst accept", "meta l4proto tcp reject with tcp reset"]
        verdicts = [*resets, "drop"] if reject else ["drop"]
        for senders, receivers in (these, those), (those, these):
            for receiver in receivers:
                if sources := ", ".join(self.address[name] for name in senders if name != receiver):
                    match = f"ip saddr {{ {sources} }} {only}"
                    self.rules[receiver] += [f"{match} {verdict}" for verdict in verdicts]
        self._apply({*these, *those})

    def heal(self):
        affected = [name for name, rules in self.rules.items() if rules]
        self.rules = {name: [] for name in self.names}
        self._apply(affected)

    def _apply(self, names):
        def apply(name):
            rules = FILTER % "\n".join(self.rules[name])
            subprocess.run([*self.on(name), "nft", "-f", "-"], input=rules, text=True, check=True)

        each(apply, names, at_once=len(self.names))

    # Questions

    def expect_green(self):
        if not until(self.is_green, 120, 1):
            broken(f"the cluster did not recover: {self.problems()}")

    def leader(self):
        return until(lambda: self.status().get("leader"), 30) or unsure("no controller leads")

    def metadata_mode(self, name):
        """ZooKeeper's mode, "down", or "other" for a leader and for a node in an election."""
        try:
            with socket.create_connection((name, 2181), 1) as connection:
                connection.sendall(b"srvr")
                report = connection.makefile().read()
        except OSError:
            return "down"
        return report.split("Mode: ")[1].split()[0] if "Mode: " in report else "other"

    def metadata_leader(self):
        def leaders():
            return [name for name in self.pick("m") if self.metadata_mode(name) == "other"]

        return until(leaders, 60)[0]
