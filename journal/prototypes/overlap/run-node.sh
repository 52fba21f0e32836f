#!/usr/bin/env bash
# run-node.sh --index I --peers host:port,... --workload W --seconds S [--rate R] [--bind ADDRESS] [--count N] [--check]
# BATON_LIB is the folder of Baton's jars, and JAVA_HOME a JDK 25. src/Options.java has the other flags.
# W is one of benchmarks/mixes. --count sizes its population and bounds its load, as for gen.py.
# checkout, onsale and festival are generated in the process, unless --gen-py is given. --prepare only builds.
# Optional: BUILD (a folder for classes and generated load), HEAP (4g), YOUNG (1g), JAVA_OPTS.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
root=$here/../../.. lib=${BATON_LIB:?the folder of the Baton jars}
for jdk in "${JAVA_HOME:-}" /usr/lib/jvm/* none; do
  grep -qsE '^JAVA_VERSION="(2[5-9]|[3-9][0-9])' "$jdk/release" && break
done
[[ $jdk != none ]] || { echo "Set JAVA_HOME to a JDK 25." >&2; exit 2; }
bin=$jdk/bin/
build=${BUILD:-${TMPDIR:-/tmp}/overlap-build}
workload=checkout count='' seed=1 peers='' generated='' prepare='' flags=()
while (($#)); do
  case $1 in
    --workload) workload=$2; shift ;;
    --count) count=$2; shift ;;
    --seed) seed=$2; shift ;;
    --peers) peers=$2; shift ;;
    --gen-py) generated=1 ;;
    --prepare) prepare=1 ;;
    *) flags+=("$1") ;;
  esac
  shift
done
folder=$root/benchmarks/mixes/$workload commas=${peers//[^,]/}
[[ $workload =~ ^(checkout|onsale|festival)$ ]] || generated=1
[[ -n $count ]] || count=$((generated ? 6000000 : ${#commas} < 9 ? 3000000 * (${#commas} + 1) : 30000000))
app=$folder/app
[[ -d $app ]] || app=${KESTREL:?must name the sources of Kestrel in 0.2.1}
classes=$build/classes-$(cat "$here"/src/*.java | cksum | cut -d' ' -f1)
jar=$build/$workload.jar lines=$build/$workload-$seed-$count.ndjson
java=("${bin}java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
  --add-exports=java.base/jdk.internal.vm=ALL-UNNAMED -XX:-OmitStackTraceInFastThrow -XX:-DontCompileHugeMethods
  -Duser.language=en -Duser.country=US -XX:-UsePerfData)

mkdir -p "$build"
(
  flock 9
  [[ -d $classes ]] || { "${bin}javac" -proc:none -d "$classes.new" -cp "$lib/*" "$here"/src/*.java; mv "$classes.new" "$classes"; }
  [[ -f $jar ]] || "${java[@]}" -cp "$lib/*" baton.cli.Main compile "$app" -o "$jar" >/dev/null
  [[ -z $generated || -f $lines ]] || { python3 -B "$folder/gen.py" --seed "$seed" --count "$count" >"$lines.new"; mv "$lines.new" "$lines"; }
) 9>"$build/lock"
[[ -z $prepare ]] || exit 0

export GLIBC_TUNABLES=glibc.malloc.hugetlb=1 # Huge pages for the store.
# shellcheck disable=SC2086
exec "${java[@]}" "-Xms${HEAP:-4g}" "-Xmx${HEAP:-4g}" "-Xmn${YOUNG:-1g}" -XX:MaxDirectMemorySize=16g -XX:+UseParallelGC \
  -XX:-UseAdaptiveSizePolicy -XX:MaxTenuringThreshold=1 -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages \
  -XX:+UseCompactObjectHeaders -XX:+ExitOnOutOfMemoryError ${JAVA_OPTS:-} -cp "$classes:$lib/*" Node \
  --jar "$jar" --workload "$workload" --count "$count" --seed "$seed" --peers "$peers" ${generated:+--lines "$lines"} "${flags[@]}"
