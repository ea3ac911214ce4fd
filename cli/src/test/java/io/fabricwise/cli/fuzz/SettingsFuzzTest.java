package io.fabricwise.cli.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.Glob;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Times;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.packet.PacketId;
import io.fabricwise.simulator.run.TestBed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A cluster folder's files, and the words that people type. */
class SettingsFuzzTest extends FuzzSuite {
  @Override
  protected List<Target> targets() throws IOException {
    Path folder = LocalCluster.create(scratchFolder(), 3).path();
    Path file = folder.resolve("cluster.json");
    return List.of(
        Target.ofText(
                "cluster-file",
                text -> ClusterFolder.read(Files.writeString(file, text).getParent()),
                Files.readString(file))
            .slow(),
        Target.ofText(
            "cluster-map",
            SettingsFuzzTest::map,
            """
            {"version": 2, "replace_after_seconds": 9,
             "members": [{"name": "a", "host": "::1", "port": 1}, {"name": "b", "host": "b", "port": 2}],
             "shards": [{"epoch": 1, "nodes": ["a"], "move": {"from": "a", "to": "b", "switched": false}}]}
            """),
        Target.ofText(
                "hosts-file",
                text -> TestBed.readAddresses(Files.writeString(folder.resolve("hosts"), text)),
                "# bed\nsim-0\nsim-1:7451\n[::1]:80\n")
            .slow(),
        Target.ofText(
            "word",
            SettingsFuzzTest::word,
            "rtor-17/1/7",
            "a10.0.0.0/8",
            "a2001:db8::/32",
            "t1h30m",
            "t2027-01-04T10:00:00.5+05:30",
            "gtor-*-?",
            "ptor-9/1/p4.17"));
  }

  private static void map(String json) {
    ClusterMap map = Json.read(json.getBytes(UTF_8), ClusterMap.class);
    map.placement();
    map.names().forEach(map.shardOf("tor-17")::involves);
  }

  /** The first letter says what the rest is. */
  private static void word(String text) {
    String rest = text.substring(Math.min(1, text.length()));
    switch (text.isEmpty() ? ' ' : text.charAt(0)) {
      case 'r' ->
          assertThat(RecordId.parse(RecordId.parse(rest).toString()))
              .isEqualTo(RecordId.parse(rest));
      case 'a' ->
          assertThat(Prefix.parse(Prefix.parse(rest).toString())).isEqualTo(Prefix.parse(rest));
      case 't' -> Times.format(Times.parseOrAge(rest, Times.parse("2027-01-04T10:00:00Z")));
      case 'g' -> Glob.matches(rest, "tor-17-" + "a".repeat(200));
      default -> PacketId.parse(rest);
    }
  }
}
