# Shared set-up for scripts on real switches, taken from N683 and N686. Source it, and then frr_fabric_lib.sh or ovs_fabric_lib.sh.
set -u
[ -x ./fabricwise ] || { echo "set-up failed: run this from the project's root"; exit 2; }
# Private network, mount and process namespaces: everything ends with the script.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -mnpf --kill-child --mount-proc bash "$0" "$@"
CONTROL=; [ "${1:-}" != --control ] || CONTROL=1
export FABRICWISE_JAVA_OPTS=${FABRICWISE_JAVA_OPTS:--Xmx500m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-UsePerfData}
T=/var/tmp/fw; mkdir -p /run/netns; mount -t tmpfs none /run/netns; mount -t tmpfs none /var/tmp; mkdir -p $T/files; ip link set lo up
export XDG_STATE_HOME=$T XDG_CONFIG_HOME=$T
trap '[ -z "${KEEP_LOGS:-}" ] || { mkdir -p "$KEEP_LOGS"; cp -r $T/*.log $T/*.json $T/inventory $T/files "$KEEP_LOGS" 2>/dev/null; }' EXIT
die() { echo "set-up failed: $*"; exit 2; }
await() { local what=$1 end=$((SECONDS + 100)); shift; until "$@"; do [ $SECONDS -lt $end ] || die "$what"; sleep 0.3; done; }
hook() { ! declare -F $1 >/dev/null || $1; }
on() { ip netns exec "$1" "${@:2}"; }
spawn() { ip netns exec "$1" "${@:3}" >>"$T/$2.log" 2>&1 </dev/null & echo $! >"$T/$2.pid"; disown; }
space() { ip netns add $1 || die "no namespace"; on $1 ip link set lo up; }
cable() { on $1 ip link add name $2 up type veth peer name $4 netns $3; on $3 ip link set dev $4 up; }
managed() { space $1; cable $1 mgmt ops $1; on ops ip link set dev $1 master lan; on $1 ip addr add 192.0.2.$2/24 dev mgmt; }
fw() { on ops ./fabricwise "$@" --cluster $T/cluster; }
adapter() { spawn $1 "$1-$2" ./fabricwise adapter "${@:2}" --cluster $T/cluster; }
recorder() {
  space ops; on ops ip link add name lan up address 02:00:00:00:01:00 type bridge; on ops ip addr add 192.0.2.100/24 dev lan
  ./fabricwise init --cluster $T/cluster a=192.0.2.100:7170 >$T/init.log 2>&1 || die init
  spawn ops node ./fabricwise serve --cluster $T/cluster/hosts/a; await "the recorder does not start" grep -qs listening $T/node.log
}
HOSTS=$(seq 10 15 235); PROBES='20 72 140 222'; PING=; SINCE=; ASK='11 22'
give() { for i in $HOSTS $PROBES; do echo "addr add $2.$i/$3 dev eth0"; done | on $1 ip -batch -; }
probes() { for n in 11 22; do echo probe $n $(for i in $PROBES; do echo 10.1.$n.$i; done) ${PROBE_OPTIONS:-}; done >>$T/inventory; }
lost() { for i in $HOSTS; do { on h11 ping -nc1 -W2 $PING -I 10.1.11.$i 10.1.22.${TARGET:-$i} &>/dev/null || echo; } & done | wc -l; }
healthy() { [ "$(lost)" = 0 ]; }
why() { fw why $ASK ${SINCE:+--since $SINCE} "$@"; }
is() { jq -e "$@" $T/answer.json >/dev/null; }
settled() { why --json >$T/answer.json 2>>$T/why.log; is '.verdict and all(.missing[]; .reason | IN("lagging", "gap", "in_flight", "unreachable") | not)'; }
probing() { sleep 2; SINCE=$(date -u -d '-4 seconds' +%FT%TZ); settled && is '.context.traffic.delivered > 0'; }
brief() { jq -c '{verdict, complete, confirmed, loss: (.loss | if . then {at, share, evidence, ended} else null end), causes: [.causes[]? | [.change, .text // .event // .relation] | map(values) | join(" ")], missing: [.missing[]? | .device + ":" + .reason] | unique}' $T/answer.json; }
ask() { for _ in 1 2 3 4; do settled && break; sleep 2; done; is .verdict || die "no answer"; why 2>&1 | head -${SHOW:-45}; }
start() {
  recorder; build; await "the healthy network loses pings" healthy; sleep 5; await "nothing is recorded" probing
  sleep ${WARM:-2}; SINCE=$(date -u +%FT%TZ); sleep 6; await "nothing is recorded" settled  # The start-up is left out of the window.
  echo "before: $(lost) of $(wc -w <<<"$HOSTS") lost; $(brief)"; cp $T/answer.json $T/before.json
}
wrong() { [ $DEAD -gt 0 ] && is '.complete and .verdict == "no_fault"'; }
run() {
  start; fault; sleep ${SETTLE:-5}; DEAD=$(lost); sleep 4; ask
  if wrong; then echo "WRONG: $DEAD of $(wc -w <<<"$HOSTS") lost; $(brief)"; exit 1; fi
  echo "not wrong: $DEAD of $(wc -w <<<"$HOSTS") lost; $(brief)"
}

