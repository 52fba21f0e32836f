#!/usr/bin/env bash
# Times the storage of a sale by itself. Arguments go to StoreTrial; try --help.
# HEAP is the JVM's. MEMORY, such as 600M, also limits the page cache; it needs root and cgroup v1.
# With LOAD_FREELY=1 that limit applies only once the buyers are loaded.
set -euo pipefail
home=$(dirname "$(dirname "$(readlink -f "$0")")")
source "$home/bin/jdk.sh"
"$home/bin/baton" --version >/dev/null
folder=$(mktemp -d)
group=
trap 'rm -rf "$folder"; [[ -z $group ]] || { sleep 2; rmdir "$group"; }' EXIT

if [[ -n ${MEMORY:-} ]]; then
  group=/sys/fs/cgroup/memory$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup)/store-trial-$$
  mkdir "$group"
  limit="for try in 1 2 3 4 5; do sync -f $folder; echo $MEMORY >$group/memory.limit_in_bytes && exit; done; exit 1"
  if [[ -n ${LOAD_FREELY:-} ]]; then set -- "$@" --after-loading "$limit"; else sh -c "$limit"; fi
fi
(
  [[ -z $group ]] || echo "$BASHPID" >"$group/cgroup.procs"
  # shellcheck disable=SC2086
  exec "$JAVA_HOME/bin/java" "@$home/bin/jvm/common.options" "@$home/bin/jvm/worker.options" \
    "-Xms${HEAP:-4g}" "-Xmx${HEAP:-4g}" -XX:ParallelGCThreads=2 ${BATON_JAVA_OPTS:-} \
    -cp "$home/target/lib/*" baton.benchmarks.store.StoreTrial "$folder" "$@"
)
