package io.fabricwise.experiments.peers;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.fabricwise.experiments.load.Server;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.postgresql.PGConnection;
import org.postgresql.core.Oid;

/** One PostgreSQL server: binary COPY with synced commits, and one recursive query for a walk. */
final class Postgres implements Peer {
  private static final String SETTINGS =
      """
      listen_addresses = '127.0.0.1'
      unix_socket_directories = ''
      shared_buffers = 4GB
      effective_cache_size = 12GB
      work_mem = 64MB
      max_wal_size = 16GB
      checkpoint_timeout = 30min
      random_page_cost = 1.1
      jit = off
      """;

  private static final String TABLE =
      """
      CREATE TABLE records (id bigint PRIMARY KEY, time bigint, op text, relation text, rule text,
        key text, value text, source text, causes bigint[])
      """;

  // OFFSET 0 keeps each step an index look-up, whatever the planner guesses of a growing table.
  private static final String WALK =
      """
      WITH RECURSIVE proof(id) AS (
        SELECT ?::bigint
        UNION
        SELECT unnest(r.causes)
        FROM proof p, LATERAL (SELECT causes FROM records WHERE id = p.id OFFSET 0) r)
      SELECT * FROM records WHERE id = ANY (ARRAY(SELECT id FROM proof))
      """;

  private final Rows rows;
  private final Server server;
  private final Connection writer;
  private final Queue<Connection> readers = new ConcurrentLinkedQueue<>();

  Postgres(Path programs, Path folder, Rows rows) throws Exception {
    this.rows = rows;
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    String data = folder.resolve("data").toString();
    Path log = folder.resolve("log");
    Process init =
        command(programs.resolve("initdb"), "-D", data, "-U", "peers", "-E", "UTF8", "--no-locale")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    checkState(init.waitFor() == 0, "initdb failed: %s", Files.readString(log));
    Files.writeString(Path.of(data, "postgresql.auto.conf"), SETTINGS);
    int port = Server.freePort();
    server =
        Server.start(command(programs.resolve("postgres"), "-D", data, "-p", "" + port), port, log);
    while (server.process().isAlive() && !Files.readString(log).contains("ready to accept")) {
      Thread.sleep(100);
    }
    writer = connect();
    execute(TABLE);
  }

  /** PostgreSQL refuses to run as root. */
  private static ProcessBuilder command(Path program, String... arguments) {
    List<String> words = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      words.addAll(List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"));
    }
    words.add(program.toString());
    words.addAll(List.of(arguments));
    return new ProcessBuilder(words);
  }

  private Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + server.port() + "/postgres?user=peers");
  }

  private void execute(String sql) throws SQLException {
    try (var statement = writer.createStatement()) {
      statement.execute(sql);
    }
  }

  private String ask(String sql) throws SQLException {
    try (var statement = writer.createStatement();
        var result = statement.executeQuery(sql)) {
      result.next();
      return result.getString(1);
    }
  }

  @Override
  public Duration batchEvery() {
    return Duration.ofMillis(100);
  }

  @Override
  public void write(List<StateRecord> records) throws SQLException, IOException {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    out.write("PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1));
    out.writeLong(0);
    records.forEach(record -> write(rows.of(record), out));
    out.writeShort(-1);
    writer
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY records FROM STDIN (FORMAT binary)", new ByteArrayInputStream(out.toByteArray()));
  }

  private static void write(Rows.Row row, ByteArrayDataOutput out) {
    out.writeShort(row.texts().size() + 3);
    write(row.id(), out);
    write(row.time(), out);
    for (String text : row.texts()) {
      byte[] bytes = text.getBytes(UTF_8);
      out.writeInt(bytes.length);
      out.write(bytes);
    }
    // The field's size, then dimensions, flags, element type, length and lower bound.
    int causes = row.causes().size();
    List.of(20 + 12 * causes, 1, 0, Oid.INT8, causes, 1).forEach(out::writeInt);
    row.causes().forEach(cause -> write(cause, out));
  }

  private static void write(long number, ByteArrayDataOutput out) {
    out.writeInt(Long.BYTES);
    out.writeLong(number);
  }

  @Override
  public List<RecordId> walk(RecordId root) throws SQLException {
    Connection idle = readers.poll();
    Connection reader = idle == null ? connect() : idle;
    try (var statement = reader.prepareStatement(WALK)) {
      statement.setLong(1, rows.pack(root));
      List<RecordId> ids = new ArrayList<>();
      try (var result = statement.executeQuery()) {
        while (result.next()) {
          ids.add(rows.unpack(result.getLong(1)));
        }
      }
      return ids;
    } finally {
      readers.add(reader);
    }
  }

  @Override
  public void settle() throws SQLException {
    execute("CHECKPOINT");
  }

  @Override
  public double diskBytes() throws SQLException {
    return Double.parseDouble(ask("SELECT pg_total_relation_size('records')"));
  }

  @Override
  public String version() throws SQLException {
    return ask("SHOW server_version");
  }

  @Override
  public List<ProcessHandle> servers() {
    return List.of(server.process().toHandle());
  }

  @Override
  public void close() throws IOException {
    try {
      writer.close();
      for (Connection reader : readers) {
        reader.close();
      }
    } catch (SQLException e) {
      throw new IOException(e);
    } finally {
      server.stop();
    }
  }
}
