package io.fabricwise.adapters.openflow;

import com.google.common.base.Splitter;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The words of ovs-fields(7), ovs-actions(7) and group lines. A line is recorded as it stands, so
 * it must hold no other word, which could be a secret. The switch would refuse such a line too.
 */
final class FlowWords {
  private static final Splitter WORDS =
      Splitter.onPattern("[\\s,:=()\\[\\]./+|>\"-]").omitEmptyStrings();

  /** Where any name, or any bytes, may stand. */
  private static final Pattern NAMED =
      Pattern.compile(
          "\\b(in_port|output|watch_port|port|enqueue|resubmit)[=:(]\"?[\\w.-]++\"?(?![=:(\\[])"
              + "|\\b(note:|userdata=)[\\p{XDigit}.]++");

  /** Or a part of an IP or Ethernet address. */
  private static final Pattern NUMBER = Pattern.compile("\\d+|0[xX]\\p{XDigit}+|\\p{XDigit}{1,4}");

  private static final Pattern FIELD =
      Pattern.compile(
          "(x{0,2}reg|tun_metadata|nshc|nsh_c)\\d+|(nxm|oxm|onfoxm|ericoxm)_(of|nx|et)_\\w+"
              + "|(mod_)?(tun|tun_ipv6|ct_nw|ct_ipv6|ct_tp|eth|dl|nw|ip|ipv6|tcp|tp|udp|sctp)_(src|dst)"
              + "|tun_(id|flags|tos|ttl|gbp_(id|flags)|erspan_(ver|idx|dir|hwid)|gtpu_(flags|msgtype))"
              + "|ct_(state|zone|mark|label|nw_proto)|(mod_)?vlan_(vid|pcp|tci)|dl_vlan(_pcp)?"
              + "|(set_|dec_)?mpls_(label|tc|bos|ttl)|(mod_)?(ip|nw)_(frag|ecn|ttl|tos|proto)"
              + "|arp_(op|spa|tpa|sha|tha)|nsh_(flags|ttl|mdtype|np|spi|si)"
              + "|icmp(v6)?_(type|code)|nd_(target|sll|tll|reserved|options_type)");

  private static final Set<String> OTHERS =
      Set.copyOf(
          WORDS.splitToList(
              """
              add table priority cookie idle_timeout hard_timeout importance send_flow_rem check_overlap
              reset_counts no_packet_counts no_byte_counts n_packets n_bytes idle_age hard_age
              in_port in_port_oxm dl_type eth_type ip_dscp ipv6_label nsp nsi tcp_flags conj_id tunnel_id
              skb_priority pkt_mark actset_output packet_type metadata dp_hash recirc_id out_port out_group
              ip ipv4 ip4 ipv6 ip6 icmp icmp6 tcp tcp6 udp udp6 sctp sctp6 arp rarp eth mpls mplsm
              new est rel rpl inv trk snat dnat syn fin rst psh ack urg ece cwr ns oam df csum
              no yes first later not_later
              action actions drop output normal flood all local none any controller enqueue group port
              max_len reason id userdata pause meter meter_id no_match invalid_ttl packet_out action_set
              goto_table resubmit write_actions clear_actions write_metadata clone exit conjunction note
              set_field load move push pop delete_field set_tunnel set_tunnel64 set_queue pop_queue
              dec_ttl dec_nsh_ttl strip_vlan pop_vlan push_vlan push_mpls pop_mpls encap decap ethernet
              nsh md_type tlv mpls_mc check_pkt_larger
              ct ct_clear commit force zone nat src dst persistent hash random exec alg ftp tftp
              learn fin_timeout fin_idle_timeout fin_hard_timeout delete_learned limit result_dst
              sample probability collector_set_id obs_domain_id obs_point_id sampling_port ingress egress
              multipath bundle bundle_load ofport members slaves active_backup hrw modulo_n hash_threshold
              iter_hash symmetric_l4 symmetric_l3 symmetric_l3l4
              group_id type select indirect ff fast_failover bucket bucket_id weight watch_port watch_group
              selection_method selection_method_param fields
              """));

  /** As {@code ovs-ofctl dump-flows} prints it. */
  private static final Pattern DURATION = Pattern.compile("\\bduration=[\\d.]+s?");

  private FlowWords() {}

  /**
   * @param outputs the ports that the line sends to, which it may name with no word before them
   */
  static boolean areKnown(String line, Set<String> outputs) {
    String rest = NAMED.matcher(DURATION.matcher(line).replaceAll("")).replaceAll("");
    return Splitter.onPattern("[\\s,=:()\"]")
        .splitToStream(rest)
        .filter(word -> !outputs.contains(Port.cut(word)))
        .flatMap(WORDS::splitToStream)
        .map(word -> word.toLowerCase(Locale.ROOT))
        .allMatch(
            word ->
                OTHERS.contains(word)
                    || NUMBER.matcher(word).matches()
                    || FIELD.matcher(word).matches());
  }
}
