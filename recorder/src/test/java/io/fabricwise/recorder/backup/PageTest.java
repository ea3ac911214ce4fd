package io.fabricwise.recorder.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageTest {
  @Test
  void theLargestBlockFitsBehindOthers() {
    List<ByteString> entries =
        List.of(
            ByteString.copyFrom(new byte[1 << 19]),
            ByteString.copyFrom(new byte[(16 << 20) - 100]));
    Page page = new Page(1, StreamKind.PACKETS, 5, 77, entries);

    assertThat(Page.decode(page.encode()).equals(page)).isTrue();
  }
}
