package io.fabricwise.recorder.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.Role;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.api.Recorded;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.recorder.api.bulk.RecordLoader;
import io.fabricwise.recorder.query.FakeStreams;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Refusal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The voters object to a progress line that comes by itself, since it passes a record. */
class ProgressLineTest {
  private static final FrameReply OBJECTION =
      FrameReply.newBuilder()
          .addRefusals(Refusal.newBuilder().setWhy(Refusal.Why.WHY_INVALID).setNextSeq(1))
          .build();

  @TempDir Path directory;

  @Test
  void itIsPutOffIfTheNodeCannotTellWhereTheStreamEnds() throws IOException {
    assertThat(refusal(Set.of()).bad()).isFalse();
  }

  @Test
  void itIsBadIfTheNodeCan() throws IOException {
    assertThat(refusal(EnumSet.allOf(StreamKind.class)).bad()).isTrue();
  }

  private Recorded.Refusal refusal(Set<StreamKind> refreshable) throws IOException {
    Streams streams =
        new FakeStreams(List.of("a"), () -> Times.DAY, refreshable, 0, _ -> OBJECTION);
    byte[] line =
        Json.write(RecordJson.toJson(new RecordJson.Progress("tor", 1, Times.HOUR)))
            .getBytes(UTF_8);
    try (Store store = Store.open(directory, StoreOptions.DEFAULTS, _ -> {})) {
      Grant grant = new Grant("admin", Role.ADMIN, List.of());
      return RecordLoader.load(streams, FakeStreams.historyOf(store, streams), null, grant, line)
          .refusal();
    }
  }
}
