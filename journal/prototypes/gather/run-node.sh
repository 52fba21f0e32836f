#!/usr/bin/env bash
# BATON_LIB=FOLDER_OF_JARS run-node.sh --index I --peers HOST:PORT,... --workload W --seconds S [--rate R]
# Builds what is missing, runs one process, and ends by itself. src/Options.java lists the other flags.
# W is checkout, onsale or festival, which are generated in the process; another of benchmarks/mixes;
# or the path of a folder with a gen.py.
# BUILD keeps classes, jars and generated lines. HEAP (10g), YOUNG (a fifth of it) and JAVA_OPTIONS go to the JVM.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
lib=${BATON_LIB:?must name the folder with the jars of Baton} root=$here/../../.. build=${BUILD:-${TMPDIR:-/tmp}/gather-build}
for jdk in "${JAVA_HOME:-}" /usr/lib/jvm/* none; do
  grep -qsE '^JAVA_VERSION="(2[5-9]|[3-9][0-9])' "$jdk/release" && break
done
[[ $jdk != none ]] || { echo "Set JAVA_HOME to a JDK 25." >&2; exit 2; }
java=("$jdk/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
  --add-exports=java.base/jdk.internal.vm=ALL-UNNAMED -XX:-OmitStackTraceInFastThrow -XX:-DontCompileHugeMethods
  -XX:+UseParallelGC -XX:-UsePerfData -Duser.language=en -Duser.country=US)

workload= count=8000000 previous=
for argument; do
  case $previous in --workload) workload=$argument ;; --count) count=$argument ;; esac
  previous=$argument
done
case $workload in
  '') sed -n '2,6s/^# //p' "$0" >&2; exit 2 ;;
  checkout | onsale | festival) folder= ;;
  */*) folder=$workload ;;
  *) folder=$root/benchmarks/mixes/$workload ;;
esac
app=${KESTREL:?must name the sources of Kestrel in 0.2.1} jar=$build/kestrel.jar lines=
[[ -z $folder ]] || lines=$build/$(basename "$folder")-$count.lines
[[ -z $folder || ! -d $folder/app ]] || app=$folder/app jar=$build/$(basename "$folder").jar
classes=$build/classes-$(cat "$here"/src/*.java | cksum | cut -d' ' -f1)

mkdir -p "$build"
(
  flock 9
  [[ -f $classes/Node.class ]] || "$jdk/bin/javac" -proc:none -d "$classes" -cp "$lib/*" "$here"/src/*.java
  [[ -f $jar ]] || "${java[@]}" -cp "$lib/*" baton.cli.Main compile "$app" -o "$jar" >/dev/null
  if [[ -n $lines && ! -f $lines ]]; then
    python3 -B "$folder/gen.py" --seed 1 --count "$count" >"$lines.part"
    mv "$lines.part" "$lines"
  fi
) 9>"$build/lock"

# shellcheck disable=SC2086
exec "${java[@]}" "-Xms${HEAP:-10g}" "-Xmx${HEAP:-10g}" -XX:NewRatio=4 ${YOUNG:+"-Xmn$YOUNG"} -XX:-UseAdaptiveSizePolicy -XX:MaxTenuringThreshold=1 \
  -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders -XX:+ExitOnOutOfMemoryError ${JAVA_OPTIONS:-} \
  -cp "$classes:$lib/*" Node --jar "$jar" ${lines:+--lines "$lines"} "$@"
