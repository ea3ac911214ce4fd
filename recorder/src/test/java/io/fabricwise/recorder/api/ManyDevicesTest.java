package io.fabricwise.recorder.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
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
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Refusal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One small request has a line for each of 5,000 devices. */
class ManyDevicesTest {
  private static final int DEVICES = 5_000;

  @TempDir Path directory;
  private final List<String> marked = new ArrayList<>();
  private boolean hasVoted;
  private int checksWithPeers;

  @Test
  void nodesThatAreTooSlowForThemAllInOneRoundStillSaveThem() throws IOException {
    assertThat(load(frame -> frame.getBatchesCount() > 2_000))
        .isEqualTo(new Recorded(DEVICES, null));
    assertThat(marked).hasSize(DEVICES).doesNotHaveDuplicates();
  }

  @Test
  void nothingIsSentAfterAFrameThatIsPutOff() throws IOException {
    Recorded outcome = load(_ -> !marked.isEmpty());

    assertThat(outcome.acknowledged()).isEqualTo(marked.size());
    assertThat(outcome.refusal()).isEqualTo(new Recorded.Refusal(marked.size() + 1, "", false));
  }

  @Test
  void refusingThemAllTakesAFewRoundsAndNotOneForEach() throws IOException {
    Recorded outcome = load(_ -> true, Refusal.Why.WHY_INVALID);

    assertThat(outcome).isEqualTo(new Recorded(0, new Recorded.Refusal(1, "", true)));
    assertThat(checksWithPeers).isLessThan(10);
  }

  private Recorded load(Predicate<Frame> busy) throws IOException {
    return load(busy, Refusal.Why.WHY_BUSY);
  }

  private Recorded load(Predicate<Frame> refused, Refusal.Why why) throws IOException {
    Streams fake =
        new FakeStreams(
            List.of("a"),
            () -> Times.DAY,
            EnumSet.allOf(StreamKind.class),
            0,
            frame -> vote(frame, refused.test(frame), why));
    Streams streams =
        Reflection.newProxy(
            Streams.class,
            (_, method, arguments) -> {
              checksWithPeers += method.getName().equals("refresh") && hasVoted ? 1 : 0;
              return method.invoke(fake, arguments);
            });
    String lines =
        IntStream.range(0, DEVICES)
            .mapToObj(n -> RecordJson.toJson(new RecordJson.Progress("d" + n, 1, Times.HOUR), 0))
            .map(Json::write)
            .collect(joining("\n"));
    try (Store store = Store.open(directory, StoreOptions.DEFAULTS, _ -> {})) {
      Grant grant = new Grant("admin", Role.ADMIN, List.of());
      return RecordLoader.load(
          streams, FakeStreams.historyOf(store, streams), null, grant, lines.getBytes(UTF_8));
    }
  }

  private FrameReply vote(Frame frame, boolean refused, Refusal.Why why) {
    hasVoted = true;
    FrameReply.Builder reply = FrameReply.newBuilder();
    for (int i = 0; i < frame.getBatchesCount(); i++) {
      Batch batch = frame.getBatches(i);
      if (refused) {
        reply.addRefusalsBuilder().setBatch(i).setWhy(why);
      } else if (batch.getCompleteThrough() != 0) {
        marked.add(batch.getDevice());
      }
    }
    return reply.build();
  }
}
