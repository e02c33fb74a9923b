"""Times everyday work in Python and TypeScript, natively and under Driftwood, and prints a table.

    cd benchmarks; python3 -m everyday ../target/release/driftwood --python python3.14

Times are the CPU time of the whole process for one round of a job, so a busy machine changes them
little. Every answer is compared with the native one, byte for byte. With several binaries, each gets
a column, and they take turns. README.md has the latest table.
"""

import argparse
import contextlib
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from . import deploys
from .inputs import write_inputs
from .subject import Subject

HERE = Path(__file__).parent
MANIFEST = "name = 'everyday'\nmodule = 'everyday.wasm'\nmemory = '2GiB'\n[workspace]\nsize = '2GiB'\n"


def native_command(language: str, project: Path, python: str) -> list[str | Path]:
    if language == "typescript":
        subprocess.run(["npm", "ci", "--silent"], cwd=project, check=True)
        return ["node", project / "main.js"]
    venv = project / ".venv"
    subprocess.run([python, "-m", "venv", venv], check=True)
    subprocess.run([venv / "bin/pip", "install", "-qr", project / "requirements.txt"], check=True)
    return [venv / "bin/python", project / "main.py"]


def copy_project(language: str, to: Path) -> Path:
    shutil.copytree(HERE / language, to, dirs_exist_ok=True)
    (to / "driftwood.toml").write_text(MANIFEST)
    return to


def duration(seconds: float) -> str:
    scale, unit = next((it for it in [(1, "s"), (1e-3, "ms")] if seconds >= it[0]), (1e-6, "µs"))
    return f"{float(f'{seconds / scale:.3g}'):g} {unit}"


def compare(language: str, args: argparse.Namespace, work: Path) -> bool:
    """Prints a row for each job, and returns whether all answers were the native ones."""
    with contextlib.ExitStack() as stack:
        command = native_command(language, copy_project(language, work / f"{language}-native"), args.python)
        scratch = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        native = stack.enter_context(Subject(lambda url: [*command, url, scratch], work / "inputs"))
        guests = []
        for number, binary in enumerate(args.binaries):
            project = copy_project(language, work / f"{language}-{number}")
            subprocess.run([binary, "build", project], check=True, stdout=sys.stderr)
            run = [binary, "run", project]
            guest = Subject(lambda url, run=run: [*run, "--allow", url, "--", url, "/workspace"], work / "inputs")
            guests.append(stack.enter_context(guest))
        print(f"\n| {language} | Native |" + " Here | × |" * len(guests) + "\n|---|---|" + "---|---|" * len(guests))
        are_right = True
        for job in filter(re.compile(args.only).search, native.jobs):
            native_s, expected = native.measure(job)
            cells = [job, duration(native_s)]
            for guest in guests:
                seconds, answer = guest.measure(job)
                are_right &= answer == expected
                cells += [duration(seconds), f"{seconds / native_s:.1f}" if answer == expected else "WRONG"]
            print("|", " | ".join(cells), "|", flush=True)
        return are_right


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binaries", nargs="+", type=lambda it: Path(it).resolve(), metavar="DRIFTWOOD")
    parser.add_argument("--languages", nargs="+", default=["python", "typescript"], choices=["python", "typescript"])
    parser.add_argument("--python", default=sys.executable, help="the native one; guests have 3.14")
    parser.add_argument("--only", default="", metavar="PATTERN", help="of the jobs' names")
    parser.add_argument("--deploys", action="store_true", help="time a build and a deploy instead")
    parser.add_argument("--work", type=Path, help="keep builds here, for the next run")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        work = (args.work or Path(temporary)).resolve()
        work.mkdir(parents=True, exist_ok=True)
        if args.deploys:
            return deploys.compare(args.binaries, args.languages, work)
        write_inputs(work / "inputs")
        if not all([compare(language, args, work) for language in args.languages]):
            sys.exit("error: some answers differ from the native ones")


main()
