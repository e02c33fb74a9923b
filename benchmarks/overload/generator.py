"""Drives the process in `users/`, which plays the users and their model."""

import json
import subprocess
from pathlib import Path
from typing import Any

from namespaces import until

from .figures import Record, Try


class Generator:
    def __init__(self, binary: Path, cores: list[int]) -> None:
        command = ["taskset", "--cpu-list", ",".join(map(str, cores)), str(binary)]
        pipe = subprocess.PIPE
        self._process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        self.model: str = self._read()

    def add(self, name: str, urls: list[str], **settings: object) -> None:
        """`settings` are those in users/group.go."""
        self._send(Add={"Name": name, "URLs": urls, **settings})

    def offer(self, group: str, per_second: float) -> None:
        self._send(Offer={"Group": group, "PerSecond": per_second})

    def greet(self, group: str) -> None:
        self._send(Offer={"Group": group, "Greet": True})

    def settle(self, seconds: float) -> None:
        until(lambda: self._send() == 0, seconds)

    def record(self) -> Record:
        report = self._send(Report=True)
        return Record([Try(**it) for it in report["tries"]], report["delays"], report["lag"])

    def _send(self, **command: object) -> Any:
        print(json.dumps(command), file=self._process.stdin, flush=True)
        return self._read()

    def _read(self) -> Any:
        assert self._process.stdout
        return json.loads(self._process.stdout.readline())
