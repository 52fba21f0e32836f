#!/usr/bin/env bash
# Measures PostgreSQL (serializable, 30% on one event) and then Baton on this host, and prints the
# ratio last. Arguments go to `baton bench`. Needs PostgreSQL 15 or later, with pgbench.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
scratch=$(mktemp -d)
chmod 755 "$scratch" # under root, the server runs as the user postgres
trap 'rm -rf "$scratch"' EXIT

MODES=serializable MIXES=30 CLIENTS=${CLIENTS:-1 2 3 4 8 16} \
  "$here/run.sh" "${CORES:-0-$(($(nproc --all) - 1))}" "$scratch" | tee "$scratch/postgres.txt"
if ! grep -q '^final' "$scratch/postgres.txt" || grep '^final' "$scratch/postgres.txt" | grep -qv 'invariants=ok'; then
  echo "PostgreSQL has no result." >&2
  exit 1
fi
postgres=$(awk '/^final/ { print $6 }' "$scratch/postgres.txt" | sort -n | awk '{ v[NR] = $1 } END { print v[int((NR + 1) / 2)] }')

"$here/../../../bin/baton" bench "$@" | tee "$scratch/baton.txt"
result=$(tail -1 "$scratch/baton.txt" | grep -oE '[0-9]+ sold/s.*')
awk -v postgres="$postgres" -v result="$result" \
  'BEGIN { printf "PostgreSQL %d a second; Baton %.1f times that: %s\n", postgres, result / postgres, result }'
