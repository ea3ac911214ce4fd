package io.fabricwise.adapters.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.adapters.frr.FrrDialect;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.MemoryHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.api.Git;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigWatcherTest {
  private final MemoryHistory history = new MemoryHistory();
  private final Agent agent = Agent.into(history, Times.parse("2027-01-04T10:00:00Z"));
  @TempDir Path folder;
  private int seen;

  private ConfigWatcher watch() throws IOException {
    ConfigSource source = ConfigSource.open(folder).with(Masking.DEFAULT.exceptIn(List.of("a.*")));
    return ConfigWatcher.begin(() -> agent.device("config"), source, Dialect.LINES, agent::now);
  }

  private void write(String text) throws IOException {
    Files.writeString(folder.resolve("a.conf"), text);
  }

  private List<StateRecord> news(ConfigWatcher watcher) throws IOException {
    watcher.poll();
    assertThat(agent.flush(Duration.ofSeconds(30))).isTrue();
    List<StateRecord> all = history.export("config");
    List<StateRecord> news = all.subList(seen, all.size());
    seen = all.size();
    return news.stream()
        .filter(record -> !isFirstLook(record))
        .filter(record -> !record.tuple().relation().equals(Relations.LINE_SHIFTS))
        .toList();
  }

  private static boolean isFirstLook(StateRecord record) {
    return record.tuple().relation().equals(Relations.FIRST_LOOK);
  }

  @Test
  void onlyTheFirstReadingOfASourceEndsInAFirstLook() throws IOException {
    write("one\ntwo\n");
    ConfigWatcher watcher = watch();
    write("one\ntwo\nthree\n");
    news(watcher);
    news(watch());

    assertThat(history.export("config"))
        .filteredOn(ConfigWatcherTest::isFirstLook)
        .map(record -> record.id().toString())
        .containsExactly("config/1/3");
  }

  private static String brief(StateRecord record) {
    return record.source() instanceof Source.Line line
        ? (record.op().adds() ? "+" : "-") + line.file() + ":" + line.line() + " " + line.text()
        : record.toString();
  }

  private static String commit(Git git, String author) throws Exception {
    git.add().addFilepattern(".").call();
    return git.commit()
        .setAuthor(author, "ops@example.com")
        .setCommitter("merge robot", "ops@example.com")
        .setSign(false)
        .setMessage("edit")
        .call()
        .abbreviate(12)
        .name();
  }

  @Test
  void aLineWhoseNumberOrSpacingChangedIsNoChange() throws IOException {
    write("one\ntwo\nthree\n");
    ConfigWatcher watcher = watch();
    assertThat(news(watcher)).hasSize(3);

    write("\uFEFF# notes\r\n\r\none  \r\ntwo\r\nthree");
    assertThat(news(watcher)).isEmpty();

    write("four\none\nthree\n");
    assertThat(news(watcher).stream().map(ConfigWatcherTest::brief))
        .containsExactly("+a.conf:1 four", "-a.conf:4 two");
  }

  private List<String> changesOf(String before, String after) throws IOException {
    Files.writeString(folder.resolve("a.conf"), before, ISO_8859_1);
    ConfigWatcher watcher = watch();
    news(watcher);
    Files.writeString(folder.resolve("a.conf"), after, ISO_8859_1);
    return news(watcher).stream().map(ConfigWatcherTest::brief).toList();
  }

  @Test
  void aLineThatPassesItsNeighboursGoesAndComes() throws IOException {
    assertThat(
            changesOf("acl\n permit 1\n permit 2\n deny\n", "acl\n deny\n permit 1\n permit 2\n"))
        .containsExactly("-a.conf:4 deny", "+a.conf:2 deny");
  }

  @Test
  void aSecondCopyOfALineComesAndGoesAndTheFirstStays() throws IOException {
    assertThat(changesOf("accept\nlog\ndrop\n", "drop\naccept\nlog\ndrop\n"))
        .containsExactly("+a.conf:1 drop");
    ConfigWatcher watcher = watch();
    news(watcher);

    write("drop\naccept\nlog\n");

    assertThat(news(watcher).stream().map(ConfigWatcherTest::brief))
        .containsExactly("-a.conf:4 drop");
    assertThat(watcher.statements()).hasSize(3).noneMatch(ConfigWatcher.Change::isRepetition);
  }

  static Stream<List<String>> editsThatCouldHide() {
    String deep =
        IntStream.range(0, 9)
            .mapToObj(i -> " ".repeat(i) + "level " + i + "\n")
            .collect(Collectors.joining());
    String nested = deep + "         inet\n%s         inet6\n%s";
    String leaf = "          unicast\n";
    return Stream.of(
        List.of(nested.formatted(leaf, ""), nested.formatted("", leaf)),
        List.of("permit " + "1 ".repeat(3_000) + "2", "permit " + "1 ".repeat(3_000) + "3"),
        List.of("site Zürich", "site Zörich"),
        List.of("password a mtu 1500", "password a mtu 9000"));
  }

  @ParameterizedTest
  @MethodSource("editsThatCouldHide")
  void anEditThatNoRecordShowsWholeIsStillAChange(List<String> versions) throws IOException {
    assertThat(changesOf(versions.getFirst(), versions.getLast())).hasSize(2);
  }

  @Test
  void whatCameAndWentDuringAPauseIsAGapButAQuietPauseIsNone() throws IOException {
    write("permit\n");
    ConfigWatcher watcher = watch();
    agent.advanceTo(agent.now() + Times.MINUTE);
    long looked = agent.now();
    news(watcher);

    Files.delete(Files.writeString(folder.resolve("a.more"), "deny\n"));
    agent.advanceTo(agent.now() + Times.MINUTE);

    assertThatThrownBy(watcher::poll).hasMessageContaining("leaves a gap");
    assertThat(agent.flush(Duration.ofSeconds(30))).isTrue();
    assertThat(history.coverage("config", StreamKind.STATE).completeThrough()).isEqualTo(looked);
  }

  @Test
  void whatWasEditedWhileTheRecordersWereAwayIsNotRecordedAsItWas() throws IOException {
    write("deny\n");
    Supplier<Device> slowly =
        () -> {
          assertThat(folder.resolve("a.conf").toFile().delete()).isTrue();
          return agent.device("config");
        };

    assertThat(
            news(ConfigWatcher.begin(slowly, ConfigSource.open(folder), Dialect.LINES, agent::now)))
        .isEmpty();
  }

  @Test
  void anEditIsDatedByItsWritingAndNotByWhenItWasSeen() throws IOException {
    ConfigWatcher watcher = watch();
    news(watcher);

    write("deny\n");
    agent.advanceTo(agent.now() + Times.SECOND);

    // The watcher itself waits 50 ms for the file to be still.
    assertThat(news(watcher).getFirst().time()).isLessThan(agent.now() - 40 * Times.MILLISECOND);
  }

  @Test
  void aWatcherOfQuietFilesNoticesThatItsDeviceHasEnded() throws IOException {
    ConfigWatcher watcher = watch();

    agent.device("config").abandon();

    assertThatThrownBy(watcher::poll).hasMessageContaining("ended this recording");
  }

  @ParameterizedTest
  @CsvSource({
    "leaf.conf, old/leaf.conf",
    "leaf/frr.conf, old/leaf/frr.conf",
    "live/leaf.conf, z/old/leaf.conf",
    "leaf/frr.conf, leaf/frr.old.conf",
    "leaf.conf, leaf/old.conf"
  })
  void aCopyOfARoutersFileDoesNotHideItsEdits(String real, String copy) throws IOException {
    for (String file : List.of(real, copy)) {
      Files.createDirectories(folder.resolve(file).getParent());
      Files.writeString(folder.resolve(file), "ip prefix-list R seq 5 permit any\n");
    }
    ConfigWatcher watcher =
        ConfigWatcher.begin(
            () -> agent.device("config"),
            ConfigSource.open(folder),
            new FrrDialect(Set.of("leaf")),
            agent::now);
    news(watcher);

    Files.writeString(folder.resolve(real), "ip prefix-list R seq 5 deny any\n");

    assertThat(news(watcher).stream().map(ConfigWatcherTest::brief))
        .containsExactly("+" + real + ":1 ip prefix-list R seq 5 deny any");
  }

  @ParameterizedTest
  @CsvSource({"frr.conf, old.conf", "bgpd.conf, zebra.conf", "zebra.conf, bgpd.conf"})
  void norDoesASecondFileWithTheSameLineHideItsRemovalOrReturn(String edited, String other)
      throws IOException {
    String line = "ip prefix-list R seq 5 permit any";
    Path router = Files.createDirectory(folder.resolve("leaf"));
    Files.writeString(router.resolve(edited), line);
    Files.writeString(router.resolve(other), line);
    ConfigWatcher watcher =
        ConfigWatcher.begin(
            () -> agent.device("config"),
            ConfigSource.open(folder),
            new FrrDialect(Set.of("leaf")),
            agent::now);
    news(watcher);

    for (String sign : List.of("-", "+", "-")) {
      Files.writeString(router.resolve(edited), sign.equals("+") ? line : "!");

      assertThat(news(watcher).stream().map(ConfigWatcherTest::brief))
          .containsExactly(sign + "leaf/" + edited + ":1 " + line);
    }
  }

  @Test
  void aLineThatComesUnderANewHeadingIsPutDownToWhoeverWroteThat() throws Exception {
    try (Git git = Git.init().setDirectory(folder.toFile()).call()) {
      write("interface a\n shutdown\n");
      commit(git, "ann");
      ConfigWatcher watcher = watch();
      news(watcher);

      write("interface b\n shutdown\n");
      commit(git, "bob");

      assertThat(news(watcher)).hasSize(4).extracting("source.author").containsOnly("bob");
    }
  }

  @ParameterizedTest
  @CsvSource({"-4, 0", "4, 4", "-500, -500", "500, 500"})
  void anEditKeepsItsOwnTimeWhereTheAgentsClockOnlyTrailsTheHostsALittle(long lead, long shift) {
    long written = agent.now();

    assertThat(ConfigWatcher.inClusterTime(written, lead * Times.MILLISECOND))
        .isEqualTo(written + shift * Times.MILLISECOND);
  }

  @Test
  void aLineUnderAnotherHeadingIsAnotherLine() throws IOException {
    write("interface a\n shutdown\ninterface b\n");
    ConfigWatcher watcher = watch();
    news(watcher);

    write("interface a\ninterface b\n shutdown\n! moved\n");

    assertThat(news(watcher).stream().map(ConfigWatcherTest::brief))
        .containsExactly("-a.conf:2 shutdown", "+a.conf:3 shutdown");
  }

  @Test
  void noRecordHoldsASecretOrABackupFile() throws IOException {
    write("snmp-server community hunter2\n view all\n");
    Files.writeString(folder.resolve("a.conf~"), "old");
    Files.writeString(folder.resolve(".env"), "hunter2");

    assertThat(news(watch())).hasSize(2).noneMatch(each -> each.toString().contains("hunter2"));
  }

  @Test
  void aNewSecretIsAChange() throws IOException {
    Path file = Files.writeString(folder.resolve("ldap.conf"), "bindpw hunter2\n");
    ConfigWatcher watcher = watch();
    news(watcher);

    Files.writeString(file, "bindpw swordfish\n");

    assertThat(news(watcher).stream().map(ConfigWatcherTest::brief))
        .containsExactly("-ldap.conf:1 bindpw <masked>", "+ldap.conf:1 bindpw <masked>");
  }

  @Test
  void aLatin1WordIsMaskedAndTheRestOfItsFileIsRead() throws IOException {
    Files.writeString(
        folder.resolve("a.conf"), "#Zürich\nsite Zürich west\nmtu 9000\n", ISO_8859_1);

    assertThat(news(watch()).stream().map(ConfigWatcherTest::brief))
        .containsExactly("+a.conf:2 site <masked> west", "+a.conf:3 mtu 9000");
  }

  @Test
  void aFileThatCanNoLongerBeReadHasNotLostItsLines() throws IOException {
    write("one\ntwo\n");
    ConfigWatcher watcher = watch();
    news(watcher);

    write("one\ntwo\0\n");

    assertThatThrownBy(watcher::poll).hasMessage("a.conf is no longer UTF-8 text");
    assertThatThrownBy(watcher::poll).isInstanceOf(IOException.class);
    assertThat(agent.flush(Duration.ofSeconds(30))).isTrue();
    assertThat(history.export("config")).noneMatch(record -> record.op().removes());
  }

  @Test
  void aDeletedFileRemovesItsLinesButAVanishedFolderDoesNot() throws IOException {
    write("one\n");
    ConfigWatcher watcher = watch();
    news(watcher);

    Files.delete(folder.resolve("a.conf"));
    assertThat(news(watcher).stream().map(ConfigWatcherTest::brief))
        .containsExactly("-a.conf:1 one");

    Files.delete(folder);
    assertThatThrownBy(watcher::poll).isInstanceOf(IOException.class);
  }

  @Test
  void eachLineHasTheCommitAndAuthorThatWroteOrRemovedIt() throws Exception {
    try (Git git = Git.init().setDirectory(folder.toFile()).call()) {
      write("one\n");
      String first = commit(git, "first");
      write("zero\none\n");
      String second = commit(git, "second");
      write("not committed\n");
      ConfigWatcher watcher = watch();
      assertThat(news(watcher).stream().map(StateRecord::source))
          .containsExactly(
              new Source.Line("a.conf", 1, second, "second", "zero"),
              new Source.Line("a.conf", 2, first, "first", "one"));

      write("zero\n");
      String third = commit(git, "third");
      write("zero\ntwo\n");
      String fourth = commit(git, "fourth");

      assertThat(news(watcher).stream().map(StateRecord::source))
          .containsExactly(
              new Source.Line("a.conf", 2, third, "third", "one"),
              new Source.Line("a.conf", 2, fourth, "fourth", "two"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"!\racl\r deny\r\n", "!\racl\r deny\n", "!\nacl\r deny", "!\r\r\nacl\n\r deny"})
  void aLineEndsAtACarriageReturnWhateverEndsTheOthers(String text) throws IOException {
    assertThat(changesOf("!\racl\r permit\r", text))
        .containsExactly("-a.conf:3 permit", "+a.conf:3 deny");
  }
}
