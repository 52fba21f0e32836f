#!/usr/bin/env bash
# run.sh MIX|@PROFILE COUNT [-Dw=8] [-Drate=0] [-Dclients=400] [-Dscale=0.005] [-Dt.NAME=VALUE]...
# It needs a built clone, and keeps the generated requests in target/model.
set -euo pipefail
cd "$(dirname "$0")/../../.."
source bin/jdk.sh
"$JAVA_HOME/bin/javac" -proc:none -cp 'target/lib/*' -d target/model journal/prototypes/model/Model.java
exec "$JAVA_HOME/bin/java" @bin/jvm/common.options -Xmx4g -Xmn900m -XX:+UseParallelGC -XX:+UseCompactObjectHeaders -Dbaton.home="$PWD" "${@:3}" \
  -cp 'target/model:target/lib/*' baton.engine.cluster.async.Model "$1" "$2" target/model
