package io.fabricwise.adapters.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.agent.Agent;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.MemoryHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.eclipse.jgit.api.Git;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigWatcherTest {
  private final MemoryHistory history = new MemoryHistory();
  private final Agent agent = Agent.into(history, Times.parse("2027-01-04T10:00:00Z"));
  @TempDir Path folder;
  private int seen;

  private ConfigWatcher watch() throws IOException {
    ConfigSource source = ConfigSource.open(folder).with(Masking.DEFAULT.exceptIn(List.of("a.*")));
    return ConfigWatcher.begin(() -> agent.device("config"), source, Dialect.LINES);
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
    return news;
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
  void aLineThatOnlyMovedIsNoChange() throws IOException {
    write("one\ntwo\nthree\n");
    ConfigWatcher watcher = watch();
    assertThat(news(watcher)).hasSize(3);

    write("\uFEFF# sorted\r\n\r\nthree\r\none  \r\ntwo");
    assertThat(news(watcher)).isEmpty();

    write("four\nthree\none\n");
    assertThat(news(watcher).stream().map(ConfigWatcherTest::brief))
        .containsExactly("+a.conf:1 four", "-a.conf:5 two");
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
}
