package io.fabricwise.experiments.peers;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.protobuf.CodedOutputStream;
import io.fabricwise.experiments.load.Server;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One ClickHouse server: a RowBinary insert each second, and a query for each level of a walk. */
final class ClickHouse implements Peer {
  /** Version 18 has no column codecs, and cannot sync an insert. Its config file asks for zstd. */
  private static final String OLD_TABLE =
      """
      CREATE TABLE records (id UInt64, time UInt64, op String, relation String, rule String,
        key String, value String, source String, causes Array(UInt64))
      ENGINE = MergeTree ORDER BY id SETTINGS index_granularity = 256
      """;

  private static final String TABLE =
      """
      CREATE TABLE records (id UInt64 CODEC(Delta, ZSTD), time UInt64 CODEC(Delta, ZSTD),
        op LowCardinality(String) CODEC(ZSTD), relation LowCardinality(String) CODEC(ZSTD),
        rule LowCardinality(String) CODEC(ZSTD), key String CODEC(ZSTD), value String CODEC(ZSTD),
        source String CODEC(ZSTD), causes Array(UInt64) CODEC(ZSTD))
      ENGINE = MergeTree ORDER BY id
      SETTINGS fsync_after_insert = 1, fsync_part_directory = 1
      """;

  /** What the manual advises for reads by key. Each is paid for in disk and ingest CPU. */
  static final String FOR_LOOKUPS = ", index_granularity = 256, min_compress_block_size = 8192";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Rows rows;
  private final Server server;

  private ClickHouse(Server server, String table, Rows rows) throws Exception {
    this.server = server;
    this.rows = rows;
    var _ = ask(table);
  }

  /** Debian's server. */
  static ClickHouse old(Path folder, Rows rows) throws Exception {
    int port = Server.freePort();
    Path config = folder.resolve("config.xml");
    Files.writeString(config, resource("clickhouse.xml").formatted(port, folder));
    var command = new ProcessBuilder("/usr/sbin/clickhouse-server", "--config-file=" + config);
    return new ClickHouse(Server.start(command, port, folder.resolve("log")), OLD_TABLE, rows);
  }

  /** The current engine as its makers' library, chDB, behind the same HTTP calls. */
  static ClickHouse current(Path modules, String settings, Path folder, Rows rows)
      throws Exception {
    int port = Server.freePort();
    var command =
        new ProcessBuilder("node", "-e", resource("chdb.js"), "" + port, folder + "/data");
    command.environment().put("NODE_PATH", modules.toString());
    return new ClickHouse(
        Server.start(command, port, folder.resolve("log")), TABLE + settings, rows);
  }

  private static String resource(String name) throws IOException {
    return Resources.toString(Resources.getResource(ClickHouse.class, name), UTF_8);
  }

  private String ask(String sql) throws IOException, InterruptedException {
    return post("", sql.getBytes(UTF_8)).strip();
  }

  private String post(String parameters, byte[] body) throws IOException, InterruptedException {
    HttpResponse<String> reply =
        http.send(
            HttpRequest.newBuilder(
                    URI.create("http://127.0.0.1:" + server.port() + "/" + parameters))
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    checkState(reply.statusCode() == 200, "ClickHouse says: %s", reply.body());
    return reply.body();
  }

  @Override
  public Duration batchEvery() {
    return Duration.ofSeconds(1);
  }

  @Override
  public void write(List<StateRecord> records) throws IOException, InterruptedException {
    var bytes = new ByteArrayOutputStream();
    // RowBinary's numbers, lengths and strings are the same as protobuf's.
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    for (StateRecord record : records) {
      Rows.Row row = rows.of(record);
      out.writeFixed64NoTag(row.id());
      out.writeFixed64NoTag(row.time());
      for (String text : row.texts()) {
        out.writeStringNoTag(text);
      }
      out.writeUInt32NoTag(row.causes().size());
      for (long cause : row.causes()) {
        out.writeFixed64NoTag(cause);
      }
    }
    out.flush();
    String insert = URLEncoder.encode("INSERT INTO records FORMAT RowBinary", UTF_8);
    var _ = post("?query=" + insert, bytes.toByteArray());
  }

  @Override
  public List<RecordId> walk(RecordId root) throws IOException, InterruptedException {
    List<RecordId> found = new ArrayList<>();
    List<Long> level = List.of(rows.pack(root));
    Set<Long> seen = new HashSet<>(level);
    while (!level.isEmpty()) {
      String ids = level.stream().map(String::valueOf).collect(joining(","));
      level = new ArrayList<>();
      String reply = ask("SELECT * FROM records PREWHERE id IN (" + ids + ")");
      for (String line : reply.lines().toList()) {
        found.add(rows.unpack(Long.parseLong(line, 0, line.indexOf('\t'), 10)));
        String causes = line.substring(line.lastIndexOf('[') + 1, line.length() - 1);
        Splitter.on(',')
            .omitEmptyStrings()
            .splitToStream(causes)
            .map(Long::valueOf)
            .filter(seen::add)
            .forEach(level::add);
      }
    }
    return found;
  }

  @Override
  public void settle() throws IOException, InterruptedException {
    while (!ask("SELECT count() FROM system.merges").equals("0")) {
      Thread.sleep(200);
    }
  }

  @Override
  public double diskBytes() throws IOException, InterruptedException {
    return Double.parseDouble(
        ask("SELECT sum(bytes_on_disk) FROM system.parts WHERE active AND table = 'records'"));
  }

  @Override
  public String version() throws IOException, InterruptedException {
    return ask("SELECT version()");
  }

  @Override
  public List<ProcessHandle> servers() {
    return List.of(server.process().toHandle());
  }

  @Override
  public void close() {
    server.kill();
  }
}
