# shellcheck shell=sh
# Sourced by the launchers and by CI.

# Exports JAVA_HOME if $1 is a Java 25 with the tool. Reads its release file, since starting a JVM to ask is slow.
use_jdk() {
  [ -x "$1/bin/$jdk_tool" ] && grep -qs '^JAVA_VERSION="25[."]' "$1/release" && export JAVA_HOME="$1"
}

# Exports JAVA_HOME as the first JDK 25 found, or fails. With the argument java, a runtime will do.
find_jdk() {
  jdk_tool=${1:-javac}
  use_jdk "${JAVA_HOME:-}" && return
  jdk=$(command -v "$jdk_tool") && jdk=$(readlink -f "$jdk") && use_jdk "${jdk%/bin/*}" && return
  [ -x /usr/libexec/java_home ] && use_jdk "$(/usr/libexec/java_home -v 25 2>/dev/null)" && return
  for jdk in \
    /usr/lib/jvm/* \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${SDKMAN_DIR:-${HOME:-}/.sdkman}"/candidates/java/* \
    "${CONDA_PREFIX:-}/lib/jvm" \
    "${HOME:-}/.cache/fabricwise/jdk/lib/jvm"; do
    use_jdk "$jdk" && return
  done
  return 1
}
