"""Moves many programs at once, over connections that are kept, and fills racks with old programs."""

import json
import random
import ssl
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace
from http.client import HTTPException, HTTPSConnection
from itertools import cycle
from pathlib import Path

import ageing
from kit import Kit
from watch import NODES_JOIN_WITHIN_S, note

# The leader lets four go to one executor at a time.
MOVES_AT_ONCE_PER_DESTINATION = 5
MOVE_LIMIT_S = 30
TRIES = 3
PROGRAMS_START_WITHIN_S = 150
STRAYS_LEAVE_WITHIN_S = 10
CORDONS_AT_ONCE = 16


def say(text: str) -> None:
    print(f"{time.time():.0f} {text}", flush=True)


def move(kit: Kit, logs: Path, moves: list[tuple[str, str]], within_s: float) -> None:
    """Each is a program and an executor. None is begun once the time is up."""
    began, queues = time.time(), defaultdict[str, list[tuple[str, int]]](list)
    for program, to in moves:
        queues[to].append((program, 1))
    context = ssl.create_default_context(cafile=kit.path / "pki/ca.pem")
    headers = {"Authorization": f"Bearer {(kit.path / 'token').read_text()}", "Content-Type": "application/json"}
    leader = (kit.ask("status") or {}).get("leader")
    host = next((it.name for it in kit.hosts if leader in it.nodes("controller")), kit.having("controller")[0])
    moved: list[str] = []
    refusals: list[str] = []

    def fill(to: str) -> None:
        with closing(HTTPSConnection(host, 7000, timeout=MOVE_LIMIT_S, context=context)) as connection:
            while time.time() < began + within_s:
                try:
                    program, tries = queues[to].pop()
                    connection.request("POST", f"/v1/programs/{program}/migrate", json.dumps({"to": to}), headers)
                    answer = connection.getresponse()
                    text = answer.read().decode()
                    refusal = "" if answer.status == 200 else f"{answer.status} {text}"
                except IndexError:
                    return
                except (OSError, HTTPException) as error:
                    connection.close()
                    refusal = repr(error)
                if not refusal:
                    moved.append(program)
                elif tries < TRIES:
                    queues[to].insert(0, (program, tries + 1))
                    time.sleep(0.5)
                else:
                    refusals.append(refusal)

    with ThreadPoolExecutor(MOVES_AT_ONCE_PER_DESTINATION * max(1, len(queues))) as pool:
        list(pool.map(fill, list(queues) * MOVES_AT_ONCE_PER_DESTINATION))
    note(logs, "levelled", {"from": began, "moves": len(moved)})
    say(f"{len(moved)} of {len(moves)} moves in {time.time() - began:.0f} s, {len(refusals)} refused {refusals[:2]}")


def executors_in(kit: Kit, racks: list[str]) -> list[str]:
    return [name for host in kit.hosts if host.rack in racks for name in host.nodes("executor")]


def level(kit: Kit, logs: Path, rack: str, programs: int, within_s: float) -> None:
    """Moves programs until all executors that are not cordoned have as many, so that each fault hits a full one.

    The cluster would do so itself, but at a pace that takes minutes to fill an executor."""
    began = time.time()
    while True:
        up = [it for it in kit.ask("nodes") or [] if it["name"] in kit.executors and it["state"] == "up"]
        if len(up) == len(kit.executors) or time.time() > began + min(NODES_JOIN_WITHIN_S, within_s / 4):
            break
        time.sleep(0.5)
    say(f"{len(up)} of {len(kit.executors)} executors are up")
    held: dict[str, list[str]] = {it["name"]: [] for it in up if not it["is_cordoned"]}
    for program in kit.programs(usage=False):
        held.get(program["executor"], []).append(program["name"])

    inside = [name for name in executors_in(kit, [rack]) if name in held]
    outside = [name for name in held if name not in inside]
    wanted: dict[str, int] = {}
    for names, count in [(inside, programs), (outside, sum(map(len, held.values())) - programs)]:
        names.sort(key=lambda name: -len(held[name]))
        wanted |= {name: len(range(index, count, len(names))) for index, name in enumerate(names)}
    # Old programs are large, and stay.
    old = {app.name for app in kit.old_apps()}
    light = {name: [it for it in own if it.rpartition("-")[0] not in old] for name, own in held.items()}
    spare = [program for name, count in wanted.items() for program in light[name][: max(0, len(held[name]) - count)]]
    # One that has nearly its share is not worth the moves.
    short = {name: count - len(held[name]) for name, count in wanted.items() if len(held[name]) < 0.9 * count}
    places = sorted((place, name) for name, count in short.items() for place in range(count))
    moves = [(program, name) for program, (_, name) in zip(random.sample(spare, len(spare)), places, strict=False)]
    move(kit, logs, moves, began + within_s - time.time())


def api_of(kit: Kit) -> ageing.Api:
    def cli(*arguments: str) -> None:
        for _ in range(TRIES):
            if not (outcome := kit.cli(*arguments)).returncode:
                return
        raise SystemExit(f"`{' '.join(arguments[:3])}` failed: {outcome.stderr}")

    def ask(path: str) -> object:
        answers = (kit.get(f"{api}/v1/{path}", 10) for api in kit.api().split(","))
        return json.loads(next(filter(None, answers), "null"))

    return ageing.Api(ask, cli)


def open_nursery(kit: Kit) -> None:
    """Has new programs start there."""
    set_cordons(kit, "cordon", kit.executors)


def wait_for_nursery_to_close(kit: Kit) -> None:
    def is_closed() -> bool:
        nodes = [it for it in kit.ask("nodes") or [] if it["name"] in kit.executors]
        return sum(not it["is_cordoned"] for it in nodes) > len(kit.executors) / 2

    deadline = time.time() + PROGRAMS_START_WITHIN_S + 30
    while not is_closed():
        if time.time() > deadline:
            raise SystemExit("error: the executors are still cordoned\n  help: run `age` where `watch` runs")
        time.sleep(random.uniform(2, 4))


def set_cordons(kit: Kit, verb: str, executors: list[str]) -> None:
    """Each is a commit, so they go side by side."""
    with ThreadPoolExecutor(CORDONS_AT_ONCE) as pool:
        parts = filter(None, (executors[it::CORDONS_AT_ONCE] for it in range(CORDONS_AT_ONCE)))
        list(pool.map(lambda part: api_of(kit).cli(verb, *part), parts))


def wait_for_programs(kit: Kit, count: int) -> bool:
    deadline = time.time() + PROGRAMS_START_WITHIN_S
    while sum(api_of(kit).ask("status")["programs"].values()) < count:
        if time.time() > deadline:
            return False
        time.sleep(0.2)
    return True


def gather(kit: Kit, logs: Path, programs: list[str], racks: list[str], within_s: float) -> None:
    """The `racks` end up cordoned, with those programs and no others."""
    homes = executors_in(kit, racks)
    set_cordons(kit, "uncordon", homes)
    move(kit, logs, list(zip(random.sample(programs, len(programs)), cycle(homes))), within_s)
    set_cordons(kit, "cordon", homes)
    # The cluster has been filling them too.
    own, others = set(programs), [it["name"] for it in kit.ask("nodes") or [] if it["name"] in kit.executors and not it["is_cordoned"]]
    strays = [it["name"] for it in kit.programs(usage=False) if it["executor"] in homes and it["name"] not in own]
    if strays:
        move(kit, logs, list(zip(strays, cycle(others))), STRAYS_LEAVE_WITHIN_S)


def age(kit: Kit, logs: Path, racks: list[str], unaged: list[str], points: int, ageing_s: float, moving_s: float) -> None:
    """Shares the old programs between the `racks` and the `unaged` ones. Those of the latter start outside the nursery."""
    names = [name for app in kit.old_apps() for name in app.programs]
    count = len(names) * len(racks) // len(racks + unaged)
    if not wait_for_programs(kit, count):
        raise SystemExit("error: the old programs have not started\n  help: run `load` on their labs")
    homes = executors_in(kit, racks + unaged)
    set_cordons(kit, "uncordon", [it for it in kit.executors if it not in homes])
    set_cordons(kit, "cordon", kit.nodes("nursery"))
    nursery = kit.nodes("nursery")
    inside = [it["name"] for it in api_of(kit).ask("programs?urls=false") if it["executor"] in nursery]
    aged = set(random.sample(inside, min(count, len(inside))) if unaged else names)
    say(f"{len(inside)} programs are in the nursery")

    def gather_the_unaged() -> None:
        # Until then, new programs would go there.
        wait_for_programs(kit, sum(kit.share(kit.host(it))[1] for it in kit.having("lab")))
        gather(kit, logs, [it for it in names if it not in aged], unaged, moving_s)

    with ThreadPoolExecutor() as pool:
        meanwhile = pool.submit(gather_the_unaged if unaged else lambda: None)
        apps = [replace(it, programs=[name for name in it.programs if name in aged]) for it in kit.old_apps()]
        began = time.time()
        try:
            least = ageing.age(api_of(kit), [it for it in apps if it.programs], points, kit.settings["point_ms"], ageing_s, say)
            note(logs, "aged", {"from": began, "points": least, "programs": sorted(aged)})
        finally:
            # The rest of the run is worth having even so.
            gather(kit, logs, sorted(aged), racks, moving_s)
        meanwhile.result()
