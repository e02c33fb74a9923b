"""Times the build and the deploy of a changed line in the template's agent, and counts the bytes that it adds."""

import contextlib
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

EDITS = 3
MAIN = {"python": ("main.py", 'print("{}")\n'), "typescript": ("main.ts", 'console.log("{}");\n')}


def family(pid: int) -> list[int]:
    children = [int(it) for task in Path(f"/proc/{pid}/task").glob("*/children") for it in task.read_text().split()]
    return [pid, *(it for child in children for it in family(child))]


def footprint_mb(folder: Path, pids: list[int]) -> tuple[float, float]:
    """On disk, with the nameless files that the processes hold; and in the private memory of all but the first."""
    paths = [*folder.rglob("*"), *(it for pid in pids for it in Path(f"/proc/{pid}/fd").iterdir())]
    sizes = {}
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and (status := path.stat()):
                sizes[status.st_dev, status.st_ino] = status.st_blocks * 512
    rollups = [Path(f"/proc/{pid}/smaps_rollup").read_text() for pid in pids[1:]]
    return sum(sizes.values()) / 1e6, sum(int(it.split("Pss_Anon:")[1].split()[0]) for it in rollups) * 1.024e-3


def measure(binary: Path, language: str, folder: Path) -> list[list[float]]:
    """For each edit: seconds to build and to deploy, and megabytes on an executor's disk, in its children and in the store."""

    def timed(*arguments: str) -> float:
        began = time.monotonic()
        subprocess.run([binary, *arguments], cwd=folder, check=True, stdout=subprocess.DEVNULL)
        return time.monotonic() - began

    def sizes() -> list[float]:
        # Executors fetch the module itself after its machine code, in the background.
        time.sleep(5)
        nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
        pid = next(it["pid"] for it in nodes if it["name"] == "executor-0")
        return [*footprint_mb(cluster / "executor-0", family(pid)), footprint_mb(cluster / "embedded", [])[0]]

    cluster = folder / ".driftwood"
    folder.mkdir(exist_ok=True)
    if not (folder / "agent").exists():
        timed("new", "agent", "--lang", language)
    (folder / "agent/driftwood.toml").write_text("name = 'agent'\nmodule = 'agent.wasm'\nenv = { OPENAI_API_KEY = 'none' }\n")
    timed("build", "agent")
    timed("up", "--detach")
    try:
        timed("deploy", "agent")
        timed("start", "agent", "--name", "first")
        rows, before = [], sizes()
        for number in range(EDITS):
            name, line = MAIN[language]
            main, word = folder / "agent" / name, os.urandom(8).hex()
            source = main.read_text()
            place = source.index("\n\n", source.rindex("\nimport ")) + 1
            main.write_text(source[:place] + line.format(word) + source[place:])
            seconds = [timed("build", "agent"), timed("deploy", "agent")]
            main.write_text(source)
            # This keeps the revision loaded, and shows that it is the edited one.
            timed("start", "agent", "--name", f"p{number}")
            after = sizes()
            logs = subprocess.check_output([binary, "logs", f"p{number}"], cwd=folder, text=True)
            assert word in logs, logs
            rows.append([*seconds, *(new - old for new, old in zip(after, before, strict=True))])
            before = after
        return rows
    finally:
        timed("down")
        shutil.rmtree(cluster)


def compare(binaries: list[Path], languages: list[str], work: Path) -> None:
    print("| A changed line | Build, s | Deploy, s | An executor's disk, MB | Its zygotes and workers | The store |")
    print("|---" * 6 + "|")
    for language in languages:
        for number, binary in enumerate(binaries):
            columns = zip(*measure(binary, language, work / f"deploys-{language}-{number}"), strict=True)
            cells = [", ".join(f"{it:.1f}" for it in column) for column in columns]
            print(f"| {language}, binary {number + 1} |", " | ".join(cells), "|", flush=True)
