#!/bin/bash
# Makes the recording that Frr10Test replays. Run it as root in a throwaway machine or container:
#   record.sh | gzip -9n >frr-10.3.txt.gz
# Leaves a and b have racks 0 and 1. Their sessions with x are numbered, and those with y are not.
# A line is "step NAME", or a router, a feed and in Base64 what that sent during the step.
set -eu
W=$(mktemp -d -p /var/tmp); chmod 755 "$W"; cd "$W"
on() { ip netns exec "$@"; }
cable() { on $1 ip link add name $2 up type veth peer name $1 netns $2; on $2 ip link set dev $1 up; }
for node in a b x y h; do ip netns add $node; on $node ip link set lo up; done
for leaf in a b; do for far in x y h; do cable $leaf $far; done; done

start() { # ROUTER NUMBER INTERFACE_LINES BGP_LINES
  mkdir $1; : >$1/vtysh.conf; chown -R frr:frr $1
  on $1 socat -u TCP-LISTEN:1790 CREATE:$1.bmp >&2 &
  for daemon in mgmtd zebra staticd 'bgpd -M bmp'; do
    on $1 sh -ec 'for path in /etc/frr /run/frr /var/lib/frr; do mount --bind "$0" $path; done; exec "$@"' \
      "$W/$1" /usr/lib/frr/$daemon -P 0 >&2 &
    sleep 0.7
  done
  printf '%b\n' 'frr defaults datacenter' "$3" "router bgp 6500$2" \
    " bgp router-id 192.0.2.$2" ' bgp bestpath as-path multipath-relax' ' neighbor UP peer-group' \
    ' neighbor UP remote-as external' ' neighbor UP timers connect 1' "$4" ' bmp targets fabricwise' \
    '  bmp monitor ipv4 unicast pre-policy' '  bmp monitor ipv4 unicast post-policy' \
    '  bmp connect 127.0.0.1 port 1790 min-retry 100 max-retry 2000' ' exit' exit >$1.conf
  vtysh --vty_socket "$W/$1" --config_dir "$W/$1" -f $1.conf >&2
}
address() { echo "interface $1\n ip address $2\nexit"; }
peers() { printf ' neighbor %s peer-group UP\\n' "$@"; }
start a 1 "$(address x 10.255.0.1/31)\n$(address h 10.0.0.1/24)" "$(peers 10.255.0.0 'y interface') network 10.0.0.0/24"
start b 2 "$(address x 10.255.0.3/31)\n$(address h 10.0.1.1/24)" "$(peers 10.255.0.2 'y interface') network 10.0.1.0/24"
start x 3 "$(address a 10.255.0.0/31)\n$(address b 10.255.0.2/31)" "$(peers 10.255.0.1 10.255.0.3)"
start y 4 '' "$(peers 'a interface' 'b interface')"

declare -A sent
step() { # NAME SECONDS
  sleep $2; echo "step $1"
  for router in a b x y; do
    echo "$router conf $(base64 -w0 $router.conf)"
    tail -c +$((${sent[$router]:-0} + 1)) $router.bmp >news
    sent[$router]=$((${sent[$router]:-0} + $(stat -c %s news)))
    [ ! -s news ] || echo "$router bmp $(base64 -w0 news)"
    echo "$router routes $({ on $router ip route save table all; printf '\1\0\0\0'; } | base64 -w0)"
  done
}
typed() { vtysh --vty_socket "$W/$1" --config_dir "$W/$1" -c configure -c 'interface h' -c "$2" >&2; }
step start 12
on a ip route add blackhole 10.0.1.0/25; step discard-added 2
on a ip route del blackhole 10.0.1.0/25; step discard-removed 2
cp a.conf a.first; printf '%b\n' "$(address h 10.0.1.129/25)" >>a.conf
typed a 'ip address 10.0.1.129/25'; step address-added 2
mv a.first a.conf; typed a 'no ip address 10.0.1.129/25'; step address-removed 2
on h ip link set dev b down; step rack-unplugged 3
on h ip link set dev b up; step rack-plugged-in 4
on a ip link set dev y down; step unnumbered-link-fails 3
on x ip link set dev a down; step numbered-link-fails 3
on a ip link set dev y up; on x ip link set dev a up; step links-repaired 10
