#!/usr/bin/env bash
# As root, in a network namespace of its own: run.sh RELEASE ONE_WAY_MICROS 'SECONDS IN_FLIGHT INPUT_MB_S DELTA_MB_S'...
here=$(dirname "$(readlink -f "$0")") release=$1 micros=$2; shift 2
source "$release/bin/jdk.sh"
export BATON_NO_BUILD=1
work=$(mktemp -d) nodes=127.0.0.1:9100,127.0.0.1:9110,127.0.0.1:9120
trap 'kill -9 $(jobs -p); wait 2>/dev/null; nft delete table ip delay 2>/dev/null; rm -rf "$work"' EXIT
if ((micros > 0)); then
  gcc -O2 -pthread -o "$work/delay" "$here/delay.c"
  setpriv --regid 54321 --clear-groups "$work/delay" "$micros" 9200:9100 9210:9110 9220:9120 &
  nft 'table ip delay { chain out { type nat hook output priority -100; meta skgid != 54321 tcp dport { 9100, 9110, 9120 } redirect to tcp dport map { 9100 : 9200, 9110 : 9210, 9120 : 9220 }; }; }'
fi
for node in ${nodes//,/ }; do
  BATON_JAVA_OPTS=$LOG_OPTS XDG_STATE_HOME=$work/state-$node "$release/bin/baton" log --log $nodes --address "$node" --dir "$work/$node" >"$work/$node.txt" 2>&1 &
done
until (($(grep -l 'serves at' "$work"/*.txt | wc -l) == 3)); do sleep 0.2; done
for run in "$@"; do
  read -ra words <<<"$run"
  echo "$(basename "$release") $micros $run: $("$JAVA_HOME/bin/java" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp "$release/lib/*" "$here/Appends.java" $nodes "${words[@]}" 2>&1 | tail -1)"
done
