package io.fabricwise.diagnosis.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.read.TableIndex;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  /** Switch s had links to a and b from time 1, lost that to b at 20, and was trimmed to 50. */
  private static final String OF_FORMAT_3 =
      "DjMgWzEwLjAuMC4wLzhdAXNkAQMBBGxpbmsAAQEAAAAAAQAMBGxpbmsBBHBlZXIAAAFhYQI=";

  @Test
  void oneOfTheLastReleaseIsTakenButSaysNothingOfTheTimeBeforeItsTrim() {
    ForwardingIndex index = new ForwardingIndex(1 << 20);
    index.reset(ForwardingFilter.ofRacks(List.of(Prefix.parse("10.0.0.0/24"))));
    Coverage coverage = new Coverage(List.of(new Coverage.Life(1, 1, 100, 3)), List.of(), true);

    index.install(Base64.getDecoder().decode(OF_FORMAT_3), _ -> coverage);

    TableIndex.Device tables = index.device("s");
    assertThat(tables.select(linkTo("a", 60))).hasSize(1);
    assertThat(tables.select(linkTo("b", 60))).isEmpty();
    assertThat(tables.select(linkTo("b", 10))).isNull();
  }

  private static Read.Select linkTo(String peer, long time) {
    return Read.Select.at("s", "link", KeyFilter.ALL.where("peer", Value.of(peer)), time);
  }
}
