"""A kit is one folder with all that any machine needs, and the commands that its hosts run."""

import json
import os
import secrets
import shutil
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

NODE_ROLES = ["metadata", "journal", "store", "controller", "anchor", "executor"]
ROLES = [*NODE_ROLES, "lab", "watch"]
SCRIPTS = Path(__file__).resolve().parent


@dataclass
class Host:
    name: str
    rack: str
    roles: list
    executor_flags: list = field(default_factory=list)

    def interface(self):
        """Hosts that are named by loopback addresses can share a machine, to try things out."""
        return self.name if self.name.startswith("127.") else "0.0.0.0"


def read_hosts(path):
    rows = [line.split("#")[0].split() for line in path.read_text().splitlines()]
    hosts = [Host(name, rack, roles.split(","), flags) for name, rack, roles, *flags in filter(None, rows)]
    for host in hosts:
        if unknown := set(host.roles) - set(ROLES):
            raise SystemExit(f"error: {host.name} has the roles {unknown}\n  help: use {', '.join(ROLES)}")
        if "lab" in host.roles and "anchor" not in host.roles:
            raise SystemExit(f"error: {host.name} has a lab but no anchor\n  help: give it both")
    return hosts


def pack(path, hosts_file, workload, binaries):
    """Packing again replaces the code, the hosts and the workload. Keys stay, so machines can restart one by one."""
    repository, path = SCRIPTS.parent.parent, path.resolve()
    shutil.copytree(SCRIPTS, path / "fleet", dirs_exist_ok=True, ignore=shutil.ignore_patterns("__pycache__"))
    shutil.copytree(repository / ".deps/jars", path / ".deps/jars", dirs_exist_ok=True)
    for binary in ["driftwood", "driftwood-lab"]:
        shutil.copy(binaries / binary, path)
    shutil.copy(hosts_file, path / "hosts")
    shutil.copy(workload, path / "workload.json")
    build = ["go", "tool", "wasm-build", repository / "crates/lab/harness", "-o", path / "harness.wasm"]
    subprocess.run(build, cwd=repository / "sdk/go", check=True)

    for name in ["token", "secrets.key"]:
        if not (path / name).exists():
            (path / name).touch(mode=0o600)
            (path / name).write_text(secrets.token_hex(32))
    for host in read_hosts(hosts_file):
        roles = ",".join(role for role in host.roles if role in NODE_ROLES)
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

    def host(self, name):
        found = next((host for host in self.hosts if host.name == name), None)
        if found is None:
            raise SystemExit(f"error: {name} is not in {self.path / 'hosts'}")
        return found

    def having(self, role):
        return [host.name for host in self.hosts if role in host.roles]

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

    def api(self):
        return self.addresses("controller", 7000, "https://")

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

    def node_command(self, host, role, directory):
        at = host.interface()
        flags = {
            "metadata": ["--listen", f"{at}:2181", "--peers", self.addresses("metadata", 2181)],
            "journal": ["--listen", f"{at}:3181"],
            "store": ["--listen", f"{at}:9000"],
            "controller": ["--listen", f"{at}:7000", "--control-listen", f"{at}:7001"]
            + ["--secrets-key-file", self.path / "secrets.key"],
            # Users are on the anchor's own machine, and come without TLS. Its other ports keep theirs.
            "anchor": ["--listen", f"{at}:8000", "--link-listen", f"{at}:8001", "--insecure"],
            "executor": ["--listen", f"{at}:7400", *host.executor_flags],
        }[role]
        identity = ["--name", node_name(host.name, role), "--rack", host.rack, "--advertise", host.name]
        return [self.path / "driftwood", "node", role, *identity, "--dir", directory, *flags]

    def lab_command(self, host):
        """The labs share the workload's programs between them, and run until they are told to finish."""
        labs, workload = self.having("lab"), json.loads((self.path / "workload.json").read_text())
        index = labs.index(host.name)
        flags = {
            "--api": self.api(),
            "--app": f"lab{index}",
            "--programs": len(range(index, workload["programs"], len(labs))),
            "--seed": workload["seed"] + index,
            "--module": self.path / "harness.wasm",
            "--anchor": node_name(host.name, "anchor"),
            "--bind": host.interface(),
            "--advertise": host.name,
        }
        command = [self.path / "driftwood-lab", "run", self.path / "workload.json"]
        command += ["--json", "--no-faults", "--coarse-timer", "--keep-programs"]
        return command + [word for flag in flags.items() for word in flag]


def node_name(host, role):
    return f"{role}-{host.replace('.', '-')}"
