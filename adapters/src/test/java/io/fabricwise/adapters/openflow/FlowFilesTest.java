package io.fabricwise.adapters.openflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlowFilesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "swordfish actions=drop",
        "ip,login=swordfish,actions=output:1",
        "ip,dl_src=swordfish,actions=drop",
        "ip,actions=drop swordfish",
        "ip,actions=output:1,swordfish",
        "ip,actions=login:swordfish",
        "ip,actions=ct(commit,zone=swordfish)",
        "ip,actions=set_field:swordfish->reg0,output:1",
        "ip,actions=note:swordfish,output:1",
        "ip,idle_timeout=swordfish,actions=drop",
        "group_id=1,login=swordfish,type=select,bucket=output:1",
        "group_id=1,type=select,bucket=output:1,swordfish",
        "group_id=1,type=select,bucket=bucket_id:swordfish,output:1"
      })
  void aLineWithAWordThatOpenFlowLacksIsNotRecorded(String line) {
    assertThat(FlowFiles.read(fileFor(line), List.of(line))).isEmpty();
  }

  private static String fileFor(String line) {
    return line.startsWith("group_id") ? "a.groups" : "a.flows";
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ip,ct_state=+trk+new,reg3=1,dl_vlan=7,actions=drop",
        "tcp,tp_src=22,tcp_flags=+syn,NXM_NX_REG0[0..3]=1,actions=drop",
        "rarp,dl_dst=ff:ff:ff:ff:ff:ff,actions=drop",
        "cookie=0x1f, duration=3.5s, table=0, n_packets=1, ip,in_port=\"to-rack.7\" actions=dec_ttl,uplink-1",
        "ipv6,ipv6_dst=fd00:0:0:22::/64,actions=set_field:02:00:00:00:00:aa->eth_dst,note:de.ad.beef00,output:up_1",
        "ip,actions=ct(commit,zone=NXM_NX_REG0[0..15],nat(src=10.0.0.1-10.0.0.9)),resubmit(,2)",
        "ip,actions=push_vlan:0x8100,mod_vlan_vid:7,load:0x1->OXM_OF_METADATA[],NORMAL",
        "group_id=1,type=select,selection_method=hash,fields(ip_src,ip_dst),bucket=weight:2,watch_port:up0,actions=up0"
      })
  void aWordThatIsNotModelledIsStillKnown(String line) {
    assertThat(FlowFiles.read(fileFor(line), List.of(line))).hasSize(1);
  }
}
