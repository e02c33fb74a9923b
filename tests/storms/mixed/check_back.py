"""The checks of what `back.py` does: rewinds, rollbacks, history and quotas of turns."""

import bisect
import collections
import json

EMPTY = "e3b0c44298fc1c14"


def judge(r, h):
    for key, p in r["programs"].items():
        if p.get("goes_back") and p["snaps"]:
            lives(r, h, key, p)
            alarms(r, h, key, p)
            history(r, h, key, p)
    for x in r["rollouts"]:
        h.counts[x["what"] + "s"] += 1
        if (
            x["view"]["stopped"]
            or x["view"]["waiting"] + x["view"]["under_way"] + x["view"]["not_tried"]
            and h.late(x["from"], x["to"]) > 60
        ):
            h.broken("107", f"{x} {h.story(x['from'], x['to'])}")
    quotas(r, h)


def answers(r, h, key, p):
    """(sent, answered, record) for all that users, or its parent, have had from a program."""
    yield from [(e["sent"], e["done"], e["record"]) for e in h.by_program[key] if "record" in e]
    yield from [
        (s["from"], s.get("to", 1e18), s["opened"])
        for s in r["sockets"]
        if s["program"] == key and "opened" in s
    ]
    for e in h.by_program[p["parent"]] if "parent" in p else []:
        if e["op"]["kind"] == "child" and e.get("record", {}).get("res", {}).get("status") == 200:
            yield e["sent"], e["done"], json.loads(e["record"]["res"]["body"])


def known(r, h, key, p):
    """Every record that anybody has seen, in any life."""
    return {
        **{x["chain"]: x for t in p["traces"] for x in t["out"] if "chain" in x},
        **{x["chain"]: x for _, _, x in answers(r, h, key, p)},
        **p["tree"],
    }


def lives(r, h, key, p):
    tree, snaps, returns, broken = p["tree"], p["snaps"], p["returns"], h.broken

    def wall(chain):
        return tree[chain]["wall"]

    def tell(e):
        return f"{key}: {e['kind']} {e.get('turn')} {e.get('ver', '')} {h.story(e['from'], min(e.get('to', e['from']), 4e9))}"

    by_id = collections.defaultdict(list)
    for x in known(r, h, key, p).values():
        by_id[x["id"]].append(x)
    for id, records in by_id.items():
        if len(records) > 1 and not id.endswith("/closed") and id != "cron/fire":
            broken(
                "Hc",
                f"{key}: {id} was carried out twice: {records} {h.story(*sorted(x['wall'] / 1000 for x in records[:2]))}",
            )
    if len({x["draw"] for x in tree.values()}) < len(tree):
        broken("12b", f"{key}: two lives drew the same")
    for what in {
        what
        for s in snaps + [e.get("left") or e.get("copy") for e in returns + p.get("forks", [])]
        if s
        for what in s["bad"] or []
    }:
        broken("Da" if "file" in what else "12a" if "clock" in what else "3a", f"{key}: {what}")

    def at_the_moment(e, snap):
        """What is wrong with `snap` as the program just before e's turn or upgrade, and its own later records."""
        old = [c for c in snap["chains"] if wall(c) < e["from"] * 1000 - 1]
        if e["kind"] == "rollback --rewind":
            before = [s for s in snaps if s["to"] <= e["from"]][-1]["chains"]
            want, extra = (
                [c for c in before if tree[c]["ver"] != e["ver"]],
                [c for c in snap["chains"] if tree[c]["ver"] == e["ver"]],
            )
        else:
            at = e["turn"]["at"]
            later = next((s for s in snaps if s["from"] * 1000 > at), None)
            is_exact = later and not any(
                x["from"] < later["to"] and at / 1000 < x["to"] for x in returns
            )
            witness = (
                later
                if is_exact
                else next(
                    (
                        s
                        for s in snaps[::-1]
                        if s["to"] * 1000 < at
                        and not any(x["from"] < at / 1000 and s["from"] < x["to"] for x in returns)
                    ),
                    {"chains": []},
                )
            )
            h.counts["moments compared exactly"] += bool(is_exact)
            want, extra = (
                [c for c in witness["chains"] if wall(c) < at],
                [c for c in old if wall(c) > at],
            )
            # A record of that very millisecond may be the last turn's. It is not if its request came after that turn's answer, but nothing shows that.
            version = r["revisions"].get(f"{p['app']} {e['turn']['revision']}")
            if (
                version
                and e["kind"] != "revival"
                and p["app"] != "kid"
                and snap["ver"] != str(version)
            ):
                return f"it runs {snap['ver']}, and the turn ran {version}"
        if extra:
            return f"it has kept {[tree[c] for c in extra[:2]]}"
        if snap["chains"][: len(want)] != want:
            return f"it lacks {next(tree[c] for i, c in enumerate(want) if snap['chains'][i : i + 1] != [c])}"

    for e in p.get("forks", []):
        h.counts["forks from before a turn"] += 1
        if e["copy"] and (why := at_the_moment(e, e["copy"])):
            broken("99", f"{why}: {tell(e)}")
    for one, two in zip(snaps, snaps[1:], strict=False):
        is_kept, between = (
            two["chains"][: len(one["chains"])] == one["chains"],
            [e for e in returns if one["to"] <= e["from"] <= two["from"]],
        )
        if not between and not is_kept:
            broken("3b", f"{key} has gone back unasked {h.story(one['from'], two['to'])}")
        for e in between[-1:]:
            h.counts[f"went back: {e['kind']}" + ", failed" * (not e["ok"])] += 1
            why, e["after"] = at_the_moment(e, two), two
            if why and (e["ok"] or not is_kept):
                broken(
                    {"rollback --rewind": "112", "revival": "113"}.get(e["kind"], "Ha"),
                    f"{why}: {tell(e)}",
                )
            dropped = [tree[c] for c in one["chains"] if c not in set(two["chains"])]
            if (
                e.get("view")
                and not e["turn"].get("left_behind")
                and not e["view"]["unlisted_effects"]
            ):
                listed = {x["key"] for x in e["view"]["effects"]}
                if unlisted := [
                    x
                    for x in dropped
                    if x["kind"] == "tool"
                    and x["res"].get("status") == 200
                    and x["res"]["body"] not in listed
                ]:
                    broken("101", f"it did not list the call of {unlisted[0]}: {tell(e)}")
            if e["ok"] and e.get("file") and e["kind"] != "rollback --rewind":
                # The file is what the program last saw, or what `cp` wrote between that look and the moment.
                at, look = (
                    e["turn"]["at"] / 1000,
                    next(
                        (
                            tree[c]
                            for c in two["chains"][::-1]
                            if tree[c]["kind"] == "file" and wall(c) < e["from"] * 1000
                        ),
                        None,
                    ),
                )
                since = look["wall"] / 1000 if look else 0
                until = min([at] + [x["from"] for x in returns if x["from"] > since])
                later = [c for c in p["copies"] if since < c["from"] < until]
                allowed = (
                    {c["sum"] for c in later}
                    | {c["sum"] for c in p["copies"] if c["to"] > 1e17}
                    | (
                        {look["res"]["sum"] if look else EMPTY}
                        if not any(c["to"] < until for c in later)
                        else set()
                    )
                )
                h.counts["files compared after going back"] += 1
                if e["file"]["res"]["sum"] not in allowed and not (
                    until < at
                    and e["file"]["res"]["sum"] in {c["sum"] for c in p["copies"] if c["from"] < at}
                ):
                    broken(
                        "Da",
                        f"the file is {e['file']['res']}, and should be one of {allowed}: {tell(e)}",
                    )
            if (
                e.get("view")
                and e["view"]["turns"]
                and (left := e.get("left_turns"))
                and e["view"]["turns"]["last"] not in left["listed"]
            ):
                broken(
                    f"101, a {'failed' if left['state'] == 'failed' else 'running'} fork cannot be traced",
                    f"{left['missing']}: {tell(e)}",
                )
            if (
                e["ok"]
                and dropped
                and "left" not in e
                and not e.get("left_failed")
                and not e.get("hung")
            ):
                broken("101", f"no fork keeps {len(dropped)} records: {tell(e)}")
            for s in [
                s
                for s in r["sockets"]
                if s["program"] == key
                and e["ok"]
                and "opened" in s
                and s["opened"]["wall"] < e["from"] * 1000
                and s.get("to", 0) > e["to"]
            ]:
                if any(
                    x["op"]["id"] in s["ids"] and "record" in x and x["sent"] > e["to"]
                    for x in h.by_program[key]
                ):
                    broken("Hb", f"{s['name']} stayed open through {tell(e)}")

    # What was answered is still there, or was left behind as asked and is in the fork.
    sets = [set(s["chains"]) for s in snaps]
    for a, b, x in answers(r, h, key, p):
        if (
            i := next(
                (i for i, s in enumerate(snaps) if s["from"] > min(b, x["wall"] / 1000 + 0.002)),
                None,
            )
        ) is None:
            continue
        if x["chain"] in sets[i]:
            if tree[x["chain"]] != x:
                broken("3b", f"{key}: a user got {x}, and the program has {tree[x['chain']]}")
            continue

        def excuses(e):
            if e["kind"] == "plain rewind" or not (
                e["from"] < snaps[i]["to"] and max(a, x["wall"] / 1000) < e["to"]  # noqa: B023
            ):
                return False
            return (
                x["ver"] == e["ver"]  # noqa: B023
                if e["kind"] == "rollback --rewind"
                else x["wall"] >= e["turn"]["at"]  # noqa: B023
            )

        if not (events := [e for e in returns if excuses(e)]):
            near = [e for e in returns if e["from"] < snaps[i]["to"] and a < e["to"]]
            broken(
                "100" if near and near[0]["kind"] == "plain rewind" else "22",
                f"{key} has lost the answered {x} {h.story(a, b)} {[tell(e) for e in near]}",
            )
        elif all(
            e.get("left") and not e.get("left_failed") and x["chain"] not in e["left"]["chains"]
            for e in events
        ):
            broken("101", f"the fork lacks the answered {x}: {tell(events[0])}")


def alarms(r, h, key, p):
    tree, last = p["tree"], p["snaps"][-1]
    fires = {x["id"][:-5]: x for x in tree.values() if x["kind"] == "fire"}
    ticks, slot = (
        sorted((x for x in tree.values() if x["id"] == "cron/fire"), key=lambda x: x["wall"]),
        lambda x: (x["wall"] // 60000, x["wall"] // 1000 % 60 // 7),
    )
    h.counts["firings of schedules in programs that go back"] += len(ticks)
    for one, two in zip(ticks, ticks[1:], strict=False):
        if (
            slot(one) == slot(two)
            and one["wall"] % 60000 % 7000 < 300
            and not any(
                one["chain"] in s["chains"] and two["chain"] in s["chains"] for s in p["snaps"]
            )
        ):
            h.broken(
                "Hc, a schedule",
                f"{key}: it fired in two lives for one time: {one} {two} {h.story(one['wall'] / 1000, two['wall'] / 1000)}",
            )
    if ticks and "ended" in p and h.late(ticks[-1]["wall"] / 1000, last["from"], key) > 20:
        h.broken("42", f"{key}: its schedule has ended with {ticks[-1]}")
    for snap in p["snaps"]:
        log = [tree[c] for c in snap["chains"]]
        ids, deleted = (
            {x["id"]: x for x in log},
            {
                x["res"]["of"]: x
                for x in log
                if x["kind"] == "unalarm" and x["res"].get("status") in (200, 204)
            },
        )
        for fire in [
            x
            for x in log
            if x["kind"] == "fire"
            and x["id"] != "cron/fire"
            and x["wall"] < snap["from"] * 1000 - 2000
        ]:
            id = fire["id"][:-5]
            if id not in ids:
                h.broken("Hc", f"{key}: {fire} was set only in another life")
            elif (
                fire["wall"] < ids[id]["res"]["at"]
                or id in deleted
                and ids[id]["n"] < deleted[id]["n"] < fire["n"]
                and deleted[id]["wall"] < ids[id]["res"]["at"]
            ):
                h.broken(
                    "Eb" if id not in deleted else "42",
                    f"{key}: {fire} of {ids[id]}, deleted by {deleted.get(id)}",
                )
    for x in [
        x
        for x in log
        if x["kind"] == "alarm" and x["res"].get("status") == 200 and x["id"] not in deleted
    ]:
        at, fire = x["res"]["at"] / 1000, fires.get(x["id"])
        h.counts["alarms fired in programs that go back"] += bool(fire)

        # It may have fired in turns that are left behind and that nobody could read.
        def is_blind(e):
            before = [s for s in p["snaps"] if s["to"] <= e["from"]][-1:]
            end = min(
                [e["to"]]
                + [
                    d["seen"]
                    for d in p["downs"]
                    if d["kind"] != "hang" and "seen" in d and d["from"] < e["from"] < d["to"]
                ]
            )
            return (
                (e.get("left_failed") or not e.get("left"))
                and at < end  # noqa: B023
                and (
                    not before
                    or x["chain"] in before[0]["chains"]  # noqa: B023
                    or x["wall"] / 1000 > before[0]["from"]  # noqa: B023
                )
            )

        if not fire and any(is_blind(e) for e in p["returns"]):
            h.counts["alarms that may have fired unseen"] += 1
        elif (
            not fire
            and "ended" in p
            and last["from"] - max([at] + [e["to"] for e in p["returns"]]) > 2
            or fire
            and h.late(at, fire["wall"] / 1000, key) > 30
        ):
            h.broken(
                "Ea",
                f"{key}: {x} {'is late' if fire else 'has not fired in any life'} {h.story(at, fire['wall'] / 1000 if fire else at + 30)}",
            )


def history(r, h, key, p):
    turns, records, broken = p.get("turns", []), known(r, h, key, p), h.broken
    first = {}
    for listing in p["listings"]:
        h.counts["listings of turns"] += 1
        numbers, where = (
            [t[0] for t in listing["turns"]],
            f"{key} {h.story(listing['from'], listing['to'])}",
        )
        gone = {
            n for m in listing["missing"] for n in range(m["first"], (m["last"] or m["first"]) + 1)
        }
        if (
            numbers != sorted(set(numbers))
            or set(range(1, max(numbers, default=0))) - set(numbers) - gone
        ):
            broken(
                "He" if numbers == sorted(set(numbers)) else "98",
                f"a silent gap or a repeat: {[n for n in range(1, max(numbers)) if numbers.count(n) != 1][:9]} {listing['missing']} {where}",
            )
        if listing["missing"] and not h.during(
            listing["from"], listing["to"], lambda f: f["deed"] == "outage", 15
        ):
            is_old = (
                all(m["first"] == 1 and "no longer kept" in m["why"] for m in listing["missing"])
                and sum(e["from"] < listing["from"] for e in p["returns"]) > 20
            )
            broken(
                "96, a history has room for only 64 points"
                if is_old
                else "96"
                if listing is p["listings"][-1]
                else "96, for a while",
                f"{listing['missing']} {where}",
            )
        if not listing["missing"] and (
            lost := [
                n
                for n, (t, when) in first.items()
                if when < listing["from"] and n > max(numbers, default=0)
            ]
        ):
            broken("He", f"turns {lost[:5]} were listed before, and now are not: {where}")
        for t in listing["turns"]:
            if (old := first.setdefault(t[0], (t, listing["to"])))[0] != t:
                broken(
                    "98",
                    f"{t} was {old[0]} when it was listed {listing['to'] - old[1]:.0f} s before: {key} {h.story(old[1] - 1, old[1] + 1)}",
                )
                first[t[0]] = (t, listing["to"])
    if "ended" not in p or not turns or p["listings"][-1]["missing"]:
        return

    # Each request is handled in a turn, which is the last that began before its record was made.
    starts, within, final = (
        [t["at"] for t in turns],
        collections.defaultdict(list),
        set(p["snaps"][-1]["chains"]),
    )
    for x in records.values():
        i = bisect.bisect_right(starts, x["wall"]) - 1
        if x["kind"] != "closed" and (
            i < 0
            or x["wall"] > starts[i]
            or i == 0
            or turns[i - 1]["at"] + (turns[i - 1]["ms"] or 1e9) + 1 < x["wall"]
        ):
            within[turns[i]["turn"] if i >= 0 else 0].append(x)
    for t in turns:
        for x in within[t["turn"]][:1]:
            if bool(t.get("left_behind")) == (x["chain"] in final):
                broken(
                    "Hd, left behind",
                    f"{key}: {t} has {x}, which the program {'has' if x['chain'] in final else 'has not'}",
                )
            if (version := r["revisions"].get(f"{p['app']} {t['revision']}")) and str(version) != x[
                "ver"
            ]:
                broken(
                    "Hd, revision", f"{key}: {t} has {x}, and that revision is version {version}"
                )
    listed = collections.Counter(k for t in turns for k in t["calls"])
    for e in h.by_program[key]:
        if unlisted := [x for x in h.arrivals.get(e["op"]["id"], []) if listed[x["key"]] != 1]:
            broken(
                "Hd",
                f"{key}: the call {unlisted[0]} is listed {listed[unlisted[0]['key']]} times {h.story(e['sent'], unlisted[0]['at'])}",
            )
    sums = {e["op"]["id"]: e for e in h.by_program[key]}
    for t in p["traces"]:
        h.counts["turns replayed"] += 1
        where, lines = (
            f"{key} turn {t['turn']} {h.story(t['at'] / 1000, t['at'] / 1000 + 1)}, read {h.story(t['from'], t['to'])}",
            [line.split() for line in str(t["logs"]).splitlines() if len(line.split()) == 2],
        )
        if t["incomplete"]:
            broken("96", f"incomplete: {where}")
            continue
        shown = {chain for _, chain in lines}
        if lacking := [x for x in within[t["turn"]] if x["chain"] not in shown]:
            broken("Hd", f"its logs {lines} lack {lacking[0]}: {where}")
        if foreign := [
            records[c]
            for n, c in lines
            if c in records and (str(records[c]["n"]) != n or records[c]["wall"] < t["at"])
        ]:
            broken("Hd", f"its logs have {foreign[0]}: {where}")
        for x in [x for x in t["out"] if "chain" in x]:
            if (e := sums.get(x["id"])) and e.get("record", x) != x or x["chain"] not in shown:
                broken(
                    "Hd",
                    f"it shows the answer {x}, and the user got {e and e.get('record')}: {where}",
                )
        for x in [x for x in within[t["turn"]] if "record" in sums.get(x["id"], {})]:
            if x not in t["out"]:
                broken("Hd", f"it lacks the answer {x}: {where}")
            if t["in"].get(x["id"], sums[x["id"]]["sum"]) != sums[x["id"]]["sum"]:
                broken("Hd", f"it shows another request than {sums[x['id']]['op']}: {where}")
            if x["id"] not in t["in"]:
                h.counts["requests that a trace does not show whole"] += 1
                if sums[x["id"]]["size"] < 2000:
                    broken(
                        "Hd, input",
                        f"it lacks the request {sums[x['id']]['op']} by {sums[x['id']]['via']}: {where}",
                    )
        for call in t["calls"]:
            if (
                any(x["key"] != call["key"] for id in call["ids"] for x in h.arrivals.get(id, []))
                or call["status"] == 200
                and call["url"].endswith("/tool")
                and call["response"] != call["key"]
            ):
                broken("Hd", f"it shows the call {call}: {where}")


def quotas(r, h):
    """While the tool has a metered program's call, that program has a turn under way."""
    calls = []
    for e in [
        e for e in r["ops"] if r["programs"][e["program"]].get("app") == "metered" and "done" in e
    ]:
        calls += [
            (e, got[0]["at"], got[-1].get("answered", got[-1]["at"]))
            for got in [h.arrivals.get(e["op"]["id"])]
            if got
        ]
    for q in [q for q in r["quotas"] if q["app"] == "metered" and q["from"] < 1e18]:
        h.counts["quotas of turns"] += 1
        mine = [c for c in calls if q["from"] < c[0]["sent"] and c[1] < q["until"]]
        for e, began, _ in mine:
            h.counts["turns under a quota"] += 1
            busy = {c[0]["program"] for c in mine if c[1] <= began < c[2]} | {e["program"]}
            # A request that joins a turn is not held back, and one whose user was cut off may have left a turn under way.
            joins = any(
                x["via"] == "ws"
                and x["sent"] < q["from"]
                and x.get("done", 1e18) > e["sent"] - 0.01
                for x in h.by_program[e["program"]]
            ) or any(
                x["program"] == e["program"]
                and "record" not in x
                and not x.get("refused")
                and e["sent"] - 40 < x["sent"] < e["sent"]
                for x in h.by_program[e["program"]]
            )
            joins = (
                joins
                or e["via"] == "ws"
                and any(e["sent"] - 0.1 < x["sent"] < e["sent"] for x in h.by_program[e["program"]])
            )
            if len(busy) > q["turns"] and not joins:
                faults = h.during(
                    began - 5, began, lambda f: f["deed"] == "outage" or "controller" in f["node"]
                )
                h.broken(
                    "119, known: under a new leader"
                    if faults
                    and q["turns"]
                    and h.during(
                        began - 5, began, lambda f: "executor" in f["node"] or f["node"] == "all"
                    )
                    else "119",
                    f"{sorted(busy)} had turns under a quota of {q['turns']}, {began - q['from']:.2f} s after it was set: {e['op']['id']} by {e['via']} {h.story(q['asked'], began)}",
                )
        for e in [
            e
            for e in r["ops"]
            if r["programs"][e["program"]].get("app") == "metered"
            and e["via"] == "http"
            and not q["turns"]
            and q["from"] < e["sent"] < q["until"] - 5.2
            and not e.get("refused")
            and e.get("done", 1e18) > e["sent"] + 5.2
        ]:
            if not h.during(
                e["sent"],
                e["sent"] + 5,
                lambda f: "anchor" in f["node"] and f["deed"] == "pause",
                0,
            ):
                h.broken(
                    "Ga, known: a refusal is late in a fault"
                    if h.during(e["sent"], e["sent"] + 5)
                    else "Ga",
                    f"{e['program']}: {e['op']['id']} was not refused under a quota of 0 {h.story(e['sent'], e['sent'] + 5)}",
                )
