# Source it after frr_fabric_lib.sh: the routers send their kernels' routes with the manual's script, and no FPM. WITH_FPM=1 keeps FPM, for earlier releases.
[ -n "${WITH_FPM:-}" ] || boot() {
  mkdir $T/$1; : >$T/$1/vtysh.conf; chown -R frr:frr $T/$1; daemon $1 zebra; daemon $1 staticd; daemon $1 bgpd '-M bmp'; vty $1 -f $T/files/$1.conf >>$T/vtysh.log 2>&1
  spawn $1 $1-routes bash adapters/src/main/resources/io/fabricwise/adapters/lab/frr/send-routes.sh 192.0.2.100
}
prepare() { [ -n "${WITH_FPM:-}" ] || sed -i "/^fpm address/d" $T/files/*.conf; hook prepared; }
