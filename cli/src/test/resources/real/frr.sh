# Three leaves and two spines run eBGP on /31s. A port is named after what it leads to.
LEAVES=(leaf-a leaf-b leaf-c)
SPINES=(spine-x spine-y)

vtysh_on() { vtysh --vty_socket "$W/$1" --config_dir "$W/$1" "${@:2}"; }

# type_on ROUTER LINE...: configures the router, and leaves its file alone.
type_on() {
  local commands=()
  for line in "${@:2}"; do commands+=(-c "$line"); done
  vtysh_on "$1" -c configure "${commands[@]}"
}

# configure ROUTER LINE...: adds the lines to its file, and then to the router.
configure() {
  append "$1.conf" "${@:2}"
  type_on "$@"
}

# write_config ROUTER AS NUMBER RACK PEER:OWN_ADDRESS:PEERS_ADDRESS...
write_config() {
  local router=$1 as=$2 adapter=192.0.2.$((2 * $3)) own=192.0.2.$((2 * $3 + 1)) rack=$4 link peer near far
  cable "$router" mgmt adapter "$router"
  on "$router" ip address add "$own/31" dev mgmt
  on adapter ip address add "$adapter/31" dev "$router"
  on "$router" sysctl -qw net.ipv4.ip_forward=1
  echo "switch $router address=$own" >>"$W/inventory.txt"
  {
    printf '%s\n' 'frr defaults datacenter' "hostname $router"
    [ -z "$rack" ] || printf 'interface hosts\n ip address 10.1.%s.1/24\nexit\n' "$rack"
    for link in "${@:5}"; do
      IFS=: read -r peer near far <<<"$link"
      printf 'interface %s\n ip address %s/31\nexit\n' "$peer" "$near"
    done
    printf '%s\n' 'ip prefix-list DC seq 50 permit 10.0.0.0/8 le 32' \
      'route-map IN permit 50' ' match ip address prefix-list DC' exit \
      "router bgp $as" " bgp router-id $own" ' neighbor UP peer-group' ' neighbor UP remote-as external' \
      ' neighbor UP timers connect 1'
    for link in "${@:5}"; do echo " neighbor ${link##*:} peer-group UP"; done
    echo ' address-family ipv4 unicast'
    [ -z "$rack" ] || echo "  network 10.1.$rack.0/24"
    printf '%s\n' '  neighbor UP soft-reconfiguration inbound' '  neighbor UP route-map IN in' ' exit-address-family' \
      ' bmp targets fabricwise' '  bmp monitor ipv4 unicast pre-policy' '  bmp monitor ipv4 unicast post-policy' \
      "  bmp connect $adapter port 1790 min-retry 100 max-retry 2000" ' exit' exit
  } >"$router.conf"
}

# Leaf number L has 10.255.S.(2L+1) towards spine number S, which has 10.255.S.(2L).
build() {
  for l in 0 1 2; do
    local leaf=${LEAVES[l]} rack=$((11 * (l + 1))) links=()
    cable "$leaf" hosts "host-$rack" eth0
    add_hosts $rack 24
    on "host-$rack" ip route add default via "10.1.$rack.1"
    describe_rack $rack "$leaf:hosts" >>"$W/inventory.txt"
    for s in 0 1; do
      cable "$leaf" "${SPINES[s]}" "${SPINES[s]}" "$leaf"
      echo "link $leaf:${SPINES[s]} ${SPINES[s]}:$leaf" >>"$W/inventory.txt"
      links+=("${SPINES[s]}:10.255.$s.$((2 * l + 1)):10.255.$s.$((2 * l))")
    done
    write_config "$leaf" $((64601 + l)) $((l + 1)) $rack "${links[@]}"
  done
  for s in 0 1; do
    write_config "${SPINES[s]}" 64700 $((s + 4)) '' \
      $(for l in 0 1 2; do echo "${LEAVES[l]}:10.255.$s.$((2 * l)):10.255.$s.$((2 * l + 1))"; done)
  done
}

# Each router in turn gets its file.
program() {
  for router in "${LEAVES[@]}" "${SPINES[@]}"; do vtysh_on "$router" -f "$router.conf"; done
}

converged() {
  for router in "${LEAVES[@]}" "${SPINES[@]}"; do
    vtysh_on "$router" -c 'show bgp summary json' | grep -q '"failedPeers":0'
  done
}

# For a case's `before`: the sessions run between link-local addresses.
unnumber() {
  for router in "${LEAVES[@]}" "${SPINES[@]}"; do
    local peers=("${SPINES[@]}") lines=
    [[ $router = leaf* ]] || peers=("${LEAVES[@]}")
    for peer in "${peers[@]}"; do lines+="\n neighbor $peer interface peer-group UP"; done
    on "$router" sysctl -qw net.ipv6.conf.all.forwarding=1
    edit "$router.conf" "/ 10\.255\./d; s/timers connect 1/&$lines/"
  done
}
