#!/usr/bin/env bash
# A few seconds of each profile in the named groups, one line for each rate. The profiles of a group
# share a cluster, so that only the first waits for the JIT. The rates suit a 32-core host.
#   benchmarks/profiles.sh tickets contention gentle transfers tpcc chains loops
set -uo pipefail
cd "$(dirname "$0")/.."
scratch=$(mktemp -d)
trap 'down; rm -rf "$scratch"' EXIT

down() {
  [[ ! -d $scratch/cluster ]] || bin/baton cluster down --dir "$scratch/cluster" >/dev/null
  rm -rf "$scratch/cluster"
}

up() {
  down
  bin/baton cluster up "examples/$1/src/main/java" --workers "${WORKERS:-10}" \
    --dir "$scratch/cluster" --port "${PORT:-9000}" >/dev/null
}

# PROFILE SCALE WARM_UP_SECONDS RATES [FLAG...]
run() {
  echo "$1, scale $2${5:+ ${*:5}}"
  timeout 150 bin/baton bench --running "$scratch/cluster" --out "$scratch" --profile "$1" \
    --scale "$2" --warmup "$3" --rate "$4" --seconds 5 --in-flight 30000 "${@:5}" \
    2>&1 | awk '
    /^offered/ { line = " " $2 " " $4 }
    /p50.*p99.9/ && line && !/^ *long/ { match($0, /p50[^,]*, p99[^,]*/); waits = substr($0, RSTART, RLENGTH) }
    /^  CPU/ { cpu = $2 }
    /a request sent/ { print line, waits ",", cpu " us,", $7 " B," \
      " returns " $(NF - 3) "-" $(NF - 1) }
    /^audit/ { audit = $2 }
    END { print " audit", audit ? audit : "not reached" }'
}

for group in "$@"; do
  case $group in
    tickets)
      up kestrel
      run uniform 0.1 25 200000,320000
      run checkout 0.1 5 150000,260000
      run express 0.1 10 150000,260000
      run all-hot 0.05 5 60000,90000,140000
      ;;
    contention)
      up kestrel
      run stadium 0.1 20 80000,160000,260000
      run pick 0.1 10 20000,50000,100000,160000
      ;;
    gentle)
      up kestrel
      run checkout 0.05 25 50000
      run checkout-with-long 0.05 5 50000
      run checkout 0.01 10 20000,60000 --batch 1
      run checkout 0.01 5 1000
      ;;
    transfers)
      up transfers
      run transfers 1 15 210000,320000
      run transfers-setters 1 10 110000,220000
      ;;
    tpcc) up tpcc && run tpcc 1 35 40000,52000,70000 ;;
    chains) up chains && run chains 1 25 155000,220000 ;;
    loops)
      up loops
      run loops-100 0.1 5 100
      run loops-1000 0.1 0 100
      ;;
    *) echo "There is no group $group." >&2 && exit 1 ;;
  esac
done
