package io.fabricwise.experiments.load;

import io.fabricwise.client.local.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/** A server process of our own on a loopback port. */
public record Server(Process process, int port) {
  public static int freePort() {
    return LocalCluster.members(1).getFirst().port();
  }

  /** Returns when it listens. */
  public static Server start(ProcessBuilder command, int port, Path log)
      throws IOException, InterruptedException {
    Process process = command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    while (process.isAlive()) {
      try (var _ = new Socket(LocalCluster.HOST, port)) {
        return new Server(process, port);
      } catch (IOException notYet) {
        Thread.sleep(100);
      }
    }
    throw new IOException(command.command() + " stopped: " + Files.readString(log));
  }

  public void stop() {
    process.destroy();
    process.onExit().join();
  }

  public void kill() {
    process.destroyForcibly().onExit().join();
  }
}
