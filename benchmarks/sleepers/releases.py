"""Rollouts and rollbacks of all the sleepers, beside users of another app."""

import asyncio
import contextlib
import json
import random
import time
from collections.abc import AsyncIterator
from typing import Any

from namespaces import say

from .causes import CpuMeter
from .clients import User, each
from .counter import deploy_release
from .measurements import Run, spread

BYSTANDERS = 50
BYSTANDERS_ASK_EVERY_S = 0.2
# How many programs are asked for their counts before and after the rollout.
SAMPLE = 1_000
CANARIES = 3


async def command(run: Run, *words: str) -> Any:
    """It is told of every controller, so it outlasts the leader."""
    process = await asyncio.create_subprocess_exec(
        run.cluster.binary, *words, "--json", env=run.cluster.env, stdout=asyncio.subprocess.PIPE
    )
    output, _ = await process.communicate()
    if process.returncode:
        raise SystemExit(f"error: `driftwood {' '.join(words)}` has failed: {output[:2000]!r}")
    return json.loads(output)


@contextlib.asynccontextmanager
async def bystanders(run: Run) -> AsyncIterator[list[float]]:
    """Users of another app, and how long each of their answers has taken."""
    names = [f"bystander{n}" for n in range(BYSTANDERS)]
    waits: list[float] = []

    async def keep_asking(user: User) -> None:
        while True:
            await asyncio.sleep(random.uniform(0.5, 1.5) * BYSTANDERS_ASK_EVERY_S)
            waits.append(await user.ask())

    await asyncio.to_thread(deploy_release, run.cluster, app="other")
    await each(lambda it: run.start(it, app="other"), names, 8)
    askers = [asyncio.create_task(keep_asking(run.user(it))) for it in names]
    yield waits
    for asker in askers:
        if asker.done():
            asker.result()
        asker.cancel()


async def time_rollout(run: Run) -> None:
    """The leader is lost once a third of the programs have the new code."""
    count = run.args.programs
    sample = [run.user(f"p{n}") for n in random.sample(range(count), min(SAMPLE, count))]
    await each(User.visit, sample, 32)
    await run.settle()
    await asyncio.to_thread(deploy_release, run.cluster, RELEASE="sound")
    async with bystanders(run) as waits:
        await asyncio.sleep(run.args.calm)
        run.report(f"another app, before the rollout: {spread(waits)}")
        waits.clear()
        with (cpu := CpuMeter(run.cluster)):
            rollout = asyncio.create_task(command(run, "upgrade", "--app", "counter"))
            while (await run.api.ask("apps/counter/rollout"))["up_to_date"] < count // 3:
                await asyncio.sleep(0.5)
        run.report(f"the first third: {cpu.seconds:.0f} s; CPU ms {cpu.ms_for_each(count // 3)}")
        began = time.time() - cpu.seconds
        say(f"losing {run.leader}")
        run.cluster.lose([run.leader])
        report = await rollout
        run.report(f"{report['up_to_date']} of {count} upgraded in {time.time() - began:.0f} s")
        run.report(f"another app, meanwhile: {spread(waits)}")
    await asyncio.to_thread(run.cluster.restart_lost)
    await asyncio.to_thread(run.find_leader)
    await each(User.visit, sample, 32)


async def send_bad_request(user: User) -> None:
    with contextlib.suppress(OSError, EOFError):
        await user.connection.call(f"{user.path}bad")
    user.connection.close()


async def try_canaries(run: Run) -> None:
    """In each round a tenth of the users, drawn afresh, send the request that fatal code dies of.

    First the canary is fatal and the rest are not. Then both are, so the canary is no worse.
    """
    users = [run.user(f"p{n}") for n in range(run.args.programs)]
    for standard in "sound", "fatal":
        await asyncio.to_thread(deploy_release, run.cluster, RELEASE=standard)
        await command(run, "upgrade", "--app", "counter")
        verdicts = []
        for attempt in range(CANARIES):
            await asyncio.to_thread(
                deploy_release, run.cluster, flags=["--canary", "5%"], RELEASE="fatal", ATTEMPT=str(attempt)
            )
            await each(send_bad_request, random.sample(users, len(users) // 10), 32)
            await asyncio.sleep(1)
            failures = (await run.api.ask("apps/counter/rollout"))["failures"]
            status, _ = await run.api.try_once("apps/counter/promote", {"force": False})
            verdict = {200: "passed", 409: "refused"}[status]
            verdicts.append(f"{verdict} {failures['new']}:{failures['rest']}")
            await command(run, "rollback", "counter", "--keep-state")
            # A rollback brings back only those that have failed on the canary's code.
            failed = [it["name"] for it in await command(run, "ps", "--state", "failed")]
            await each(lambda it: command(run, "rewind", it), [it for it in failed if "-left-" not in it], 16)
        run.report(f"fatal canaries beside {standard} code, with each side's failures: {', '.join(verdicts)}")


async def time_rollbacks(run: Run) -> None:
    """Each user checks that its program's count goes on from where it was."""
    users = [run.user(f"p{n}") for n in range(run.args.programs)]
    for release, flag in ("fatal", "--keep-state"), ("forgetful", "--rewind"):
        await each(User.visit, users, 32)
        await asyncio.to_thread(deploy_release, run.cluster, RELEASE=release)
        await command(run, "upgrade", "--app", "counter")
        if release == "fatal":
            await each(User.visit, users, 32)
        await each(send_bad_request, users, 32)
        with (cpu := CpuMeter(run.cluster)):
            report = await command(run, "rollback", "counter", flag)
        run.report(
            f"`rollback {flag}` of a {release} release: {cpu.seconds:.0f} s for "
            f"{report['rewound']} programs, which have left {report['turns_left_behind']} turns behind; "
            f"CPU ms {cpu.ms_for_each(len(users))}"
        )
        await each(User.visit, users, 32)
