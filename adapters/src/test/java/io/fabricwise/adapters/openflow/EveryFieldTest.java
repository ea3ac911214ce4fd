package io.fabricwise.adapters.openflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * On a real bridge, no field of a flow, group or meter changes unseen. Those that docs/openflow.md
 * lists as ignored are left out.
 */
class EveryFieldTest {
  /** A field's first value and its second. */
  private static final Pattern FIELD = Pattern.compile("<([^;>]*);([^>]*)>");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          add-flow | table=<0;1>,cookie=<1;2>,priority=<5;6>,<tcp;udp>,in_port=<1;2>,nw_src=10.0.1.<1;2>,nw_dst=10.0.2.<1;2>,tp_dst=<80;81><;,tp_src=9><;,nw_tos=4><;,dl_vlan=3>,actions=<;meter:1,><;mod_nw_src:10.0.1.9,><;mod_tp_dst:9,><;mod_nw_ttl:1,>mod_dl_dst:02:00:00:00:00:0<1;2>,mod_nw_dst:10.0.2.<5;6>,output:<2;3>
          add-flow | arp,arp_op=<1;2>,actions=meter:<1;2>,mod_vlan_vid:<5;6>,output:<2;3>
          mod-group | group_id=1,type=select,selection_method=hash,fields(<ip_src;tcp_src>,ip_dst),bucket=weight:<2;3>,output:<2;3>,bucket=<;mod_nw_ttl:1,>output:1
          mod-meter | meter=1,<pktps;kbps>,burst,band=type=drop,rate=<100;200>,burst_size=<10;20>
          """)
  void aChangeOfAnyFieldChangesTheRecords(String command, String entry) throws Exception {
    try (Rig rig = new Rig("a", "b")) {
      rig.rack(1, "10.0.1.0/24", "a", 1)
          .rack(2, "10.0.2.0/24", "b", 1)
          .link("a", 2, "b", 2)
          .build();
      rig.inventory.add("probe 1 10.0.1.20 10.0.1.60 10.0.1.120 10.0.1.200");
      rig.ovs.ofctl("add-meter", "a", "meter=1,pktps,band=type=drop,rate=5");
      rig.ovs.ofctl("add-meter", "a", "meter=2,pktps,band=type=drop,rate=5");
      rig.ovs.ofctl("add-group", "a", "group_id=1,type=select");
      rig.startAdapter();
      Set<Tuple> seen = after(rig, command, entry, -1);
      List<MatchResult> fields = new ArrayList<>(FIELD.matcher(entry).results().toList());
      Collections.shuffle(fields, new Random(1));

      for (MatchResult field : fields) {
        Set<Tuple> now = after(rig, command, entry, field.start());

        assertThat(now.size()).as(field.group()).isGreaterThan(seen.size());
        seen = now;
      }
    }
  }

  /** Gives one field its second value, and returns every tuple that has ever been recorded. */
  private static Set<Tuple> after(Rig rig, String command, String entry, int changed)
      throws Exception {
    String text =
        FIELD.matcher(entry).replaceAll(field -> field.group(field.start() == changed ? 2 : 1));
    rig.ovs.ofctl("-O", "OpenFlow15", command, "a", text);
    rig.awaitRecorded();
    return rig.live.history.export("a").stream()
        .map(StateRecord::tuple)
        .collect(Collectors.toSet());
  }
}
