"""A kit is one folder with all that any machine needs, and the commands that its hosts run."""

import json
import os
import secrets
import shutil
import ssl
import subprocess
import urllib.request
from dataclasses import dataclass, field
from functools import cached_property
from http.client import HTTPException
from pathlib import Path

import ageing

NODE_ROLES = ["metadata", "journal", "store", "controller", "anchor", "executor", "nursery"]
ROLES = [*NODE_ROLES, "lab", "watch"]
REPEATABLE_ROLES = ["journal", "store", "anchor", "executor"]
LAB_RUNS_FOR_S = 86_400
NURSERY_PORT = 7490
CONTROLLER_METRICS_PORT = 9400
ANCHOR_METRICS_PORT = 9500
SCRIPTS = Path(__file__).resolve().parent


@dataclass
class Host:
    name: str
    rack: str
    roles: list
    flags: list = field(default_factory=list)
    # How many it runs of a role, if more than one.
    counts: dict[str, int] = field(default_factory=dict)
    # Its lab's, if that is not the first that was packed.
    workload: str = ""

    def nodes(self, role: str) -> list[str]:
        """The names of its nodes of that role."""
        name, count = f"{role}-{self.name.replace('.', '-')}", self.counts.get(role, int(role in self.roles))
        return [name] if count == 1 else [f"{name}-{index}" for index in range(count)]

    def interface(self):
        """Hosts that are named by loopback addresses can share a machine, to try things out."""
        return self.name if self.name.startswith("127.") else "0.0.0.0"


def read_host(name: str, rack: str, roles: str, *flags: str) -> Host:
    host = Host(name, rack, [], list(flags))
    for role in roles.split(","):
        role, _, count = role.partition("*")
        role, _, workload = role.partition(":")
        if (count and role not in REPEATABLE_ROLES) or (workload and role != "lab"):
            raise SystemExit(f"error: {name} has {roles}\n  help: `*N` is for {', '.join(REPEATABLE_ROLES)}, and `:` for lab")
        host.roles.append(role)
        host.counts |= {role: int(count)} if count else {}
        host.workload = workload or host.workload
    return host


def read_hosts(path):
    rows = [line.split("#")[0].split() for line in path.read_text().splitlines()]
    hosts = [read_host(*row) for row in filter(None, rows)]
    for host in hosts:
        if unknown := set(host.roles) - set(ROLES):
            raise SystemExit(f"error: {host.name} has the roles {unknown}\n  help: use {', '.join(ROLES)}")
        if "lab" in host.roles and "anchor" not in host.roles:
            raise SystemExit(f"error: {host.name} has a lab but no anchor\n  help: give it both")
    return hosts


def pack(path, hosts_file, workloads, binaries, settings):
    """Packing again replaces the code, the hosts and the workloads. Keys stay, so machines can restart one by one."""
    repository, path = SCRIPTS.parent.parent, path.resolve()
    shutil.copytree(SCRIPTS, path / "fleet", dirs_exist_ok=True, ignore=shutil.ignore_patterns("__pycache__"))
    shutil.copytree(repository / ".deps/jars", path / ".deps/jars", dirs_exist_ok=True)
    for binary in ["driftwood", "driftwood-lab"]:
        shutil.copy(binaries / binary, path)
    shutil.copy(hosts_file, path / "hosts")
    packed = {}
    for workload, _, language in (it.partition(":") for it in workloads):
        name, lang = Path(workload).stem, ["--lang", language] if language else []
        subprocess.run([binaries / "driftwood-lab", "build", workload, path / "guests" / name, *lang], check=True)
        shutil.copy(workload, path / "guests" / name / "workload.json")
        packed[name] = lang
    (path / "workloads.json").write_text(json.dumps(packed))
    (path / "settings.json").write_text(json.dumps(settings))
    if unknown := {host.workload for host in read_hosts(hosts_file)} - {"", *packed}:
        raise SystemExit(f"error: labs have the workloads {unknown}\n  help: pack those too")

    for name in ["token", "secrets.key"]:
        if not (path / name).exists():
            (path / name).touch(mode=0o600)
            (path / name).write_text(secrets.token_hex(32))
    for host in read_hosts(hosts_file):
        roles = ",".join({role.replace("nursery", "executor") for role in host.roles if role in NODE_ROLES})
        if roles:
            certs = [path / "driftwood", "certs", path / "pki", "--role", roles, host.name]
            subprocess.run(certs, check=True, capture_output=True)


class Kit:
    """The one that these scripts were copied into."""

    def __init__(self):
        self.path = SCRIPTS.parent
        if not (self.path / "hosts").exists():
            raise SystemExit("error: this is not in a kit\n  help: run `pack`, and then `python3 KIT/fleet`")
        self.hosts = read_hosts(self.path / "hosts")
        self.settings = json.loads((self.path / "settings.json").read_text())
        self.executors = self.nodes("executor")

    def host(self, name):
        found = next((host for host in self.hosts if host.name == name), None)
        if found is None:
            raise SystemExit(f"error: {name} is not in {self.path / 'hosts'}")
        return found

    def having(self, role):
        return [host.name for host in self.hosts if role in host.roles]

    def nodes(self, role: str) -> list[str]:
        return [name for host in self.hosts for name in host.nodes(role)]

    def addresses(self, role, port, scheme=""):
        return ",".join(f"{scheme}{name}:{port}" for name in self.having(role))

    def environment(self, host):
        metadata, certs = self.addresses("metadata", 2181), self.path / "pki" / host.name
        return {
            "DRIFTWOOD_METADATA": f"zk://{metadata}",
            "DRIFTWOOD_JOURNAL": f"bk://{metadata}",
            "DRIFTWOOD_STORE": f"bk://{metadata}",
            "DRIFTWOOD_CONTROLLERS": self.addresses("controller", 7001),
            "DRIFTWOOD_CERTS": str(certs if certs.exists() else self.path / "pki"),
            "DRIFTWOOD_TOKEN": (self.path / "token").read_text(),
        }

    def api(self, first=0):
        urls = self.addresses("controller", 7000, "https://").split(",")
        return ",".join(urls[first % len(urls) :] + urls[: first % len(urls)])

    def cli(self, *arguments, limit_s=None):
        """Runs `driftwood`, and returns how that went."""
        command = [self.path / "driftwood", "--api", self.api(), *arguments]
        environment = os.environ | self.environment(Host("", "", []))
        return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=limit_s)

    def ask(self, question, limit_s=5):
        """The answer as JSON, or None if there is none just now."""
        try:
            return json.loads(self.cli(question, "--json", limit_s=limit_s).stdout)
        except (subprocess.TimeoutExpired, ValueError):
            return None

    @cached_property
    def opener(self) -> urllib.request.OpenerDirector:
        context = ssl.create_default_context(cafile=self.path / "pki/ca.pem")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        opener.addheaders = [("Authorization", f"Bearer {(self.path / 'token').read_text()}")]
        return opener

    def get(self, url: str, limit_s: int = 30) -> str:
        """What a node answers, or nothing if it does not just now."""
        try:
            with self.opener.open(url, timeout=limit_s) as answer:
                return answer.read().decode()
        except (OSError, HTTPException):
            return ""

    def programs(self, usage: bool = True) -> list[dict]:
        """All of them, if there is an answer. `ps` would list every anchor's URL too."""
        answers = (self.get(f"{api}/v1/programs?urls=false&usage={str(usage).lower()}", 10) for api in self.api().split(","))
        return json.loads(next(filter(None, answers), "[]"))

    def node_command(self, host, role, index, directory):
        at = host.interface()
        flags = {
            "metadata": ["--listen", f"{at}:2181", "--peers", self.addresses("metadata", 2181)],
            "journal": ["--listen", f"{at}:{3181 + index}"],
            "store": ["--listen", f"{at}:{9000 + index}"],
            "controller": ["--listen", f"{at}:7000", "--control-listen", f"{at}:7001"]
            + ["--secrets-key-file", self.path / "secrets.key", "--metrics-listen", f"{at}:{CONTROLLER_METRICS_PORT}"],
            # Users are on the anchor's own machine, and come without TLS. Its other ports keep theirs.
            "anchor": ["--listen", f"{at}:{8000 + 2 * index}", "--link-listen", f"{at}:{8001 + 2 * index}", "--insecure"]
            + ["--metrics-listen", f"{at}:{ANCHOR_METRICS_PORT + index}"],
            "executor": ["--listen", f"{at}:{7400 + index}"],
            "nursery": ["--listen", f"{at}:{NURSERY_PORT}", *ageing.nursery_flags(self.settings["point_ms"])],
        }[role]
        flags += host.flags if role == ("executor" if "executor" in host.roles else host.roles[0]) else []
        kind, rack = ("executor", ageing.NURSERY_RACK) if role == "nursery" else (role, host.rack)
        identity = ["--name", host.nodes(role)[index], "--rack", rack, "--advertise", host.name]
        return [self.path / "driftwood", "node", kind, *identity, "--dir", directory, *flags]

    def share(self, host: Host) -> tuple[str, int]:
        """The workload of its lab, and how many programs that has. The labs of a workload share those between them."""
        first = next(iter(json.loads((self.path / "workloads.json").read_text())))
        name = host.workload or first
        sharing = [it.name for it in self.hosts if "lab" in it.roles and (it.workload or first) == name]
        programs = json.loads((self.path / "guests" / name / "workload.json").read_text())["programs"]
        return name, len(range(sharing.index(host.name), programs, len(sharing)))

    def old_apps(self) -> list[ageing.App]:
        """Those whose programs `age` gathers in some racks."""
        shares = enumerate(self.share(self.host(it)) for it in self.having("lab"))
        module = lambda name: next((self.path / "guests" / name).glob("*.wasm"))
        old = ((f"lab{index}", module(name), count) for index, (name, count) in shares if name == self.settings["old"])
        return [ageing.App(app, module, [f"{app}-{it}" for it in range(count)]) for app, module, count in old]

    def lab_command(self, host, logs):
        """It runs until it is told to finish."""
        packed = json.loads((self.path / "workloads.json").read_text())
        (name, programs), index = self.share(host), self.having("lab").index(host.name)
        folder = self.path / "guests" / name
        flags = {
            "--api": self.api(first=index),
            "--app": f"lab{index}",
            "--programs": programs,
            "--seed": json.loads((folder / "workload.json").read_text())["seed"] + index,
            "--history": ageing.KEEP,
            "--duration": LAB_RUNS_FOR_S,
            "--module": folder,
            "--corpus": folder,
            "--pace": logs / "pace",
            "--anchor": ",".join(host.nodes("anchor")),
            "--bind": host.interface(),
            "--advertise": host.name,
        }
        command = [self.path / "driftwood-lab", "run", folder / "workload.json", *packed[name]]
        command += ["--json", "--no-faults", "--coarse-timer", "--keep-programs", "--never-settle"]
        return command + [word for flag in flags.items() for word in flag]
