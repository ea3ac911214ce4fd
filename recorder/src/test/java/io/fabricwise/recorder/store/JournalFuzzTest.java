package io.fabricwise.recorder.store;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.recorder.store.blockstore.BlockStore;
import io.fabricwise.recorder.store.journal.Journal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A journal's files, and the records inside a frame whose checksum is right. */
class JournalFuzzTest extends FuzzSuite {
  private static final String FIRST_FILE = "0000000000000000.log";

  @Override
  protected List<Target> targets() throws IOException {
    Path sound = journalWithEveryKindOfRecord();
    byte[] file = Files.readAllBytes(sound.resolve(FIRST_FILE));
    List<byte[]> frames = framesIn(sound);
    Path scratch = scratchFolder();
    BlockStore empty = new BlockStore(scratchFolder(), scratchFolder(), 0, BlockStore.Mode.CREATE);
    return List.of(
        Target.of("journal-file", input -> recover(scratch, input), () -> List.of(file)).slow(),
        Target.of(
            "journal-records",
            input -> replay(empty, input),
            () -> List.of(Bytes.concat(frames.toArray(byte[][]::new)))));
  }

  /** Recovery cuts a torn end off, which must cost none of the frames that it found. */
  private static void recover(Path folder, byte[] file) throws IOException {
    Files.write(folder.resolve(FIRST_FILE), file);
    List<byte[]> found = framesIn(folder);
    assertThat(framesIn(folder)).containsExactlyElementsOf(found);
  }

  private static void replay(BlockStore blockStore, byte[] records) {
    Registry registry = new Registry(blockStore);
    new Replay(registry, 1 << 20).records(records, 0, records.length, 0);
    registry.resident().forEach(StoredStream::settle);
    BlockStoreFuzzTest.readEverything(registry);
  }

  private static List<byte[]> framesIn(Path folder) throws IOException {
    List<byte[]> frames = new ArrayList<>();
    new Journal(
            folder,
            new FakeDisk(),
            new Journal.Limits(1 << 20, 1 << 20, Duration.ZERO, false),
            0,
            (bytes, from, to, _) -> frames.add(Arrays.copyOfRange(bytes, from, to)),
            _ -> {})
        .close();
    return frames;
  }

  private static Path journalWithEveryKindOfRecord() throws IOException {
    try (StoreRig rig = new StoreRig(scratchFolder())) {
      StreamLog state = rig.store.create(new StreamId("tor-17", 1, StreamKind.STATE), SECOND);
      StreamLog counts = rig.store.create(new StreamId("tor-17", 1, StreamKind.COUNTS), SECOND);
      state.append(IntStream.rangeClosed(1, 4).mapToObj(BlockStoreFuzzTest::route).toList());
      rig.sync();
      state.truncate(3);
      StoreRig.markAndConfirm(state, 5 * SECOND);
      state.append(
          List.of(
              ByteString.copyFrom(
                  new Stub(6 * SECOND, 5, 77, SECOND, Forgotten.parse("route=100.0.0.0/8"), 0)
                      .entry())));
      counts.skipTo(9, 99, 0, 0);
      counts.append(List.of(BlockStoreFuzzTest.counts(100 * SECOND)));
      StoreRig.markAndConfirm(counts, 200 * SECOND);
      counts.mark(counts.mark());
      rig.skip(counts, 20, 300 * SECOND);
      rig.sync();
      rig.store.create(new StreamId("gone", 1, StreamKind.STATE), SECOND).discard();
      rig.store.writeNote(new byte[] {1, 2, 3});
      rig.sync();
      rig.store.abandon();
      return rig.directory.resolve("journal");
    }
  }
}
