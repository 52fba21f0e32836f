#!/usr/bin/env bash
# Kestrel's own classes as javac leaves them, on one thread, with no disk, network or rollback.
#   benchmarks/peers/plain-java/run.sh [BUYERS [REQUESTS]]
# The defaults need 8 GB of memory. Scale 1 has 40000000 buyers, and needs HEAP=60g.
set -euo pipefail
home=$(cd "$(dirname "$0")/../../.." && pwd)
source "$home/bin/jdk.sh"
classes=$(mktemp -d)
trap 'rm -rf "$classes"' EXIT

"$JAVA_HOME/bin/javac" -d "$classes" "$home/benchmarks/peers/plain-java/PlainCheckouts.java" \
  -sourcepath "$home/sdk/api/src/main/java:$home/examples/kestrel/src/main/java"
"$JAVA_HOME/bin/java" "-Xms${HEAP:-8g}" "-Xmx${HEAP:-8g}" -XX:+UseParallelGC -XX:+AlwaysPreTouch \
  -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders \
  -cp "$classes" PlainCheckouts "${1:-400000}" "${2:-2000000}"
