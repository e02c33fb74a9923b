"""Shows that the checks of 0.5.0 can fail: spoil.py RECORD.json spoils a real record in one way after another, and each must bring its breach."""

import json
import sys

import check

cases = []


def case(promise):
    return lambda spoil: cases.append((promise, spoil))


def returners(r):
    return [(key, p) for key, p in r["programs"].items() if p.get("goes_back")]


def returns(r, kind):
    """(key, program, event, the reading before, the reading after) wherever that has dropped something and kept something."""
    for key, p in returners(r):
        for one, two in zip(p["snaps"], p["snaps"][1:], strict=False):
            for e in [
                e
                for e in p["returns"]
                if e["kind"] == kind and e["ok"] and one["to"] <= e["from"] <= two["from"]
            ]:
                kept = len(set(one["chains"]) & set(two["chains"]))
                if kept > 1 and (kept < len(one["chains"]) or kind in ("revival", "plain rewind")):
                    yield key, p, e, one, two, kept


def too_many(r, kind):
    _, p, _, one, two, kept = next(returns(r, kind))
    two["chains"] = one["chains"]


def too_few(r, kind):
    _, p, _, one, two, kept = next(returns(r, kind))
    del two["chains"][kept - 2 :]


def again(r, kind):
    tree = returners(r)[0][1]["tree"]
    tree["f" * 16] = {
        **next(x for x in tree.values() if x["kind"] == kind),
        "chain": "f" * 16,
        "draw": "f",
    }


def traced(r):
    return next(
        (p, t)
        for key, p in returners(r)
        for t in p["traces"]
        if any("chain" in x and x["kind"] in ("note", "tool") for x in t["out"])
        and "parent" not in p
    )


def refused(r):
    return next(e for e in r["ops"] if e.get("refused") and r["programs"][e["program"]].get("dump"))


@case("Ha")
def rewind_keeps_too_many(r):
    too_many(r, "rewind")


@case("Ha")
def rewind_keeps_too_few(r):
    too_few(r, "rewind")


@case("112")
def rollback_keeps_too_many(r):
    too_many(r, "rollback --rewind")


@case("112")
def rollback_keeps_too_few(r):
    too_few(r, "rollback --rewind")


@case("113")
def revival_keeps_too_few(r):
    too_few(r, "revival")


@case("100")
def plain_rewind_drops_answers(r):
    [
        e.update(kind="plain rewind")
        for _, p in returners(r)
        for e in p["returns"]
        if e["kind"] == "rewind"
    ]


@case("Ha")
def other_code(r):
    next(x for x in returns(r, "rewind") if x[1]["app"] == "past")[4]["ver"] = "0"


@case("99")
def fork_at_another_moment(r):
    next(e for _, p in returners(r) for e in p.get("forks", []) if len(e["copy"]["chains"]) > 3)[
        "copy"
    ]["chains"] = []


@case("3b")
def back_unasked(r):
    next(p for _, p in returners(r) if p["returns"])["returns"].clear()


@case("22")
def answer_lost(r):
    next(e for e in r["ops"] if "record" in e and r["programs"][e["program"]].get("app") == "go")[
        "record"
    ]["chain"] = "0" * 16


@case("Hc")
def request_in_two_lives(r):
    again(r, "note")


@case("Hc")
def alarm_in_two_lives(r):
    again(r, "fire")


@case("Ea")
def alarm_lost(r):
    for _, p in returners(r):
        p["returns"] = [e for e in p["returns"] if e.get("left") and not e.get("left_failed")]
        for x in [x for x in p["tree"].values() if x["kind"] == "fire"]:
            x["kind"] = "other"


@case("Da")
def other_file(r):
    next(e for _, p in returners(r) for e in p["returns"] if e.get("file") and e["ok"])["file"][
        "res"
    ]["sum"] = "x"


@case("Hc, a schedule")
def schedule_in_two_lives(r):
    tree, x = next(
        (p["tree"], x)
        for _, p in returners(r)
        for x in p["tree"].values()
        if x["id"] == "cron/fire" and x["wall"] % 60000 % 7000 < 300
    )
    tree["f" * 16] = {**x, "chain": "f" * 16, "draw": "f", "wall": x["wall"] + 900}


@case("96, in a backup")
def backup_lacks_history(r):
    next(iter(r.get("restored", {}).get("turns", {}).values()))["turns"].clear()


@case("101")
def fork_lacks_turns(r):
    (
        next(
            e for _, _, e, *_ in returns(r, "rewind") if e.get("left") and not e.get("left_failed")
        ),
        [
            e["left"]["chains"].clear()
            for _, p in returners(r)
            for e in p["returns"]
            if e.get("left")
        ],
    )


@case("101")
def call_not_listed(r):
    [e["view"]["effects"].clear() for _, p in returners(r) for e in p["returns"] if e.get("view")]


@case("Hb")
def socket_outlives_a_rewind(r):
    key, p, e, *_ = next(x for x in returns(r, "rewind") if "parent" not in x[1])
    later = next(
        x for x in r["ops"] if x["program"] == key and "record" in x and x["sent"] > e["to"]
    )
    s = next(s for s in r["sockets"] if s["program"] == key and "opened" in s)
    s["to"], s["ids"], s["opened"]["wall"] = 1e17, [later["op"]["id"]], 0


@case("Hd")
def other_logs(r):
    traced(r)[1]["logs"] = ""


@case("Hd")
def other_answer(r):
    next(x for x in traced(r)[1]["out"] if x["kind"] in ("note", "tool"))["draw"] = "x"


@case("Hd")
def other_key(r):
    next(
        c
        for _, p in returners(r)
        for t in p["traces"]
        for c in t["calls"]
        if c["ids"] and c["url"].endswith("/tool")
    )["key"] = "x"


@case("Hd")
def call_missing(r):
    [t["calls"].clear() for _, p in returners(r) for t in p["turns"]]


@case("Hd, left behind")
def wrong_mark(r):
    [t.pop("left_behind", 0) for _, p in returners(r) for t in p["turns"]]


@case("Hd, revision")
def wrong_revision(r):
    [t.update(revision=1) for _, p in returners(r) for t in p["turns"]]


@case("7c")
def replay_sends(r):
    id = next(e["op"]["id"] for e in r["ops"] if e["op"]["kind"] == "tool" and "record" in e)
    r["arrivals"].append(
        {**(x := next(x for x in r["arrivals"] if x["id"] == id)), "at": x["at"] + 60}
    )
    r["faults"] = [f for f in r["faults"] if "anchor" not in f["node"]]


@case("He")
def silent_gap(r):
    del returners(r)[0][1]["listings"][-1]["turns"][1]


@case("98")
def number_reused(r):
    returners(r)[0][1]["listings"][-1]["turns"][0][1] += 1


@case("96")
def turns_go_early(r):
    returners(r)[0][1]["listings"][-1].update(
        missing=[{"first": 1, "last": 1, "why": "lost"}], **{"from": 4e9, "to": 4e9}
    )


@case("107")
def rollout_halts(r):
    r["rollouts"][0]["view"]["stopped"] = "failed_in_a_row"


@case("Gb")
def refused_and_done(r):
    r["programs"][refused(r)["program"]]["dump"]["log"][0]["id"] = refused(r)["op"]["id"]


@case("Gb")
def refused_and_sent(r):
    r["arrivals"].append({**r["arrivals"][0], "id": refused(r)["op"]["id"], "key": "x"})


@case("Ga")
def refused_late(r):
    refused(r)["done"] += 6
    r["faults"].clear()
    r["overload"] = False


@case("Ga")
def refused_for_nothing(r):
    refused(r)
    r["quotas"].clear()
    r["faults"].clear()
    r["busy"].clear()
    r["overload"] = False


@case("119")
def quota_exceeded(r):
    [q.update(turns=0) for q in r["quotas"]]


text, missed = open(sys.argv[1]).read(), 0
before = check.judge(json.loads(text))[0]
for promise, spoil in cases:
    try:
        spoil(r := json.loads(text))
        verdict = (
            "noticed"
            if set(check.judge(r)[0].get(promise, [])) - set(before.get(promise, []))
            else "MISSED"
        )
    except StopIteration:
        verdict = "the record has no such case"
    missed += verdict == "MISSED"
    print(f"{promise}, {spoil.__name__}: {verdict}")
sys.exit(missed > 0)
