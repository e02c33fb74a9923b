#!/bin/bash
# One turn of the comparison with v0.1.0, in the checkout that it is run in. A build that has switches then tries them.
w=$(mktemp --suffix .json)
python3 -c "
import json
w = json.load(open('workloads/crash-at-peak.json')) | {'duration_s': 52, 'heap_mb': [10, 30]}
for fault, at in zip(w['faults'], (32, 43)): fault |= {'at_s': at, 'for_s': 6}
json.dump(w, open('$w', 'w'))"
timeout 150 target/release/driftwood-lab run $w --replicated --json 2>$w.log | python3 -c "
import json, sys
r = json.load(sys.stdin)
d = r['delay_outside_faults']['event']
print('peak', r['passed'], round(r['events_per_s']), 'us', round(r['cpu_us_per_event']), 'ms', d['p50_ms'], d['p99_ms'], 'worst', r['worst_stall_ms'], [(it['victims'], round(it['victim_stall_ms']), round(it['bystander_stall_ms'])) for it in r['faults']], 'rss', round(r['roles']['executor']['peak_rss_mb']))" || tail -c 500 $w.log
[ -f crates/switches.rs ] || exit 0
echo >> target/turn
u=$(echo "x=0 window=1 window=1,gap=20,rests=4" | cut -d' ' -f$(wc -l < target/turn))
timeout 170 python3 -m benchmarks.cost.switching workloads/full-executors.json 12 9:$u 9:$u 9:$u 5: 4:pace=4 4:pace=4,cohorts=4 4:pace=4,cohorts=2 4:pace=4,cohorts=6,gathers=1500 4:pace=4,batch=12 \
  4:pace=3 4:pace=3,cohorts=4,gathers=1500 4:pace=2 4:pace=1 4:pace=1,batch=12 4:pace=4 4:pace=4,chain=8 -- --programs 399 --heap-mb 10-30 2>&1 | tail -c 1700
exit 0
