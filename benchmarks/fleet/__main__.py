"""Runs a benchmark on separate machines. README.md, beside this file, goes through it step by step."""

import argparse
import shlex
import signal
import sys
import time
from pathlib import Path

import hops
import leader
import machine
import moves
import sampler
import watch
from kit import SCRIPTS, Kit, pack
from machine import Process
from report import report

LAB_IS_READY = "the clock is running"


def parse():
    parser = argparse.ArgumentParser(prog="fleet", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    path = lambda text: Path(text).absolute()

    def command(name, purpose, *shared):
        it = commands.add_parser(name, help=purpose, description=purpose)
        if "host" in shared:
            it.add_argument("host", help="this machine's name in the list")
        if "logs" in shared:
            it.add_argument("--logs", type=path, required=True, help="where logs and reports go")
        if "data" in shared:
            it.add_argument("--data", type=path, required=True, help="where journal and metadata nodes keep theirs")
        if "bulk" in shared:
            it.add_argument("--bulk", type=path, required=True, help="the same for store nodes and executors")
        return it

    it = command("pack", "make the folder that every machine needs a copy of")
    it.add_argument("kit", type=path)
    it.add_argument("hosts", type=path, help="a file with a line for each machine: NAME RACK ROLE,ROLE... [FLAG...]")
    it.add_argument("workloads", nargs="+", metavar="WORKLOAD.json[:LANG]")
    it.add_argument("--binaries", type=path, default=SCRIPTS.parent.parent / "target/release")
    it.add_argument("--old", metavar="WORKLOAD", help="the name of the one whose programs `age` gives long histories")
    it.add_argument("--point-ms", type=int, default=1000, help="how often each of those makes a point in the nursery")
    command("print", "show what each machine runs", "data", "bulk", "logs")
    command("start", "start whatever this machine should run and does not", "host", "data", "bulk", "logs")
    it = command("stop", "kill all that was started on this machine", "logs")
    it.add_argument("name", nargs="?", default="*", help="or only this, such as `nursery`")
    command("ready", "wait until every executor and anchor is up, and `status` shows no problem")
    command("cli", "run `driftwood` against the cluster").add_argument("arguments", nargs=argparse.REMAINDER)
    it = command("load", "start this machine's lab, and wait until its harnesses are ready", "host", "logs")
    it.add_argument("--pace", type=float, default=1, help="as for `pace`")
    it.add_argument("extra", nargs="*", help="more arguments for the lab, after `HOST --`")
    it = command("pace", "have this machine's lab answer so many times as fast as its workload says", "logs")
    it.add_argument("factor", type=float)
    command("finish", "end this machine's lab, and wait for its report", "logs")
    command("drop-cache", "take this executor's copies of checkpoints out of the page cache", "bulk")
    it = command("level", "move programs until all executors have as many; run it where `watch` runs", "logs")
    it.add_argument("--fill", nargs=2, default=["", 0], metavar=("RACK", "N"), help="but put N programs in RACK")
    it.add_argument("--within", type=float, default=600, metavar="S", help="begin no move later")
    command("open-nursery", "cordon the other executors, so that the old programs start there")
    it = command("age", "give the old programs long histories, and move them to some racks; run it where `watch` runs", "logs")
    it.add_argument("racks", nargs="+")
    it.add_argument("--unaged", nargs="+", default=[], metavar="RACK", help="more racks, whose share gets no points, to save time")
    it.add_argument("--points", type=int, default=64)
    it.add_argument("--within", type=float, nargs=2, default=[900, 600], metavar="S", help="the limits for points and for moves")
    it = command("report", "print one report over the logs of all machines")
    it.add_argument("directories", type=path, nargs="+")
    it.add_argument("--faults", type=path, help="a file with a line for each: UNIX_TIME HOST_OR_RACK,... WORDS")
    it.add_argument("--brief", action="store_true", help="only the tables of what users saw, which take seconds")
    command("watch", "keep the cluster's history (`start` runs this)", "logs")
    it = command("record", "keep this machine's history (`start` runs this)", "host", "logs")
    it.add_argument("disks", type=path, nargs="+")
    return parser.parse_args()


def print_commands(kit, args):
    for host in kit.hosts:
        environment = kit.environment(host) | {"DRIFTWOOD_TOKEN": f"$(cat {kit.path}/token)"}
        print(f"# {host.name}\nexport", *(f"{name}={value}" for name, value in environment.items()))
        commands = list(machine.commands(kit, host, args.data, args.bulk, args.logs).values())
        commands += [kit.lab_command(host, args.logs)] if "lab" in host.roles else []
        print(*(f"{shlex.join(map(str, command))} &" for command in commands), "", sep="\n")


def start(kit, args):
    host = kit.host(args.host)
    for directory in [args.data, args.bulk, args.logs]:
        directory.mkdir(parents=True, exist_ok=True)
    for name, command in machine.commands(kit, host, args.data, args.bulk, args.logs).items():
        Process(args.logs, name).start(command, kit.environment(host))


def set_pace(logs: Path, factor: float) -> None:
    (logs / "pace").write_text(str(factor))
    watch.note(logs, "pace", factor)


def load(kit, args):
    """If it is run again, it only waits."""
    host, lab = kit.host(args.host), Process(args.logs, "lab")
    if not lab.pid():
        if kit.settings["old"] not in [None, kit.share(host)[0]]:
            moves.wait_for_nursery_to_close(kit)
        lab.log.write_text("")
        output = args.logs / f"lab{kit.having('lab').index(host.name)}.json"
        set_pace(args.logs, float(args.pace))
        watch.note(args.logs, "loading", output.stem)
        lab.start(kit.lab_command(host, args.logs) + args.extra, kit.environment(host), output)
    while LAB_IS_READY not in lab.log.read_text():
        if not lab.pid():
            sys.exit(lab.log.read_text())
        time.sleep(0.5)
    print(f"ready at {time.time():.0f}")


def main():
    args = parse()
    match args.command:
        case "pack":
            pack(args.kit, args.hosts, args.workloads, args.binaries, {"old": args.old, "point_ms": args.point_ms})
        case "print":
            print_commands(Kit(), args)
        case "start":
            start(Kit(), args)
        case "stop":
            machine.stop(args.logs, args.name)
        case "ready":
            watch.wait_until_green(Kit())
        case "cli":
            outcome = Kit().cli(*args.arguments)
            print(outcome.stdout + outcome.stderr, end="")
            sys.exit(outcome.returncode)
        case "load":
            load(Kit(), args)
        case "pace":
            set_pace(args.logs, args.factor)
        case "finish":
            Process(args.logs, "lab").end(signal.SIGUSR1)
        case "drop-cache":
            machine.drop_cache(args.bulk)
        case "level":
            moves.level(Kit(), args.logs, args.fill[0], int(args.fill[1]), args.within)
        case "open-nursery":
            moves.open_nursery(Kit())
        case "age":
            moves.age(Kit(), args.logs, args.racks, args.unaged, args.points, *args.within)
        case "report":
            sys.exit(not report(Kit(), args.directories, args.faults.read_text() if args.faults else "", args.brief))
        case "watch":
            watch.watch(Kit(), args.logs)
        case "record":
            hops.record(Kit(), args.host, args.logs)
            leader.record(Kit(), args.host, args.logs)
            sampler.record(args.host, args.logs, args.disks)


main()
