# Open vSwitch: two leaves (ports: 1 rack, 2 spine-x, 3 spine-y) and two spines (1 leaf-a, 2 leaf-b). Probes and the kernel are recorded.
export OVS_RUNDIR=$T OVS_LOGDIR=$T OVS_DBDIR=$T OVS_SYSCONFDIR=$T; BRIDGES='spine-x spine-y leaf-b leaf-a'
ofctl() { ovs-ofctl -O OpenFlow15 "$@"; }
flows() { printf '%s\n' "${@:2}" >>$T/files/$1.flows; }
apply() { ovs-ofctl -O OpenFlow14 replace-flows $1 $T/files/$1.flows; }
port() { ovs-vsctl add-port $1 $1-$2 -- set interface $1-$2 ofport_request=$2; }
build() {
  local b side leaf n other down up
  managed sw 1; ovsdb-tool create $T/conf.db /usr/share/openvswitch/vswitch.ovsschema || die ovsdb-tool
  spawn sw db ovsdb-server $T/conf.db --remote=punix:$T/db.sock; await "no database" test -S $T/db.sock; ovs-vsctl --no-wait init
  spawn sw vswitchd ovs-vswitchd unix:$T/db.sock --pidfile --disable-system
  for b in $BRIDGES; do ovs-vsctl -t 20 add-br $b -- set bridge $b datapath_type=netdev fail_mode=secure || die "no bridge"; echo "switch $b openflow=unix:$T/$b.mgmt" >>$T/inventory; done
  for side in 'leaf-a 11 22 1' 'leaf-b 22 11 2'; do
    read -r leaf n other down <<<"$side"
    managed h$n $n; cable sw $leaf-1 h$n eth0; port $leaf 1; on h$n ip link set eth0 address 02:00:00:00:00:$n; on h$n ethtool -K eth0 tx off >/dev/null; give h$n 10.1.$n 16
    echo "rack $n 10.1.$n.0/24 $leaf:1" >>$T/inventory
    for up in 2:spine-x 3:spine-y; do
      cable sw $leaf-${up%:*} sw ${up#*:}-$down; port $leaf ${up%:*}; port ${up#*:} $down; echo "link $leaf:${up%:*} ${up#*:}:$down" >>$T/inventory
      flows ${up#*:} "table=0,priority=24,ip,nw_dst=10.1.$n.0/24,actions=output:$down"
    done
    flows spine-x "table=0,priority=30,arp,in_port=$down,actions=output:$((3 - down))"
    echo group_id=1,type=select,bucket=output:2,bucket=output:3 >$T/files/$leaf.groups
    flows $leaf table=0,priority=0,actions=goto_table:1 table=1,priority=30,arp,in_port=1,actions=output:2 table=1,priority=30,arp,in_port=2,actions=output:1 \
      "table=1,priority=24,ip,nw_dst=10.1.$n.0/24,actions=output:1" "table=1,priority=24,ip,nw_dst=10.1.$other.0/24,actions=group:1"
  done
  probes; hook prepare
  adapter sw openflow $T/inventory --flows $T/files; await "the switches are not recorded" contact; sleep 1
  for b in leaf-a leaf-b; do ofctl add-groups $b $T/files/$b.groups || die "bad groups"; done; for b in $BRIDGES; do apply $b || die "bad flows"; done; hook started
  adapter sw kernel $T/inventory $BRIDGES; for n in 11 22; do adapter h$n probe $T/inventory $n; done
}
contact() { [ "$(grep -c ": recording" $T/sw-openflow.log)" -ge 4 ]; }
