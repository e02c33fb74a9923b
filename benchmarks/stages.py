#!/usr/bin/env python3
"""stages.py DIR: where the events that DW_TRACE=DIR followed spent their time, in microseconds."""
import bisect, collections, glob, sys
ORDER = "due said a_read e_read e_turn e_submit batch e_release a_heard a_write got".split()
events, batches = collections.defaultdict(dict), collections.defaultdict(list)
for path in glob.glob(sys.argv[1] + "/*"):
    for line in open(path):
        if len(words := line.split()) != 4: continue
        stage, key, at = words[0], words[1], int(words[2]) * 1e6 + int(words[3]) / 1e3
        if stage == "batch": batches[path].append(at)
        else: events[key]["twice" if stage in events[key] else stage] = at
        if stage == "e_submit": events[key]["log"] = path
rows = []
for e in events.values():
    if "twice" in e or len(e) != len(ORDER): continue
    log = batches[e["log"]]
    e["batch"] = min(e["e_release"], log[min(bisect.bisect(log, e["e_submit"]), len(log) - 1)])
    rows.append([e[b] - e[a] for a, b in zip(ORDER, ORDER[1:])] + [e["got"] - e["due"]])
rows.sort(key=lambda row: row[-1])
print("     ", *(f"{name:>9}" for name in ORDER[1:] + ["all"]))
for name, share in ("p50", .5), ("p99", .99):
    print(f"{name:5}", *(f"{sorted(column)[int(len(rows) * share)]:9.0f}" for column in zip(*rows)))
tail = rows[int(len(rows) * .985):int(len(rows) * .995)]
print("tail ", *(f"{sum(column) / len(tail):9.0f}" for column in zip(*tail)))
