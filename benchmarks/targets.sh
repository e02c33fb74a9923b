#!/usr/bin/env bash
# Measures each aim for CPU and delay on one machine of 32 cores, after `make build`.
#
#   targets.sh [cost | headroom | agents | overload]...      all four, if none is named
#
# ROUNDS is how many runs make a median, and DURATION shortens them. With BASELINE, the path of
# another `driftwood`, `cost` takes turns with that too. Clusters live in target/lab, which must be
# on a real disk.
set -euo pipefail
cd "$(dirname "$0")/.."
rounds=${ROUNDS:-3}
duration=${DURATION:+--duration $DURATION}

# CPU against native, added delay, and the journal's bytes.
cost() {
  local run="workloads/one-executor.json --cpus 24-31 $duration"
  benchmarks/compare.py "$rounds" "native: $run --native" "driftwood: $run --replicated" \
    ${BASELINE:+"baseline: $run --replicated --driftwood $BASELINE"}
}

headroom() {
  local run="workloads/one-executor.json --cpus 16-31 --programs 532 --heap-mb 2 $duration"
  benchmarks/compare.py "$rounds" "four times the load: $run --replicated"
}

agents() {
  benchmarks/compare.py "$rounds" "agents: workloads/agents.json --replicated $duration"
}

# Two cores carry 130 to 180 of these harnesses.
overload() {
  benchmarks/surge.py 30-31 20-29 20 330 "${DURATION:-300}"
}

[ $# -gt 0 ] || set -- cost headroom agents overload
for aim; do
  case $aim in
    cost | headroom | agents | overload) "$aim" ;;
    *) echo "error: there is no aim called $aim" >&2 && exit 2 ;;
  esac
done
