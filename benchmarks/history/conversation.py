"""One long conversation amid faults, and the comparison of its history with what its peers wrote down."""

import json
import random
import statistics
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from websockets.sync.client import connect

from .cluster import PATIENCE_S, Cluster, require, until
from .provider import SECRET, WORDS, Call, Provider

NAME = "agent"
FAULTS = {"kill": 10, "move": 5, "upgrade": 4, "sleep": 4, "long sleep": 3, "cp": 5}
READINGS_AT_ONCE = 2


@dataclass
class Turn:
    question: str
    # The WebSocket's messages, as they came.
    output: list[str]
    calls: list[Call]
    # /workspace just before it.
    files: dict[str, str]
    fault: str | None
    revision: int
    number: int = 0

    def messages(self) -> list[dict[str, str]]:
        answer = "".join(it["text"] for it in map(json.loads, self.output) if it["kind"] == "text")
        return [{"role": "user", "content": self.question}, {"role": "assistant", "content": answer}]


class User:
    def __init__(self, cluster: Cluster, name: str, past: list[Turn]) -> None:
        """Checks that the program remembers exactly the `past`."""
        url = cluster.program(name)["urls"]["anchor-0"]
        self.socket = connect(url, ping_interval=None, max_size=None, open_timeout=PATIENCE_S, proxy=None)
        if past:
            remembered = json.loads(self.socket.recv(PATIENCE_S))["messages"]
            expected = [message for turn in past for message in turn.messages()]
            require(remembered == expected, f"{name} has {len(remembered)} messages, of {len(expected)}: {remembered[-2:]}")

    def read_answer(self) -> list[str]:
        output = [str(self.socket.recv(PATIENCE_S))]
        while json.loads(output[-1])["kind"] != "done":
            output.append(str(self.socket.recv(PATIENCE_S)))
        require(all(json.loads(it)["kind"] in ("text", "done") for it in output), output)
        return output


def talk(cluster: Cluster, provider: Provider, module: Path, count: int) -> list[Turn]:
    """A kill takes the owner in the middle of an answer, and every third takes the controller too."""
    kinds = list(Counter(FAULTS).elements())
    faults = dict(zip(random.sample(range(1, count), len(kinds)), kinds, strict=True))
    cluster.deploy(module, provider.url)
    cluster.cli("start", "app", "--name", NAME)
    turns: list[Turn] = []
    files: dict[str, str] = {}
    user, revision, kills = User(cluster, NAME, []), 1, 0
    for index in range(count):
        match fault := faults.get(index):
            case "kill":
                kills += 1
                others = ["controller-0"] if kills % 3 == 0 else []
                provider.meanwhile = lambda others=others: cluster.crash(cluster.program(NAME)["executor"], *others)  # type: ignore[misc]
            case "move":
                provider.meanwhile = lambda: cluster.cli("migrate", NAME)
            case "upgrade":
                revision += 1
                cluster.deploy(module, provider.url, revision)
                cluster.cli("upgrade", NAME)
            case "sleep":
                until("a sleep", lambda: cluster.program(NAME)["state"] == "sleeping")
            case "long sleep":
                user.socket.close()
                until("a long sleep", lambda: not cluster.program(NAME)["executor"])
                user = User(cluster, NAME, turns)
            case "cp":
                files = files | {"copied": f"before question {index}"}
                (source := cluster.folder / "copied").write_text(files["copied"])
                cluster.cli("cp", source, f"{NAME}:/workspace/copied")
        question, known = f"{index} {random.choice(WORDS)} {random.getrandbits(32):x}", len(provider.calls)
        user.socket.send(question)
        turns.append(Turn(question, user.read_answer(), provider.calls[known:], files, fault, revision))
        for call in turns[-1].calls:
            if call.url.endswith("/tool"):
                files = files | {"found": files.get("found", "") + call.response}
    user.socket.close()
    return turns


def check_listing(cluster: Cluster, turns: list[Turn]) -> float:
    """Gives each turn its number, and returns how long the listing took."""
    began = time.time()
    listed = cluster.json("trace", NAME)
    took_s = time.time() - began
    require([it["turn"] for it in listed] == list(range(1, len(listed) + 1)), "numbers are missing")
    require(not [it for it in listed if it.get("incomplete") or it.get("missing_before")], "a turn is not whole")
    calling = [it for it in listed if it["calls"]]
    require(len(calling) == len(turns), f"{len(calling)} turns have calls, of {len(turns)}")
    for turn, entry in zip(turns, calling, strict=True):
        shown = [(it["method"], it["url"], it["key"], it["status"]) for it in entry["calls"]]
        require(shown == [("POST", it.url, it.key, 200) for it in turn.calls], f"{entry} is listed for {turn}")
        require((entry["cause"], entry["revision"]) == ("message", turn.revision), f"{entry} is listed for {turn}")
        turn.number = entry["turn"]
    return took_s


def check_readings(cluster: Cluster, turns: list[Turn]) -> str:
    """Returns a few words on how long they took."""

    def read(turn: Turn) -> float:
        began = time.time()
        text = cluster.cli("trace", NAME, "--turn", turn.number, "--json")
        took_s, (shown,) = time.time() - began, json.loads(text)
        require(SECRET not in text, f"turn {turn.number} shows a secret")
        bodies: list[Any] = [(it["request"], it["response"]) for it in shown["calls"]]
        found = (shown["input"], shown["output"], bodies, shown.get("incomplete", False))
        expected = (turn.question, "".join(turn.output), [(it.request, it.response) for it in turn.calls], False)
        require(found == expected, f"turn {turn.number} ({turn.fault}) shows {found}, and was {expected}")
        return took_s

    last_s = read(turns[-1])
    with ThreadPoolExecutor(READINGS_AT_ONCE) as pool:
        times = list(pool.map(read, turns))
    return f"the last in {last_s:.1f} s, the median in {statistics.median(times):.1f}, the slowest in {max(times):.1f}"


def check_files(cluster: Cluster, name: str, expected: dict[str, str]) -> None:
    copy = cluster.folder / f"files-of-{name}"
    cluster.cli("cp", f"{name}:/workspace", copy)
    found = {it.name: it.read_bytes().decode() for it in copy.rglob("*") if it.is_file()}
    require(found == expected, f"{name} has the files {found}, and not {expected}")


def check_fork(cluster: Cluster, provider: Provider, turns: list[Turn], index: int) -> None:
    name, known = f"fork-{index}", len(provider.calls)
    cluster.cli("fork", NAME, "--name", name, "--before", turns[index].number)
    user = User(cluster, name, turns[:index])
    check_files(cluster, name, turns[index].files)
    user.socket.send("what if?")
    until("a held call", lambda: "/chat/completions" in cluster.cli("inspect", name))
    require(len(provider.calls) == known, f"{name} has sent {provider.calls[known:]} while it was held")
    cluster.cli("release", name)
    user.read_answer()
    keys = {call.key for turn in turns for call in turn.calls}
    require(provider.calls[known].key not in keys, f"{name} has used a key again")
    user.socket.close()
    cluster.cli("stop", name)
    cluster.cli("rm", name)


def check_rewind(cluster: Cluster, turns: list[Turn], index: int) -> None:
    left = cluster.json("rewind", NAME, "--before", turns[index].number)["fork"]
    User(cluster, NAME, turns[:index]).socket.close()
    check_files(cluster, NAME, turns[index].files)
    User(cluster, left, turns).socket.close()
    cluster.cli("stop", left)
    cluster.cli("rm", left)
