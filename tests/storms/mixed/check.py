"""Checks a record of the mixed storm against the promises: check.py RECORD.json [LOGS]"""

import collections
import glob
import json
import re
import sys
import time
from types import SimpleNamespace
from urllib.parse import urlparse

import check_back


def clock(t):
    return time.strftime("%H:%M:%S", time.gmtime(min(t, 4e9)))


def judge(r, logs=None):
    """The breaches by promise, and the counts."""
    breaches, counts, programs = (
        collections.defaultdict(list),
        collections.Counter(r["counts"]),
        r["programs"],
    )

    def broken(promise, what):
        breaches[promise].append(str(what))

    for promise, what in r["breaches"]:
        broken(promise, what)

    def during(a, b, test=lambda f: True, after=3):
        return [f for f in r["faults"] if f["from"] <= b and a <= f["to"] + after and test(f)]

    def deaths(a, b, url=None, after=5):
        return during(
            a,
            b,
            lambda f: (
                "anchor" in f["node"]
                and (f["deed"] in ("kill", "reboot", "term", "drain") or f["to"] - f["from"] > 30)
                and (not url or r["anchors"][str(urlparse(url).port)] == f["node"])
            ),
            after,
        )

    def outages(a, b):
        return during(
            a,
            b,
            lambda f: f["deed"] == "outage" or r.get("embedded") and "controller" in f["node"],
            10,
        )

    def story(a, b):
        return (
            f"[{clock(a)}+{b - a:.1f} s; "
            + ", ".join(f"{f['deed']} {f['node']}" for f in during(a, b))
            + "]"
        )

    def rationed(a, b, key):
        return [
            q
            for q in r["quotas"]
            if q["asked"] <= b and a <= q["to"] + 1 and q["app"] == programs[key].get("app", "main")
        ]

    def downs(a, b, key):
        return [
            e
            for e in programs[key].get("returns", []) + programs[key].get("downs", [])
            if e["from"] <= b and a <= max(e["to"], e.get("held", 0))
        ]

    def late(a, b, key=None):
        """The wait, less outages and what an operator asked for."""
        a = max(
            [a]
            + [f["to"] for f in outages(a, b)]
            + [e["to"] for e in (downs(a, b, key) if key else [])]
        )
        return (
            b
            - a
            - sum(
                max(0, min(b, q["to"]) - max(a, q["asked"]))
                for q in (rationed(a, b, key) if key else [])
            )
        )

    def refusal(key, a, b, what, url):
        """A 503 with Retry-After must have a reason, come in time, and be true."""
        counts["requests refused"] += 1
        anchor = r["anchors"][str(urlparse(url).port)]
        if not (
            r["overload"]
            or rationed(a - 1, b, key)
            or during(a, b, after=25)
            or any(x[1] > 85 for x in r["busy"] if a - 25 < x[0] < b + 4)
        ):
            broken("Ga", f"refused with no overload, quota or fault: {key} {what} {story(a, b)}")
        if b - a - sum(max(0, min(b, y) - max(a, x)) for x, y in r["lags"]) > 5 and not during(
            a, b, lambda f: f["node"] == anchor and f["deed"] in ("pause", "replace"), 0
        ):
            broken(
                "Ga, known: a refusal is late in a fault"
                if during(a, b)
                else "Ga, known: a refusal is late in a burst"
                if r["overload"]
                else "Ga",
                f"a late refusal: {key} {what} {story(a, b)}",
            )
        if (
            what in places.get(key, {})
            or any(x["id"] == what for x in programs[key].get("tree", {}).values())
            or arrivals.get(what)
        ):
            broken("Gb", f"{key} got {what}, which was refused {story(a, b)}")

    def after_rewind(key, a, entry):
        return '"status": 409' in entry["error"] and any(
            a - 125 < e["to"] <= a + 10 for e in programs[key].get("returns", [])
        )

    # Each program has one history, and all that anybody saw lies on it.
    places, draws = {}, {}
    for key, p in programs.items():
        if not (dump := p.get("dump")):
            continue
        log = dump["log"] = dump["log"] or []
        for what in dump["bad"] or []:
            broken("Da" if "file" in what else "12a" if "clock" in what else "3a", f"{key}: {what}")
        places[key] = ids = collections.defaultdict(list)
        for record in log:
            ids[record["id"]].append(record)
            if draws.setdefault(record["draw"], record["chain"]) != record["chain"]:
                broken("12b", f"{key}: {record} has another's draw")
            if record["kind"] in ("garbled", "intruder"):
                broken("5a" if record["kind"] == "garbled" else "Cc", f"{key}: {record}")
        for id, records in ids.items():
            if len(records) > 1 and id != "cron/fire":
                broken("Ea" if id.endswith("/fire") else "Aa", f"{key}: done twice: {records}")
        for lines in p.get("logs", []):
            numbers = [
                int(line.split()[0]) for line in lines[1:] if re.fullmatch(r"\d+ \w{16}", line)
            ]
            if [f"{n} {log[n]['chain']}" for n in numbers if n < len(log)] != lines[
                1:
            ] or numbers != list(range(numbers[0], numbers[0] + len(numbers)) if numbers else []):
                broken(
                    "1c",
                    f"{key}: logs are off the history: {[line for i, line in enumerate(lines[1:]) if i >= len(numbers) or numbers[i] != numbers[0] + i or numbers[i] >= len(log) or log[numbers[i]]['chain'] not in line][:3]}",
                )
        if "last_logs" in p and log and f"{log[-1]['n']} {log[-1]['chain']}" not in p["last_logs"]:
            broken(
                "22",
                f"{key}: after stop, logs lack its last line: {p['last_logs'][-80:]!r} {story(p['removed_at'], p['removed_at'] + 1)}",
            )
        for upgrade in p.get("upgrades", []):
            counts["upgrades done" if upgrade["done"] else "upgrades refused"] += 1
            if upgrade["refuse"] and (
                upgrade["done"] or any(record["ver"] == str(upgrade["ver"]) for record in log)
            ):
                broken("16", f"{key} runs code that refused its state: {upgrade}")
            if upgrade["done"] and (
                old := [
                    x
                    for x in log
                    if x["wall"] / 1000 > upgrade["at"] and int(x["ver"]) < upgrade["ver"]
                ]
            ):
                broken("16", f"{key} runs old code after {upgrade}: {old[0]}")

    def lies_on(key, record):
        log = programs[key]["dump"]["log"]
        return record["n"] < len(log) and log[record["n"]] == record

    arrivals, answers, by_program = (
        collections.defaultdict(list),
        collections.defaultdict(list),
        collections.defaultdict(list),
    )
    restored = r.get("restored", {"from": 1e18})
    for arrival in r["arrivals"]:
        if arrival["at"] < restored["from"]:
            arrivals[arrival["id"]].append(arrival)
    for answer in r["answers"]:
        answers[answer["op"]].append(answer)

    secrets = {s["value"]: s for s in r["secrets"]}

    def check_effect(key, entry, op, res):
        a, b, got = entry["sent"], entry.get("done", r.get("ended", 1e18)), arrivals[op["id"]]
        where = f"{key} {op} {res} {story(a, b)}"
        if res is not None and (later := [x for x in got if x["at"] > b + 1]):
            broken(
                "7c, known: an anchor stalls"
                if during(
                    a,
                    later[0]["at"],
                    lambda f: "anchor" in f["node"] and f["deed"] in ("pause", "cut"),
                )
                else "7c",
                f"sent after its result: {later} {where}",
            )
        was_copied = any(x <= b and a <= y for x, y in programs[key].get("copied", []))
        counts["effects"] += 1
        root = programs[key].get("root") or programs[key].get("parent") or key
        owner = root if any(s.get("of") == root for s in r["secrets"]) else None
        if op["arg"] == "tool" and owner and "root" in programs[key]:
            return got and broken("93", f"a fork has used a secret: {got} {where}")
        if wrong := [
            x for x in got if x["kind"] == "tool" and secrets[x["secret"]].get("of") != owner
        ]:
            broken("93", f"another's secret: {wrong} {where}")
        if len({x["key"] for x in got}) > 1 and not was_copied:
            broken("7a", f"two keys: {where}")
        if len(got) > (1 if op["arg"] == "once" else 8) and not was_copied:
            broken("7c", f"{len(got)} arrivals: {where}")
        if res is None:
            return
        dead = deaths(a, b, after=6)
        if (
            res.get("status") == 200
            and op["kind"] == "tool"
            and res.get("body") not in [x["key"] for x in got]
        ):
            broken("7c", f"an invented result: {where}")
        elif res.get("status") != 200:
            counts[f"effects: {res.get('status')}"] += 1
            if got and res.get("outcome") != "unknown" and "status" in res and not was_copied:
                broken("7d", f"arrived, and not called unknown: {where}")
            if not (op["arg"] == "once" and (dead or any(x.get("dropped") for x in got))):
                broken("7c", f"gave up after {len(got)} arrivals: {where}")
        elif op["kind"] == "model":
            counts["model answers"] += 1
            mine = [
                x
                for x in answers[op["id"]]
                if res["events"] < len(x["sums"]) and x["sums"][res["events"]] == res["sum"]
            ]
            if not mine:
                broken("Ba", f"the events are of no one answer: {where}")
            elif "error" in res:
                counts[f"model answers broken: {op['arg']}"] += 1
                if not (
                    dead
                    and (op["arg"] == "plain" or op["arg"] == "lei" and res["events"] == op["size"])
                ):
                    broken("50", f"the answer broke: {where}")
            elif res["events"] != (op["count"] or op["size"]):
                broken("Ba", f"a clean end too soon: {where}")
            elif op["arg"] in ("openai", "gemini") and (
                mine[0]["cancels"] > bool(op["count"])
                or op["count"]
                and op["size"] > 30
                and not mine[0]["cancels"]
                and not during(a, b + 3)
            ):
                broken("50", f"{mine[0]['cancels']} cancels: {where}")
            if (
                len(got) > 1
                and not dead
                and not was_copied
                and not during(a, b, lambda f: "anchor" in f["node"] and f["deed"] != "replace")
            ):
                broken(
                    "5a",
                    f"the model was asked {len(got)} times, and no anchor had a fault: {where}",
                )

    borns = collections.defaultdict(set)
    for entry in r["ops"]:
        key, op, record = entry["program"], entry["op"], entry.get("record")
        p, a, b = programs[key], entry.get("due", entry["sent"]), entry.get("done", 0)
        by_program[key].append(entry)
        counts[f"requests: {entry['via']}"] += 1
        counts["requests withdrawn"] += entry.get("withdrawals", 0)
        if record:
            borns[key].add(record["born"])
            if (
                record["id"] != op["id"] + "/later" * op.get("later", False)
                or record["kind"] == "note"
                and record["res"]["sum"] != entry["sum"]
            ):
                broken("5a", f"{key}: {op} got {record}")
            if key in places and b < p["dumped_at"] and not lies_on(key, record):
                broken("3b", f"{key}: {record} is not on its history {story(a, b)}")
            if (
                late(a, b, key)
                - op.get("ms", 0) / 1000 * (op["kind"] == "tool")
                - op.get("size", 0) * 0.04 * (op["kind"] == "model")
                > 30
            ):
                broken(
                    "8a, known: a message waits for room" if r["overload"] else "8a",
                    f"{key}: {op['kind']} by {entry['via']} {story(a, b)}",
                )
            if (
                entry["via"] == "ws"
                and op["kind"] == "note"
                and (met := during(a, b))
                and all(f["node"] in ("controller", "metadata", "store") for f in met)
            ):
                counts["messages in an outage of controllers, metadata or store"] += 1
                if b - a > 12 and not (rationed(a, b, key) or downs(a, b, key) or r["overload"]):
                    broken("27", f"{key}: a message waited {story(a, b)}")
        elif entry.get("refused"):
            refusal(key, a, b, op["id"], entry["url"])
        elif "error" in entry and not entry.get("lenient") and not downs(a, b, key):
            counts["requests that failed"] += 1
            if after_rewind(key, a, entry):
                broken(
                    "Aa, refused and carried out"
                    if any(x["id"] == op["id"] for x in p["tree"].values())
                    else "Aa, known: a 409 after a rewind",
                    f"{key}: {op} {entry['error']} {story(a, b)}",
                )
            elif not (
                deaths(a, b, entry["url"])
                if entry["via"] == "http"
                else entry["away"] > r["window"] - 1
            ):
                broken(
                    "8b" if entry["via"] == "http" else "Aa",
                    f"{key}: {op} by {entry['via']}: {entry['error']} {story(a, b)} {entry.get('trace', entry.get('url'))}",
                )
        own = (places.get(key, {}).get(op["id"]) or [None if op.get("later") else record])[0]
        own = own or next((x for x in p.get("tree", {}).values() if x["id"] == op["id"]), None)
        res = own and own.get("res")
        if op["kind"] in ("tool", "model"):
            if op.get("held") and (
                early := [x for x in arrivals[op["id"]] if x["at"] < p.get("released_at", 1e18)]
            ):
                broken("45", f"{key} is held, and sent {early}")
            check_effect(key, {**entry, "done": own["wall"] / 1000} if own else entry, op, res)
        elif (
            op["kind"] in ("adopt", "disown", "child", "ticket", "alarm", "unalarm")
            and res
            and res.get("status") not in (200, 204)
        ):
            counts[f"{op['kind']}: {res.get('status')}"] += 1
            if (
                op["kind"] == "unalarm"
                and res.get("status") == 404
                or op["kind"] == "child"
                and any(
                    downs(a, own["wall"] / 1000, k)
                    for k, q in programs.items()
                    if q.get("parent") == key
                )
            ):
                continue  # The child was being rewound.
            if (
                op["kind"] == "child"
                and res.get("status") == 424
                and during(a, own["wall"] / 1000, lambda f: "anchor" in f["node"])
                and any(
                    c["words"][:3] == ["upgrade", "--app", "kid"]
                    and c["from"] < own["wall"] / 1000
                    and a < c["to"]
                    for c in r["commands"]
                )
            ):
                continue  # A child keeps no answer through an upgrade.
            broken(
                "40" if op["kind"] in ("adopt", "disown", "child") else "42",
                f"{key}: {op} got {res} {story(a, own['wall'] / 1000)}",
            )
        elif op["kind"] == "child" and res:
            counts["calls to children"] += 1
            seen = json.loads(res["body"])
            for kid in [
                k
                for k, q in programs.items()
                if q.get("parent") == key and q["kid"] == op["arg"] and k in places
            ]:
                if (
                    seen["id"] != op["inner"]["id"]
                    or not lies_on(kid, seen)
                    and own["wall"] / 1000 < programs[kid]["dumped_at"]
                ):
                    broken("40", f"{kid}: {seen} is not on its history {story(a, b)}")
                if op["inner"]["kind"] == "tool":
                    check_effect(kid, entry, op["inner"], seen["res"])
        elif op["kind"] == "timer" and key in places and record:
            due = record["wall"] / 1000 + op["ms"] / 1000
            counts["timers"] += 1
            if res and (res["slept"] < op["ms"] or own["wall"] - res["from"] < op["ms"] - 5):
                broken("12a", f"{key}: early: {op} {own}")
            elif late(due, fired := own["wall"] / 1000 if own else p["dumped_at"]) > 30 + sum(
                f["to"] - f["from"] for f in outages(a, fired)
            ):
                broken("25", f"{key}: timer {op} is late {story(due, fired)}")
    for key, values in borns.items():
        if len(values) > 1:
            broken("Ca", f"{key} had several programs: {values}")
    for born, n in collections.Counter(
        min(v) for k, v in borns.items() if "fork_of" not in programs[k]
    ).items():
        if n > 1:
            broken("Cc", f"{n} lives of a name had one program: {born}")

    for key, contents in [
        (k, {(x["id"], x["sum"]) for x in r["arrivals"] if x["key"] == k})
        for k, n in collections.Counter(x["key"] for x in r["arrivals"]).items()
        if n > 1 or not k
    ]:
        if len(contents) > 1 or not key:
            broken("7b", f"key {key}: {contents}")
    for x in [x for got in arrivals.values() for x in got if x["kind"] == "tool"]:
        newer = [
            s
            for s in r["secrets"]
            if s.get("of") == secrets[x["secret"]].get("of")
            and s["from"] > secrets[x["secret"]]["to"]
            and s["to"] < x["at"] - 2
        ]
        if newer and not during(newer[0]["to"], x["at"]):
            broken("26", f"an old secret at {clock(x['at'])}: {x} after {newer[0]}")

    # Alarms.
    for key, p in programs.items():
        log = p.get("dump", {}).get("log", [])
        if "fork_of" in p:
            continue
        deleted = {x["res"]["of"]: x for x in log if x["kind"] == "unalarm"}
        for x in [x for x in log if x["kind"] == "alarm" and x["res"].get("status") == 200]:
            at, fires = x["res"]["at"] / 1000, places[key].get(x["id"] + "/fire")
            fired = fires[0]["wall"] / 1000 if fires else p["dumped_at"]
            counts["alarms fired"] += bool(fires)
            if fires and fired < at:
                broken("Eb", f"{key}: {fires} is before {x}")
            if x["id"] in deleted:
                if fires and deleted[x["id"]]["wall"] / 1000 < at:
                    broken("42", f"{key}: deleted, and fired: {fires}")
            elif late(at, fired, key) > 30:
                broken(
                    "Ea",
                    f"{key}: alarm {x['id']} {'is late' if fires else 'has not fired'} {story(at, fired)}",
                )
        ticks = [x["wall"] // 1000 for x in log if x["id"] == "cron/fire"]
        times = [t - t % 60 % 7 for t in ticks]
        for i in range(1, len(times) - 1):
            # A firing that was journaled just as a fault began reaches its handler afterwards, beside the one that was missed.
            due = min(times[i - 1] + 7, times[i - 1] // 60 * 60 + 60)
            is_cut = any(abs(f["from"] - due) < 1 for f in r["faults"])
            if times[i] == times[i + 1] and due < times[i] and is_cut:
                times[i] = due
                # The next may be on time, if the program ran again between the missed one and it.
                slot = times[i + 1]
                missed = slot - 1 - (slot - 1) % 60 % 7
                has_run = any(missed < x["wall"] / 1000 < slot for x in log)
                if times[i + 2 : i + 3] == [slot] and due < missed and has_run:
                    times[i + 1] = missed
        if len(set(times)) < len(times):
            broken("42", f"{key}: a schedule fired twice for one time: {ticks}")

    # Sockets.
    for s in r["sockets"]:
        key, a, b = s["program"], s["from"], s.get("to", 1e18)
        counts[
            f"sockets: {'resuming' if s['resumes'] else 'plain'}, {'failed' if 'error' in s else s['ending']}"
        ] += 1
        where = f"{key} {s['name']} {s.get('error', '')} {story(max(a, b - 20), b)} {s.get('trace', '')}"
        if s.get("refused"):
            refusal(key, a, b, s["name"] + "/open", s["url"])
        elif "error" in s and downs(a, b, key):
            if s["resumes"] and "IncompleteReadError" in s["error"]:
                broken("Hb", f"a clean end: {where}")
        elif "error" in s and after_rewind(key, a, s):
            broken("Aa, known: a 409 after a rewind", where)
        elif "error" in s and not (
            s["away"] > r["window"] - 1 if s["resumes"] else deaths(a, b, s["url"])
        ):
            broken("Aa" if s["resumes"] else "8b", where)
        if "error" in s and s.get("code") == 1000:
            broken("9a", where)
        if (
            "error" in s
            and "opened" in s
            and not s["resumes"]
            and not downs(a, b, key)
            and s.get("code") != 1012
            and (dead := deaths(b - 1, b, s["url"], 0))
            and all(f["deed"] in ("term", "drain") for f in dead)
        ):
            broken("15b", f"no code 1012: {where}")
        if (
            "left" in s and "Over" not in s["return"] and not outages(s["left"], b)
        ):  # An outage lengthens the window.
            broken("Ab", where)
        if key not in places or "opened" not in s:
            continue
        ids = places[key]
        seen = [ids[id][0]["n"] if id in ids else None for id in s["ids"]]
        had = [n for n in seen if n is not None]
        closed = ids.get(s["name"] + "/closed")
        if had != sorted(had) or seen[: len(had)] != had or not lies_on(key, s["opened"]):
            broken("5a", f"a gap or a swap: {seen} {where}")
        if (
            "error" not in s
            and s["ending"].startswith("bye")
            and len(had) < len(seen)
            and b < programs[key]["dumped_at"] - 10
        ):
            broken(
                "5b, a clean end"
                if closed and closed[0]["res"]["how"] == "EOF"
                else "5b"
                if s["ending"] == "bye" and not during(b - 3, b + 3)
                else "5b, known: a goodbye is not confirmed",
                f"the last message before a goodbye never came ({s['ending']}), and the program saw {closed and closed[0]['res']}: {where}",
            )
        if not closed and late(b + r["window"] * s["resumes"], programs[key]["dumped_at"]) > 45:
            broken("5b", f"the program never saw the end: {where}")
        if (
            closed
            and closed[0]["res"]["how"] == "EOF"
            and (
                "Over" in s.get("return", "")
                or "error" in s
                and not s["resumes"]
                and s.get("code") not in (1012,)
            )
        ):
            broken("Ab" if s["resumes"] else "9a", f"the program saw a clean end: {where}")
        if (
            closed
            and s["ending"] == "away"
            and "left" in s
            and closed[0]["wall"] / 1000 < s["left"] + r["window"] - 1.5
        ):
            broken(
                "Aa",
                f"the program gave up {closed[0]['wall'] / 1000 - s['left']:.1f} s after the user left: {where}",
            )
    for s in r["suspects"]:
        if s["away"] < r["window"] - 1:
            broken(s["promise"], s["what"] + story(s["from"], s["to"]))

    check_back.judge(
        r,
        SimpleNamespace(
            broken=broken,
            counts=counts,
            during=during,
            outages=outages,
            story=story,
            late=late,
            arrivals=arrivals,
            by_program=by_program,
        ),
    )

    # Forks and the backup have all that was confirmed before they began.
    def has_past(promise, key, log, began, what):
        for entry in by_program[key]:
            if (
                (x := entry.get("record"))
                and entry["done"] < began
                and not (x["n"] < len(log) and log[x["n"]] == x)
            ):
                return broken(promise, f"{what} lacks {x} of {key}")

    for key, p in programs.items():
        if "fork_of" in p and key in places:
            counts["forks"] += 1
            has_past("17", p["fork_of"], p["dump"]["log"], p["fork_began"], key)
            theirs = {x["chain"] for x in programs[p["fork_of"]].get("dump", {}).get("log", [])}
            if fires := [
                x
                for x in p["dump"]["log"]
                if x["kind"] == "fire"
                and x["chain"] not in theirs
                and x["wall"] / 1000 > p["fork_done"] + 1
            ]:
                broken("17", f"{key} got its parent's alarm: {fires}")
            if had := [
                x
                for x in p["dump"]["log"]
                if x["kind"] == "alarm"
                and x["chain"] in theirs
                and f'"{x["id"]}"' in p.get("alarms", {}).get("body", "")
            ]:
                broken("17", f"{key} has its parent's alarms: {had}")
    if "released_at" in restored:
        old_keys = {x["key"]: x for x in r["arrivals"] if x["at"] < restored["from"]}
        for x in [x for x in r["arrivals"] if x["at"] > restored["from"]]:
            counts["effects after the restore"] += 1
            if x["at"] < restored["released_at"] or x["kind"] == "once" and x["key"] in old_keys:
                broken("Fc" if x["at"] < restored["released_at"] else "Fb", x)
        for key, listing in restored.get("turns", {}).items():
            counts["histories restored"] += 1
            had = [
                t for x in programs[key]["listings"] if x["to"] < r["backup"][0] for t in x["turns"]
            ]
            if lost := sorted(
                {t[0] for t in had} - {t["turn"] for t in (listing or {}).get("turns", [])}
            ):
                broken(
                    "96, in a backup",
                    f"the restored {key} lacks the turns {lost[:3]} to {lost[-1]}: {listing and listing['missing']}",
                )
        for key in [key for key, p in programs.items() if p.get("steady")]:
            held, released = restored["held"].get(key), restored["released"].get(key)
            if not held or not released:
                broken("70", f"{key} was not restored")
                continue
            counts["programs restored"] += 1
            has_past("70", key, held["log"] or [], r["backup"][0], "the restored program")
            if released["bad"] or (
                fires := [
                    x
                    for x in held["log"] or []
                    if x["kind"] == "fire" and x["wall"] / 1000 > restored["from"]
                ]
            ):
                broken(
                    "Da" if released["bad"] else "Fc", f"restored {key}: {released['bad'] or fires}"
                )
            ids = collections.Counter(x["id"] for x in released["log"] or [])
            gone = {x["res"]["of"] for x in released["log"] or [] if x["kind"] == "unalarm"}
            for x in released["log"] or []:
                if (
                    x["kind"] == "alarm"
                    and x["id"] not in gone
                    and x["res"]["at"] / 1000 < restored["released_at"]
                    and ids[x["id"] + "/fire"] != 1
                ):
                    broken(
                        "Ea",
                        f"restored {key}: alarm {x['id']} fired {ids[x['id'] + '/fire']} times",
                    )

    def past_promise(c):
        if c["words"][0] not in ("trace", "rewind", "fork") or not (
            flag := {"--turn", "--before"} & set(c["words"])
        ):
            return "26"
        p, n = (
            next(p for p in programs.values() if p["name"] == c["words"][1]),
            int(c["words"][c["words"].index(flag.pop()) + 1]),
        )
        at = next(t[1] for x in p["listings"] for t in x["turns"] if t[0] == n) / 1000
        if re.search("is not kept|no checkpoint from before", c["error"]) and any(
            e["from"] < at < e["to"] + 1.5 for e in p["returns"]
        ):
            return "99, known: the first turns after a rewind"
        return "Hd" if c["words"][0] == "trace" else "99"

    for c in r["commands"]:
        counts["commands"] += 1
        if (
            c["words"][0]
            not in ("up", "upgrade", "drain", "replay", "backup", "build", "rollback", "promote")
            and late(c["from"], c.get("to", 0)) > 30
            and not during(c["to"] - 10, c["to"], lambda f: f["to"] - f["from"] > 20)
        ):
            has_computed = any(
                p["name"] in c["words"][1]
                and any(d["kind"] == "hang" and d["from"] < c["from"] for d in p.get("downs", []))
                for p in programs.values()
            )
            broken(
                "26, known: it replays a long computation" if has_computed else "26",
                f"{' '.join(c['words'])[:80]} was slow {story(c['from'], c['to'])}",
            )
        if "error" in c:
            counts[f"commands that failed: {c['words'][0]}"] += 1
            if not c["may_fail"] and not outages(c["from"], c["to"]):
                broken(
                    past_promise(c),
                    f"{clock(c['from'])} {' '.join(c['words'])[:80]}: {c['error']!r} {story(c['from'], c['to'])}",
                )
    names = {v["name"] for v in r.get("left", [])}
    for name in {
        c["words"][1]
        for c in r["commands"]
        if c["words"][0] == "rm"
        and "error" not in c
        and "-left-" not in c["words"][1]
        and not c["words"][1].startswith("named/")
    } & names:
        broken("22", f"{name} was removed, and is there")
    audit = json.dumps(r.get("audit"))
    for c in [
        c
        for c in r["commands"]
        if c["words"][0] in ("start", "fork") and "error" not in c and r.get("audit")
    ]:
        if f"{c['words'][3]}" not in audit and c["words"][1] not in audit:
            broken("90", f"no entry for {c}")
    for file in glob.glob(f"{logs}/*.log") if logs else []:
        for line in open(file, errors="replace"):
            if "panicked" in line or "diverged" in line or "revoked" in line and "replay" in line:
                broken(
                    "14" if "panicked" in line else "4a",
                    f"{file.split('/')[-1]}: {line[:300].strip()}",
                )

    counts.update(f"fault: {f['deed']} {f['node'].split('-')[0]}" for f in r["faults"])
    counts["faults"], counts["answers taken up again"] = len(r["faults"]), r["resumes"]
    counts["seconds that this script was late"] = round(sum(b - a for a, b in r["lags"]))
    counts["per cent of the cores busy"] = round(
        sum(x[1] for x in r["busy"]) / max(1, len(r["busy"]))
    )
    return breaches, counts


def main(path, logs=None):
    breaches, counts = judge(json.load(open(path)), logs)
    print("; ".join(f"{what} {n}" for what, n in sorted(counts.items())))
    for promise, whats in breaches.items():
        print(f"BROKEN {promise} ({len(whats)}):", *[f"\n    {what[:900]}" for what in whats[:6]])
    print("FAIL" if breaches else "ERROR" if counts["errors of this script"] else "PASS")
    return 1 if breaches else 2 if counts["errors of this script"] else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
