# Two leaves (ports: 1 rack, 2 spine-x, 3 spine-y) and two spines (1 leaf-a, 2 leaf-b), all in the
# namespace "switches". Port 2 of leaf-a is named leaf-a-2. The hosts share one subnet.

ofctl() { ovs-ofctl -O OpenFlow14 "$@"; }

# apply BRIDGE: makes its flows those of its file.
apply() { ofctl replace-flows "$1" "$1.flows"; }

add_port() { ovs-vsctl add-port "$1" "$1-$2" -- set interface "$1-$2" ofport_request="$2"; }

build() {
  local to=ip,nw_dst discovery=arp length=16
  [ "${FAMILY:-4}" = 4 ] || { to=ipv6,ipv6_dst discovery=ipv6,ipv6_dst=ff02::/16 length=48; }
  for bridge in leaf-a leaf-b spine-x spine-y; do
    ovs-vsctl add-br $bridge -- set bridge $bridge datapath_type=netdev fail_mode=secure
    echo "switch $bridge openflow=unix:$W/$bridge.mgmt" >>"$W/inventory.txt"
  done
  for side in 'leaf-a 11 22 1' 'leaf-b 22 11 2'; do
    read -r leaf rack other downlink <<<"$side"
    cable switches "$leaf-1" "host-$rack" eth0
    add_port "$leaf" 1
    on "host-$rack" ip link set eth0 address "02:00:00:00:00:$rack"
    on "host-$rack" ethtool -K eth0 tx off
    add_hosts "$rack" $length
    describe_rack "$rack" "$leaf:1" >>"$W/inventory.txt"
    for uplink in 2:spine-x 3:spine-y; do
      cable switches "$leaf-${uplink%:*}" switches "${uplink#*:}-$downlink"
      add_port "$leaf" "${uplink%:*}"
      add_port "${uplink#*:}" "$downlink"
      echo "link $leaf:${uplink%:*} ${uplink#*:}:$downlink" >>"$W/inventory.txt"
      append "${uplink#*:}.flows" "table=0,priority=24,$to=$(subnet "$rack"),actions=output:$downlink"
    done
    append spine-x.flows "table=0,priority=30,$discovery,in_port=$downlink,actions=output:$((3 - downlink))"
    append "$leaf.groups" group_id=1,type=select,bucket=output:2,bucket=output:3
    append "$leaf.flows" table=0,priority=0,actions=goto_table:1 \
      "table=1,priority=30,$discovery,in_port=1,actions=output:2" \
      "table=1,priority=30,$discovery,in_port=2,actions=output:1" \
      "table=1,priority=24,$to=$(subnet "$rack"),actions=output:1" \
      "table=1,priority=24,$to=$(subnet "$other"),actions=group:1"
  done
}

program() {
  for leaf in leaf-a leaf-b; do ofctl add-groups $leaf $leaf.groups; done
  for bridge in spine-x spine-y leaf-b leaf-a; do apply $bridge; done
}

converged() { true; }
