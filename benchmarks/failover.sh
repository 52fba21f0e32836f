#!/usr/bin/env bash
# Four faults under load, in one audited cluster's life: the hot event's worker and the leader die with
# their disks, the hot event's worker freezes, and a log node dies with its disk. Each takes about 35 s.
# The last lines give the worst time of each, and in brackets every run's.
#   benchmarks/failover.sh RATE [REPEATS [FLAG OF BENCH...]]    # RATE: 70% of the peak
# WORKERS (12), SCALE (0.1) and FAULTS change the rest.
set -euo pipefail
cd "$(dirname "$0")/.."
rate=${1:?Give the rate, in requests a second.}
repeats=${2:-5}
read -ra faults <<<"${FAULTS:-kill:hot kill:leader freeze:hot kill:log}"

rates=$(printf "$rate,%.0s" $(seq $((repeats * ${#faults[@]}))))
timed=$(printf '%s@4,' "${faults[@]}")
# 4 s of usual waits, then 10 s to recover, then the 5 s that p99 must stay normal.
exec bin/baton bench --workers "${WORKERS:-12}" --scale "${SCALE:-0.1}" --warmup 20 --seconds 20 \
  --rate "${rates%,}" --fault "${timed%,}" "${@:3}"
