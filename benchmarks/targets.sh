#!/usr/bin/env bash
# Measures each aim for CPU and delay on one machine of 32 cores, after `make build`.
#
#   targets.sh [cost | tool-loop | dirty-heaps | agents | stalls | sleepers | headroom | overload]...      all, if none is named
#
# ROUNDS is how many runs make a median, and DURATION shortens them. With BASELINE, the path of
# another `driftwood`, most take turns with that too. Clusters live in target/lab, which must be
# on a real disk.
set -euo pipefail
cd "$(dirname "$0")/.."
rounds=${ROUNDS:-3}
duration=${DURATION:+--duration $DURATION}

cases=()

# add LABEL WORKLOAD [ARGUMENT]...
add() {
  local run="workloads/$2.json $duration ${*:3} --replicated"
  cases+=("$1: $run" ${BASELINE:+"$1-old: $run --driftwood $BASELINE"})
}

add_native() {
  cases+=("$1-native: workloads/$2.json $duration ${*:3} --native")
}

play() {
  benchmarks/compare.py "$rounds" "${cases[@]}"
  cases=()
}

cost() {
  add_native one one-executor --cpus 24-31
  add one one-executor --cpus 24-31
  cases+=("one-0ms: workloads/one-executor.json $duration --cpus 24-31 --replicated --max-delay 0ms")
  play
}

tool-loop() {
  add_native tool tool-loop
  add tool-calm tool-loop --no-faults
  add tool tool-loop
  play
}

dirty-heaps() {
  add_native dirty dirty-heaps
  add dirty dirty-heaps
  play
}

agents() {
  add_native agents agents
  add agents agents --no-faults
  play
}

stalls() {
  for workload in drain full-executors workers; do add "$workload" "$workload"; done
  play
}

sleepers() {
  add idle idle
  add idle-200 idle --programs 200
  play
}

headroom() {
  local run="workloads/one-executor.json --cpus 16-31 --programs 532 --heap-mb 2 $duration"
  benchmarks/compare.py "$rounds" "four times the load: $run --replicated"
}

# Two cores carry 130 to 180 of these harnesses.
overload() {
  benchmarks/surge.py 30-31 20-29 20 330 "${DURATION:-300}"
}

[ $# -gt 0 ] || set -- cost tool-loop dirty-heaps agents stalls sleepers headroom overload
for aim; do
  case $aim in
    cost | tool-loop | dirty-heaps | agents | stalls | sleepers | headroom | overload) "$aim" ;;
    *) echo "error: there is no aim called $aim" >&2 && exit 2 ;;
  esac
done
