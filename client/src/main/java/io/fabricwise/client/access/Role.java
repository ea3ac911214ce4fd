package io.fabricwise.client.access;

import io.fabricwise.model.BadInputException;
import java.util.Arrays;
import java.util.Locale;

/** What a credential is for. */
public enum Role {
  /** Writes the devices that it names, and reads nothing. */
  DEVICE,
  /** Asks, and writes nothing. */
  READER,
  /** Reads the metrics, and nothing that was recorded. */
  MONITOR,
  /** Asks, writes any device, and changes the cluster. */
  ADMIN,
  /** Replicates. */
  NODE;

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static Role parse(String word) {
    return Arrays.stream(values())
        .filter(role -> role.word().equals(word))
        .findFirst()
        .orElseThrow(
            () ->
                new BadInputException(
                    "a role is device, reader, monitor, admin or node, not '" + word + "'"));
  }
}
