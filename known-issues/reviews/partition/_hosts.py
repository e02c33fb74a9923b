"""A cluster as docs/operations/deploy.md describes it, with a network namespace for each node, and ways to cut them off.

    lib.isolate()
    with Hosts() as hosts, Users(hosts) as users:      # Users is in _users.py
        hosts.cut("e0", "m")                           # executor 0 loses the metadata nodes
        hosts.heal()

Nodes are m0-m2 (metadata), j0-j2 (journal), s0-s2 (store), c0-c1 (controllers), a0-a1 (anchors) and e0-e2
(executors). Node N is in rack N % 3. A letter stands for all nodes of its role, "r1" for a rack, and "*" for all.
The script itself, with its users and tool server, is outside the cluster and is never cut off.
Like the systemd unit, the rig starts a node again a second after it has exited. `exits` records that.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import lib
import psutil

ROLES = {
    "m": "metadata",
    "j": "journal",
    "s": "store",
    "c": "controller",
    "a": "anchor",
    "e": "executor",
}
OUTSIDE = "10.77.0.1"


def sh(*command, input=None):
    subprocess.run(command, input=input, text=True, check=True)


class Hosts(lib.Cluster):
    """With `replicated=False` the three stores are files, and there is no JVM. `flags` adds to a role's command."""

    def __init__(self, replicated=True, tls=False, name=lib.NAME, flags=None, **counts):
        if flags is None:
            flags = {}
        assert os.environ.get("BUGS_ISOLATED"), "call lib.isolate() first"
        super().__init__(name=name)
        counts = {**dict.fromkeys("mjs", 3 * replicated), "c": 2, "a": 2, "e": 3, **counts}
        self.names = [f"{role}{n}" for role, count in counts.items() for n in range(count)]
        self.address = {name: f"10.77.0.{10 + n}" for n, name in enumerate(self.names)}
        self.tls, self.extra = tls, flags
        self.rules = {name: [] for name in self.names}
        self.processes, self.wanted, self.exits, self.lock = {}, set(), [], threading.RLock()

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
            DRIFTWOOD_API=listed("c", "https://%s:7000" if tls else "http://%s:7000"),
            NO_PROXY="*",
            no_proxy="*",
        )
        if tls:
            self.env["DRIFTWOOD_CERTS"] = f"{self.dir}/pki"

    def pick(self, who):
        """The nodes that a name, a role's letter, a rack or "*" stands for. Several may be given, with spaces between."""
        words = who.split() if isinstance(who, str) else who
        return [
            name
            for name in self.names
            if {name, name[0], f"r{int(name[1:]) % 3}", "*"} & set(words)
        ]

    # Machines

    def __enter__(self):
        shutil.rmtree(self.dir, ignore_errors=True)
        for folder in "logs", "net", "run":
            os.makedirs(f"{self.dir}/{folder}")
        with open(f"{self.dir}/secrets.key", "wb") as key, open(f"{self.dir}/hosts", "w") as hosts:
            key.write(os.urandom(32))
            hosts.write(
                f"127.0.0.1 localhost {socket.gethostname()}\n"
                + "".join(f"{at} {name}\n" for name, at in self.address.items())
            )
        os.chmod(f"{self.dir}/secrets.key", 0o600)
        sh("mount", "--bind", f"{self.dir}/hosts", "/etc/hosts")
        sh(
            "ip",
            "-batch",
            "-",
            input=f"link add name switch type bridge\naddr add {OUTSIDE}/24 dev switch\nlink set dev switch up\n",
        )
        for name, at in self.address.items():
            open(self._net(name), "w").close()
            sh("unshare", f"--net={self._net(name)}", "true")
            sh(
                "ip",
                "link",
                "add",
                "name",
                f"to-{name}",
                "master",
                "switch",
                "up",
                "type",
                "veth",
                "peer",
                "name",
                "eth0",
                "netns",
                self._net(name),
            )
            sh(
                *self.on(name),
                "ip",
                "-batch",
                "-",
                input=f"addr add {at}/24 dev eth0\nlink set dev eth0 up\nlink set dev lo up\n",
            )
            if self.tls:
                self.dw("certs", f"{self.dir}/pki", "--role", ROLES[name[0]], name)
        self.wanted, self.over = set(self.names), threading.Event()
        self.supervisor = threading.Thread(target=self._supervise, daemon=True)
        self.supervisor.start()
        if not lib.until(
            lambda: self.is_green() and self.status()["executors_up"] == len(self.pick("e")), 120, 1
        ):
            problems = self.problems()
            self.__exit__()
            lib.unsure(f"the cluster did not come up: {problems}")
        return self

    def __exit__(self, *_):
        self.stop("*")
        self.over.set()
        for name in self.names:
            subprocess.run(["ip", "link", "del", f"to-{name}"])
            subprocess.run(["umount", self._net(name)])
        subprocess.run(["ip", "link", "del", "switch"])
        subprocess.run(["umount", "/etc/hosts"])
        shutil.rmtree(f"{self.dir}-logs", ignore_errors=True)
        shutil.move(f"{self.dir}/logs", f"{self.dir}-logs")
        shutil.rmtree(self.dir, ignore_errors=True)

    def _net(self, name):
        return f"{self.dir}/net/{name}"

    def on(self, name):
        return ["nsenter", f"--net={self._net(name)}"]

    def log(self, name):
        return open(f"{self.dir}/logs/{name}.log", errors="replace").read()

    def _command(self, name):
        flags = {
            "m": f"--listen 0.0.0.0:2181 --peers m0:2181,m1:2181,m2:2181 --disk-fingerprint {self.dir}/run/{name}",
            "j": "--listen 0.0.0.0:3181",
            "s": "--listen 0.0.0.0:9000",
            "c": f"--listen 0.0.0.0:7000 --control-listen 0.0.0.0:7001 --secrets-key-file {self.dir}/secrets.key",
            "a": "--listen 0.0.0.0:8000 --link-listen 0.0.0.0:8001 --metrics-listen 0.0.0.0:9100",
            "e": "--listen 0.0.0.0:7400 --metrics-listen 0.0.0.0:9100",
        }[name[0]]
        flags += (
            f" --name {name} --advertise {name} --rack r{int(name[1:]) % 3} --dir {self.dir}/{name}"
        )
        flags += (
            f" --certs {self.dir}/pki/{name}" * self.tls
            + f" {self.extra.get(name[0], '')} {self.extra.get(name, '')}"
        )
        return [
            *self.on(name),
            "setpriv",
            "--pdeathsig",
            "KILL",
            lib.BIN,
            "node",
            ROLES[name[0]],
            *flags.split(),
        ]

    def _supervise(self):
        due = {}
        while not self.over.wait(0.05):
            with self.lock:
                for name in sorted(self.wanted):
                    if name in self.processes and (code := self.processes[name].poll()) is not None:
                        lib.say(f"{name} exited with {code}")
                        self.exits.append((name, code))
                        del self.processes[name]
                        due[name] = time.time() + 1
                    if name not in self.processes and time.time() >= due.get(name, 0):
                        with open(f"{self.dir}/logs/{name}.log", "a") as log:
                            self.processes[name] = subprocess.Popen(
                                self._command(name), env=self.env, stdout=log, stderr=log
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
            try:
                node = psutil.Process(self.processes[name].pid)
                for process in [node, *node.children(recursive=True)]:
                    process.send_signal(how)
            except (KeyError, psutil.NoSuchProcess):
                pass

    def power_off(self, who):
        """The machines vanish without a word, and lose what was under /run."""
        for name in self.pick(who):
            sh("ip", "link", "set", "dev", f"to-{name}", "nomaster")
        self.stop(who)
        for name in self.pick(who):
            if os.path.exists(f"{self.dir}/run/{name}"):
                os.remove(f"{self.dir}/run/{name}")

    def power_on(self, who):
        for name in self.pick(who):
            sh("ip", "link", "set", "dev", f"to-{name}", "master", "switch")
        self.start(who)

    # The network

    def cut(self, these, those="*", one_way=False, only="", loss=100, reject=False):
        """Drops packets between two sets of nodes, or just those from `these` to `those`. A set is not cut from itself,
        unless both are the same. `only` is "tcp", "udp" or any nft match. `loss` is a percentage. `reject` sends resets."""
        these, those = self.pick(these), self.pick(those)
        if these != those:
            those = [name for name in those if name not in these]
        match = f"meta l4proto {only}" if only in ("tcp", "udp") else only
        match += f" numgen random mod 100 < {loss}" * (loss < 100)
        verdicts = [
            "tcp flags & rst == rst accept",
            "meta l4proto tcp reject with tcp reset",
        ] * reject + ["drop"]
        for senders, receivers in [(these, those)] + [(those, these)] * (
            not one_way and these != those
        ):
            for receiver in receivers:
                if sources := ", ".join(self.address[name] for name in senders if name != receiver):
                    self.rules[receiver] += [
                        f"ip saddr {{ {sources} }} {match} {verdict}" for verdict in verdicts
                    ]
        self._apply({*these, *those})

    def heal(self):
        affected = [name for name, rules in self.rules.items() if rules]
        self.rules = {name: [] for name in self.names}
        self._apply(affected)

    def _apply(self, names):
        table = "flush ruleset\ntable ip cuts {\nchain input {\ntype filter hook input priority 0;\n%s\n}\n}\n"
        runs = [
            (
                subprocess.Popen(
                    [*self.on(name), "nft", "-f", "-"], stdin=subprocess.PIPE, text=True
                ),
                name,
            )
            for name in names
        ]
        for run, name in runs:
            run.stdin.write(table % "\n".join(self.rules[name]))
            run.stdin.close()
        assert not any([run.wait() for run, _ in runs])

    # Questions

    def status(self):
        answer = self.dw("status", "--json", check=False, timeout=20)
        try:
            return json.JSONDecoder().raw_decode(answer)[0]
        except ValueError:
            return {"leader": None, "problems": [answer]}

    def problems(self):
        return self.status()["problems"]

    def is_green(self):
        return not self.problems()

    def leader(self):
        return lib.until(lambda: self.status().get("leader"), 30)

    def metadata_mode(self, name):
        """ "follower", "waiting", "down", or "other" for a leader, which serves nobody, and for a node in an election."""
        try:
            with socket.create_connection((name, 2181), 1) as connection:
                connection.sendall(b"srvr")
                report = connection.makefile().read()
        except OSError:
            return "down"
        return report.split("Mode: ")[1].split()[0] if "Mode: " in report else "other"

    def metadata_leader(self):
        return next(name for name in self.pick("m") if self.metadata_mode(name) == "other")
