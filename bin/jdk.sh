# Sourced by the other scripts: points JAVA_HOME at a JDK 25 or later, whatever the default is.
find_jdk() {
  local on_path jdk major
  on_path=$(readlink -f "$(command -v javac)" 2>/dev/null || true)
  for jdk in "${JAVA_HOME:-}" "${on_path%/bin/javac}" /usr/lib/jvm/* \
    "${HOME:-}"/.sdkman/candidates/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    [[ -x $jdk/bin/javac && -r $jdk/release ]] || continue
    major=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$jdk/release")
    if ((${major:-0} >= 25)); then
      export JAVA_HOME=$jdk
      return
    fi
  done
  echo "baton: needs JDK 25; install one (for example 'sdk install java 25-tem') or set JAVA_HOME to it." >&2
  exit 1
}
find_jdk
