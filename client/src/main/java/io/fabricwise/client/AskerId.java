package io.fabricwise.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Names this machine's clock. Each command is a process of its own, so an id for each process would
 * make every command of a fast machine wait.
 */
final class AskerId {
  /** Empty where the kernel has no boot id. A node then goes by the address. */
  static final String OF_THIS_MACHINE = read();

  private AskerId() {}

  private static String read() {
    try {
      byte[] bootId = Files.readAllBytes(Path.of("/proc/sys/kernel/random/boot_id"));
      return UUID.nameUUIDFromBytes(bootId).toString();
    } catch (IOException notLinux) {
      return "";
    }
  }
}
