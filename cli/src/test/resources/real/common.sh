# What every case may call. $W is the case's folder, and the current one holds the watched files.
set -euo pipefail
cd "$W/files"

# on NODE COMMAND...: runs it in that node's namespace.
on() { ip netns exec "${W##*/}-$1" "${@:2}"; }

# cable NODE PORT NODE PORT
cable() {
  on "$1" ip link add "$2" up type veth peer name "$4" netns "${W##*/}-$3"
  on "$3" ip link set "$4" up
}

# edit FILE SED_SCRIPT: saves it, and fails if that changed nothing.
edit() {
  local before
  before=$(cat "$1")
  sed -i -E "$2" "$1"
  [ "$before" != "$(cat "$1")" ] || { echo "'$2' changes nothing in $1" && false; }
}

# append FILE LINE...
append() { printf '%s\n' "${@:2}" >>"$1"; }

forget_neighbours() { for rack in 11 22; do on "host-$rack" ip neighbour flush all; done; }

# address RACK HOST
address() { if [ "${FAMILY:-4}" = 6 ]; then echo "fd00:0:0:$1::$2"; else echo "10.1.$1.$2"; fi; }
subnet() { if [ "${FAMILY:-4}" = 6 ]; then echo "fd00:0:0:$1::/64"; else echo "10.1.$1.0/24"; fi; }

HOSTS=$(seq 10 15 235)
PROBES='20 70 140 220'

# add_hosts RACK PREFIX_LENGTH
add_hosts() {
  local flags=
  [ "${FAMILY:-4}" = 4 ] || flags=nodad
  for host in $HOSTS $PROBES; do
    echo "address replace $(address "$1" "$host")/$2 dev eth0 $flags"
  done | on "host-$1" ip -batch -
}

# describe_rack RACK SWITCH:PORT
describe_rack() {
  echo "rack $1 $(subnet "$1") $2"
  echo probe "$1" $(for host in $PROBES; do address "$1" "$host"; done)
}

# Each of sixteen hosts of rack 11 pings one of rack 22. Prints how many got no answer.
# Open vSwitch hashes pairs of like-numbered hosts onto one path. With TARGET, all ping that host.
lost_pings() {
  for host in $HOSTS; do
    { on host-11 ping -nc1 -W1 ${PING:-} -I "$(address 11 "$host")" "$(address 22 "${TARGET:-$host}")" &>/dev/null || echo; } &
  done | wc -l
}
