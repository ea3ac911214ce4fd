package io.fabricwise.recorder.store.journal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalTest {
  private static final String FIRST_FILE = "0000000000000000.log";

  @TempDir Path temporary;
  private final List<String> replayed = new ArrayList<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  private Journal open(Path directory) throws IOException {
    replayed.clear();
    Journal journal =
        new Journal(
            directory,
            Disk.LOCAL,
            new Journal.Limits(1 << 20, 1 << 20, Duration.ZERO, false),
            0,
            (bytes, from, to, _) -> replayed.add(new String(bytes, from, to - from, UTF_8)),
            failure::complete);
    journal.start();
    return journal;
  }

  private static void save(Journal journal, String text) {
    CompletableFuture<Void> synced = new CompletableFuture<>();
    journal.append(text.getBytes(UTF_8));
    journal.sync(() -> synced.complete(null));
    assertThat(synced).succeedsWithin(30, SECONDS);
  }

  private byte[] fileWith(String... groups) throws IOException {
    try (Journal journal = open(temporary.resolve("original"))) {
      Arrays.stream(groups).forEach(group -> save(journal, group));
    }
    return Files.readAllBytes(temporary.resolve("original").resolve(FIRST_FILE));
  }

  private Path folderWith(byte[] file) throws IOException {
    Path directory = Files.createTempDirectory(temporary, "copy");
    Files.write(directory.resolve(FIRST_FILE), file);
    return directory;
  }

  @Test
  void startsAfterAWriteThatWasTornAtAnyByte() throws IOException {
    byte[] whole = fileWith("synced", "torn");
    for (int kept = whole.length - 16; kept < whole.length; kept++) {
      // Either the file is short, or its later sectors arrived and an earlier one did not.
      byte[] holed = whole.clone();
      holed[kept] ^= 0x55;
      for (byte[] torn : List.of(Arrays.copyOf(whole, kept), holed)) {
        Path directory = folderWith(torn);
        try (Journal journal = open(directory)) {
          assertThat(replayed).containsExactly("synced");
          save(journal, "later");
        }
        try (Journal journal = open(directory)) {
          assertThat(replayed).containsExactly("synced", "later");
          assertThat(journal.damagedBytes()).isZero();
        }
      }
    }
  }

  @Test
  void tellsDamageAtAnyByteFromATornTail() throws IOException {
    byte[] whole = fileWith("one", "two", "three");
    for (int at = 15; at < 30; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 1;
      try (Journal journal = open(folderWith(damaged))) {
        assertThat(replayed).containsExactly("one", "three");
        assertThat(journal.damagedBytes()).isEqualTo(15);
      }
    }
  }

  @Test
  void theZerosThatACrashLeavesAfterEachFileAreNoDamage() throws IOException {
    String large = "x".repeat(3 << 20);
    try (Journal journal = open(temporary)) {
      List.of("one", large, "three").forEach(group -> save(journal, group));
    }
    try (var logs = Files.newDirectoryStream(temporary, "*.log")) {
      for (Path log : logs) {
        byte[] bytes = Files.readAllBytes(log);
        Files.write(log, Arrays.copyOf(bytes, Math.ceilDiv(bytes.length, 4096) * 4096));
      }
    }

    assertThat(Journal.missingFile(temporary, 0)).isEmpty();
    try (Journal journal = open(temporary)) {
      save(journal, "later");
    }
    try (Journal journal = open(temporary)) {
      assertThat(replayed).containsExactly("one", large, "three", "later");
      assertThat(journal.damagedBytes()).isZero();
    }
  }

  @Test
  void filesThatWereCachedAndFilesThatWereNotFollowEachOther() throws IOException {
    try (Journal journal = open(temporary)) {
      for (String text : List.of("direct", "cached", "direct again", "cached again")) {
        journal.cacheNewFiles(text.startsWith("cached"));
        journal.startFile();
        save(journal, text);
      }
    }

    try (Journal journal = open(temporary)) {
      assertThat(replayed).containsExactly("direct", "cached", "direct again", "cached again");
      assertThat(journal.damagedBytes()).isZero();
    }
  }

  @Test
  void aWriteThatIsTriedAgainKeepsWhatCameBeforeIt() throws IOException {
    Path path = temporary.resolve("file");
    try (Disk.WritableFile file = Disk.LOCAL.create(path)) {
      file.writeFully(ByteBuffer.wrap("a".repeat(5_000).getBytes(UTF_8)), 0);
      file.writeFully(ByteBuffer.wrap("b".repeat(9_000).getBytes(UTF_8)), 5_000);
      file.writeFully(ByteBuffer.wrap("b".repeat(20_000).getBytes(UTF_8)), 5_000);
    }
    assertThat(path).hasContent("a".repeat(5_000) + "b".repeat(20_000));
  }

  @Test
  void refusesASoundFrameInTheWrongPlace() throws IOException {
    byte[] file = fileWith("one", "two", "three");
    System.arraycopy(file, 0, file, 15, 15);
    try (Journal journal = open(folderWith(file))) {
      assertThat(replayed).containsExactly("one", "three");
      assertThat(journal.damagedBytes()).isPositive();
    }
  }

  @Test
  void reportsAFailureInItsOwnThread() throws IOException {
    Disk broken =
        new Disk() {
          @Override
          public WritableFile open(Path file) {
            throw new IllegalStateException("broken");
          }

          @Override
          public void syncDirectory(Path directory) {}

          @Override
          public long freeBytes(Path directory) {
            return 0;
          }
        };
    Journal.Limits limits = new Journal.Limits(1, 1, Duration.ZERO, false);
    try (Journal journal =
        new Journal(temporary, broken, limits, 0, (_, _, _, _) -> {}, failure::complete)) {
      journal.start();
      journal.append(new byte[1]);
      assertThat(failure).succeedsWithin(30, SECONDS).isInstanceOf(IllegalStateException.class);
      assertThat(journal.isWritable()).isFalse();
    }
  }
}
