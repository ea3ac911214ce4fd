package io.fabricwise.recorder.store;

import static io.fabricwise.model.Times.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.fabricwise.client.local.ChildJvm;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.recorder.store.blockstore.BlockStoreException;
import io.fabricwise.recorder.streams.simulation.Batches;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store with no peer, which lacks a file or a part of one, or cannot get at one. */
class MissingFileTest {
  private static final StreamId STATE = new StreamId("tor-1", 1, StreamKind.STATE);
  private static final StreamId COUNTS = new StreamId("tor-1", 1, StreamKind.COUNTS);
  private static final StreamId PACKETS = new StreamId("tor-1", 1, StreamKind.PACKETS);
  private static final int ROUNDS = 5;
  private static final int FILE_LIMIT = 512;

  /** RocksDB writes these anew whenever it is opened. */
  private static final Pattern SCRATCH = Pattern.compile("state/(LOG.*|LOCK|IDENTITY)");

  @TempDir Path directory;
  private Path whole;
  private final Map<StreamId, List<ByteString>> written = new TreeMap<>();

  /** Two checkpoints, and then a journal file for each of three killed runs. */
  @BeforeEach
  void record() throws IOException {
    whole = directory.resolve("whole");
    StoreRig rig = new StoreRig(whole);
    List.of(STATE, COUNTS, PACKETS).forEach(id -> rig.store.create(id, 1));
    for (int round = 0; round < ROUNDS; round++) {
      long time = (round + 1) * SECOND;
      List<Counts.TransitRow> rows =
          IntStream.range(0, 32)
              .mapToObj(
                  bucket ->
                      new Counts.TransitRow(
                          time, time + SECOND, bucket, 7919L * bucket * bucket, 5))
              .toList();
      for (int i = 0; i < 100; i++) {
        write(
            rig,
            STATE,
            time,
            Batches.record(time, UUID.nameUUIDFromBytes(new byte[] {(byte) i}).toString()));
      }
      write(rig, COUNTS, time, ByteString.copyFrom(new CountsBlock(List.of(), rows).encode()));
      write(rig, PACKETS, time, Batches.packetBlock(time, 100));
      rig.sync();
      if (round < 2) {
        rig.restart();
      } else if (round < ROUNDS - 1) {
        rig.killAndRestart();
      }
    }
    rig.store.abandon();
  }

  private void write(StoreRig rig, StreamId id, long time, ByteString entry) {
    rig.log(id).append(List.of(entry));
    StoreRig.markAndConfirm(rig.log(id), time);
    written.computeIfAbsent(id, _ -> new ArrayList<>()).add(entry);
  }

  @Test
  void withoutAnyOneFileItIsRefusedAndKeptOrShowsNothingLess() throws IOException {
    List<String> refused = new ArrayList<>();
    for (String name : contents(whole).keySet()) {
      if (isRefusedAfter(name, Files::delete)) {
        refused.add(name.replaceAll("[0-9a-f]{6,}", "N"));
      }
    }
    assertThat(refused)
        .contains(
            "FORMAT",
            "state/CURRENT",
            "state/MANIFEST-N",
            "state/N.sst",
            "counts/N.sst",
            "journal/N.log");
  }

  @Test
  void soIsOneWithoutAFolderOrWithHalfAManifest() throws IOException {
    for (String part : List.of("state", "counts", "journal", "packets")) {
      assertThat(isRefusedAfter(part, MoreFiles::deleteRecursively)).as(part).isTrue();
    }
    String manifest = "state/" + Files.readString(whole.resolve("state/CURRENT")).strip();
    byte[] bytes = Files.readAllBytes(whole.resolve(manifest));
    for (int eighths = 0; eighths < 8; eighths++) {
      byte[] cut = Arrays.copyOf(bytes, bytes.length * eighths / 8);
      var _ = isRefusedAfter(manifest, file -> Files.write(file, cut));
    }
  }

  @Test
  void aStoreWithPeersKeepsItsTablesTooWhenItsManifestIsCutShort() throws IOException {
    open(whole).close();
    Path manifest =
        whole.resolve("state").resolve(Files.readString(whole.resolve("state/CURRENT")).strip());
    byte[] bytes = Files.readAllBytes(manifest);
    Files.write(manifest, Arrays.copyOf(bytes, bytes.length - 100));
    Map<String, HashCode> before = contents(whole);

    assertThatThrownBy(() -> Store.open(whole, StoreOptions.DEFAULTS, _ -> {}).close())
        .isInstanceOf(DamagedStoreException.class)
        .hasMessageContaining("MANIFEST");
    assertThat(contents(whole)).isEqualTo(before);
  }

  @Test
  void theLossOfAJournalFileCanBeAccepted() throws IOException {
    Files.delete(whole.resolve(journalFiles().getLast()));
    assertThatThrownBy(() -> open(whole)).hasMessageContaining("ACCEPT_LOSS");

    Files.createFile(whole.resolve("ACCEPT_LOSS"));
    open(whole).abandon();

    assertThat(whole.resolve("ACCEPT_LOSS")).doesNotExist();
    try (Store store = open(whole)) {
      assertThat(StoreRig.readAll(store.streamsOf("tor-1").getFirst()))
          .isEqualTo(written.get(STATE).subList(0, 100 * (ROUNDS - 1)));
    }
  }

  @Test
  void aFlippedJournalBitIsRefusedUnlessItsRecordsAreSealed() throws IOException {
    List<String> logs = journalFiles();
    for (String name : logs.subList(0, logs.size() - 1)) {
      for (double place : List.of(0.0, 0.5, 1.0)) {
        var _ = isRefusedAfter(name, file -> flip(file, place));
      }
    }
  }

  @Test
  void theLossFromAFlippedBitCanBeAcceptedAndNoMarkCoversIt() throws IOException {
    flip(whole.resolve(journalFiles().reversed().get(1)), 0.5);
    assertThatThrownBy(() -> open(whole)).hasMessageContainingAll("damaged", "ACCEPT_LOSS");

    Files.createFile(whole.resolve("ACCEPT_LOSS"));
    open(whole).abandon();

    try (Store store = open(whole)) {
      assertThat(stateMark(store)).isEqualTo((ROUNDS - 2) * SECOND);
    }
  }

  @Test
  void damageInTheLastWriteDoesNotPassForATornOne() throws IOException {
    String last = journalFiles().getLast();
    assertThat(isRefusedAfter(last, file -> flip(file, 1.0))).isTrue();
    assertThat(isRefusedAfter(last, file -> Files.write(file, new byte[0]))).isTrue();

    flip(whole.resolve(last), 1.0);
    Files.createFile(whole.resolve("ACCEPT_LOSS"));
    open(whole).abandon();

    try (Store store = open(whole)) {
      assertThat(stateMark(store))
          .isLessThanOrEqualTo(store.streamsOf("tor-1").getFirst().length() / 100 * SECOND);
    }
  }

  @Test
  void norDoesItAfterAPowerCut() throws IOException {
    whole = directory.resolve("cut");
    FakeDisk disk = new FakeDisk();
    Store store = Store.openSoleCopy(whole, StoreOptions.DEFAULTS.withDisk(disk), _ -> {});
    StoreRig.markAndConfirm(store.create(STATE, 1), SECOND);
    CompletableFuture<Void> synced = new CompletableFuture<>();
    store.sync(StreamStore.Lane.STATE, () -> synced.complete(null));
    assertThat(synced).succeedsWithin(Duration.ofMinutes(1));
    store.abandon();
    // Only what went through the disk can have been synced.
    Files.write(whole.resolve("journal/SYNCED"), new byte[0]);
    disk.cutPower();

    flip(whole.resolve(journalFiles().getLast()), 1.0);

    assertThatThrownBy(() -> open(whole).close()).isInstanceOf(DamagedStoreException.class);
  }

  @Test
  void aWriteThatWasTornBeforeItsSyncIsDropped() throws IOException {
    Harm tear = file -> Files.write(file, new byte[] {1, 2, 3}, StandardOpenOption.APPEND);
    assertThat(isRefusedAfter(journalFiles().getLast(), tear)).isFalse();
  }

  private static long stateMark(Store store) {
    return store.history(() -> 0).stateMark("tor-1");
  }

  private List<String> journalFiles() throws IOException {
    return contents(whole).keySet().stream().filter(name -> name.matches("journal/.*log")).toList();
  }

  private static void flip(Path file, double place) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) (place * (bytes.length - 1))] ^= 1;
    Files.write(file, bytes);
  }

  private interface Harm {
    void doTo(Path file) throws IOException;
  }

  private boolean isRefusedAfter(String name, Harm harm) throws IOException {
    Path copy = Files.createTempDirectory(directory, "copy");
    for (String each : contents(whole).keySet()) {
      MoreFiles.createParentDirectories(copy.resolve(each));
      Files.copy(whole.resolve(each), copy.resolve(each));
    }
    harm.doTo(copy.resolve(name));
    Map<String, HashCode> before = contents(copy);
    int refusals = 0;
    for (int start = 0; start < 2; start++) {
      try (Store store = open(copy)) {
        assertShowsNothingLess(store, name);
      } catch (DamagedStoreException | BadInputException refusal) {
        refusals++;
        assertThat(contents(copy)).as("without %s: %s", name, refusal).isEqualTo(before);
      }
    }
    assertThat(refusals).as(name).isIn(0, 2);
    return refusals > 0;
  }

  /** A block that is gone may fail the reads that need it. */
  private void assertShowsNothingLess(Store store, String lacking) {
    assertThat(store.streamsOf("tor-1")).as("without %s", lacking).hasSameSizeAs(written.keySet());
    for (StreamLog log : store.streamsOf("tor-1")) {
      assertThat(log.length())
          .as("%s without %s", log.id(), lacking)
          .isEqualTo(written.get(log.id()).size());
      try {
        assertThat(StoreRig.readAll(log)).isEqualTo(written.get(log.id()));
      } catch (BlockStoreException visible) {
        assertThat(lacking).matches(".*\\.blob|packets/.*");
      }
    }
  }

  private static Store open(Path folder) throws IOException {
    return Store.openSoleCopy(folder, StoreOptions.DEFAULTS, _ -> {});
  }

  private static SortedMap<String, HashCode> contents(Path folder) throws IOException {
    SortedMap<String, HashCode> files = new TreeMap<>();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        files.put(
            folder.relativize(file).toString(),
            MoreFiles.asByteSource(file).hash(Hashing.sha256()));
      }
    }
    files.keySet().removeIf(SCRATCH.asMatchPredicate());
    return files;
  }

  @Test
  void runningOutOfFileDescriptorsIsNamedAndIsNeverDamage() throws Exception {
    ProcessBuilder child =
        ChildJvm.command(List.of(ShortOfFiles.class.getName(), whole.toString()));
    child
        .command()
        .addAll(0, List.of("sh", "-c", "ulimit -n " + FILE_LIMIT + " && exec \"$@\"", "sh"));
    Process process = child.redirectErrorStream(true).start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(printed).isZero();
    assertThat(printed)
        .doesNotContain("DamagedStoreException", "Damage[")
        .contains("Raise the limit on open files, now " + FILE_LIMIT, "scrubbed []");
    try (Store store = open(whole)) {
      assertShowsNothingLess(store, "nothing");
    }
  }

  /** Opens and scrubs a store with no descriptor to spare, then with one, and so on. */
  static final class ShortOfFiles {
    public static void main(String[] arguments) throws IOException {
      Path folder = Path.of(arguments[0]);
      // Classes cannot be loaded later.
      try (Store store = open(folder)) {
        System.out.println(store.scrub().check("tor-1", _ -> {}));
        assertThatThrownBy(() -> open(folder)).hasMessageContaining("lock");
        withSpare(0, () -> store.scrub().check("tor-1", _ -> {}));
      }
      for (int spare = 0; spare < 40; spare++) {
        withSpare(
            spare,
            () -> {
              Store store = open(folder);
              try {
                return "scrubbed " + store.scrub().check("tor-1", _ -> {});
              } finally {
                store.abandon();
              }
            });
      }
    }

    private static void withSpare(int spare, Callable<Object> work) throws IOException {
      List<InputStream> hoard = new ArrayList<>();
      try {
        while (hoard.size() < FILE_LIMIT) {
          hoard.add(Files.newInputStream(Path.of("/dev/null")));
        }
      } catch (IOException allAreTaken) {
        for (int i = 0; i < spare; i++) {
          hoard.removeLast().close();
        }
      }
      Object outcome;
      try {
        outcome = work.call();
      } catch (Exception failure) {
        outcome = failure;
      }
      for (InputStream each : hoard) {
        each.close();
      }
      System.out.println(outcome);
    }
  }
}
