"""Builds one language's code from the pages for authors into a server, and tries each piece."""

import json
import os
import re
import shutil
import signal
import sys
import textwrap
from concurrent.futures import Future
from pathlib import Path
from threading import Thread
from urllib.request import urlopen

from rig import HERE, PATIENCE_SECONDS, SERVICE, Service, blocks, cli, program, received, until

LANGUAGE = sys.argv[1]
FENCE = "ts" if LANGUAGE == "typescript" else LANGUAGE


def fill(match: re.Match[str]) -> str:
    """A line `@PAGE` in a project's file stands for that page's code."""
    code = "\n".join(blocks(f"docs/agents/{match[2]}", FENCE))
    code = code.replace("package main", "package counter").replace("func main", "func Main")
    return textwrap.indent(re.sub(r"https://\w+\.example\.com", SERVICE, code), match[1])


def deploy() -> None:
    shutil.copytree(HERE / LANGUAGE, "agent")
    for file in Path("agent").rglob("*.in"):
        file.with_suffix("").write_text(re.sub(r"(?m)^([ \t]*)@(\S+\.md)$", fill, file.read_text()))
    Path("agent/researcher.toml").write_text("name = 'researcher'\nmodule = 'agent.wasm'")
    # One server plays every service, and a host has one rule. So the sandbox's, which is the strictest, serves all.
    approvals, sandbox, *_ = blocks("docs/agents/recipes.md", "toml")
    sections = [approvals.split("[[egress]]")[0], sandbox, *blocks("docs/agents/sub-agents.md", "toml")]
    manifest = "\n".join(["name = 'agent'\nmodule = 'agent.wasm'", *sections])
    Path("agent/driftwood.toml").write_text(manifest.replace("https://sandbox.example.com", SERVICE))
    cli("secret", "set", "SANDBOX_KEY", "key")
    cli("build", "agent")
    cli("deploy", "agent")
    cli("deploy", "agent/researcher.toml")


def start(name: str, *flags: str) -> str:
    return re.search(r"ws(://\S+)", cli("start", "agent", "--name", name, *flags)).expand(r"http\1")


def call(url: str, body: str | None = "") -> str:
    with urlopen(url, None if body is None else body.encode(), timeout=PATIENCE_SECONDS) as response:
        return response.read().decode().strip()


def begin(url: str, body: str) -> Future[str]:
    answer: Future[str] = Future()
    Thread(target=lambda: answer.set_result(call(url, body)), daemon=True).start()
    return answer


def kill_the_executor() -> None:
    name = program("mine")["executor"]
    nodes = json.loads(Path(os.environ["DRIFTWOOD_DIR"], "cluster.json").read_text())["nodes"]
    os.kill(next(it["pid"] for it in nodes if it["name"] == name), signal.SIGKILL)
    until("the failover", lambda: program("mine")["executor"] not in (name, None))


deploy()
counter = start("counter", "--env", "COUNTER=1")
assert [call(counter, None), call(counter, None)] == ["1", "2"]

# An exporter that has timed out sends its span again.
url = start("mine", "--env", "OTEL_EXPORTER_OTLP_TIMEOUT=600000")
assert call(f"{url}delegate") == "You asked: Why are there two tides a day?"
assert json.loads(call(f"{url}alarm"))["cron"] == "0 9 * * MON-FRI"

if LANGUAGE != "go":
    call(f"{url}span")
    until("the span", lambda: received("/v1/traces"))
    assert "may or may not" in call(f"{url}command", "hang up")
    command = begin(f"{url}command", "pytest")
    until("the command", lambda: len(received("/exec")) == 2)

approved = begin(f"{url}approve", "Refund order 7?")
until("the question", lambda: received("/"))
if LANGUAGE == "go":
    until("sleep", lambda: program("mine")["state"] == "sleeping")
kill_the_executor()

if LANGUAGE != "go":
    Service.may_finish_command.set()
    assert command.result(PATIENCE_SECONDS) == "3 passed"
    assert [it.headers["Authorization"] for it in received("/exec")] == ["Bearer key"] * 2
    [span] = received("/v1/traces")
    assert b"a-turn" in span.body
    until("sleep", lambda: program("mine")["state"] == "sleeping")

[question] = [json.loads(it.body) for it in received("/")]
assert question["question"] == "Refund order 7?"
call(question["callback"], "yes")
call(question["callback"], "no")
assert approved.result(PATIENCE_SECONDS) == "true"

refused = begin(f"{url}approve", "Refund order 8?")
until("the second question", lambda: len(received("/")) == 2)
call(json.loads(received("/")[1].body)["callback"], "no")
assert refused.result(PATIENCE_SECONDS) == "false"
