package io.fabricwise.experiments.load;

import io.fabricwise.model.StateRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Servers on loopback that take records. Closing stops them. */
public interface Store extends AutoCloseable {
  /** How long its clients should gather records before they write. */
  Duration batchEvery();

  /** Returns once all are acknowledged. For one thread. */
  void write(List<StateRecord> records) throws Exception;

  /** Does the work that it has put off, so that its CPU and disk can be counted. */
  void settle() throws Exception;

  /** Kills one server, if there are others to carry on. */
  void loseANode() throws Exception;

  List<ProcessHandle> servers() throws IOException;

  /** Of the servers and their children so far. */
  default double cpuSeconds() throws IOException {
    return servers().stream()
            .flatMap(server -> Stream.concat(Stream.of(server), server.descendants()))
            .mapToLong(
                process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
            .sum()
        / 1e3;
  }

  @Override
  void close() throws IOException;
}
