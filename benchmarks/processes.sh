#!/usr/bin/env bash
# The main job on one `baton worker --processes FIRST`. With a SECOND above zero, another command of that many processes
# joins in the run's fifth second, and is sent SIGTERM once they have all caught up and ten more seconds have passed.
#   benchmarks/processes.sh FIRST SECOND [FLAGS OF bench...]
set -euo pipefail
cd "$(dirname "$0")/.."
first=$1 second=$2 port=${PORT:-9000}
shift 2
scratch=$(mktemp -d)
workers=()
trap 'kill -KILL "${workers[@]}" 2>/dev/null || true; bin/baton cluster down --dir "$scratch/log" >/dev/null; rm -rf "$scratch"' EXIT

# NAME COUNT FIRST_PORT
start() {
  bin/baton worker --name "$1" --processes "$2" --port "$3" --address "127.0.0.1:$(($3 + 300))" --log "$log" --dir "$scratch/$1" \
    --expect-workers "$first" --set "rehearsalSeconds=0" >"$scratch/$1.txt" 2>&1 &
  workers+=($!)
}

# COUNT FIRST_PORT
urls() { seq -f 'http://127.0.0.1:%g' -s "${3:-,}" "$2" $(($2 + $1 - 1)); }

await_ready() {
  for url in $(urls "$1" "$2" ' '); do
    until curl -sf -o /dev/null "$url/startupz"; do sleep 0.5; done
  done
}

grow_and_shrink() {
  until grep -q 'fault from outside' "$scratch/bench.txt"; do kill -0 "$bench" && sleep 0.2; done
  SECONDS=0
  start b "$second" $((port + 2000))
  await_ready "$second" $((port + 2000))
  echo "$second more workers had caught up after $SECONDS s"
  sleep 10
  SECONDS=0
  kill "${workers[1]}"
  wait "${workers[1]}" || true
  echo "They had all left $SECONDS s after SIGTERM"
}

application=examples/kestrel/src/main/java
bin/baton cluster up $application --log-only --dir "$scratch/log" --port "$port" >/dev/null
log=$(grep -oE '127\.0\.0\.1:[0-9]+' "$scratch/log/cluster.json" | sort -u | paste -sd , -)
bin/baton init $application --log "$log" >/dev/null
start a "$first" $((port + 1000))
await_ready "$first" $((port + 1000))

((second == 0)) || set -- "$@" --fault outside@5
touch "$scratch/bench.txt"
bin/baton bench --urls "$(urls "$first" $((port + 1000)))" --out "$scratch/out" "$@" 2>&1 | tee "$scratch/bench.txt" &
bench=$!
((second == 0)) || grow_and_shrink
wait "$bench"
grep -h '^\(\[0\] \)\?[^[]*entered generation' "$scratch/a.txt" | cut -c 1-160
