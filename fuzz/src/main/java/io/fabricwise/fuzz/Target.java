package io.fabricwise.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fabricwise.model.BadInputException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * Something that reads bytes. It may refuse them with a {@link BadInputException}, and may fail in
 * no other way.
 *
 * @param seeds inputs to start from, of which it accepts at least one
 * @param rounds how many damaged seeds every build tries
 */
public record Target(String name, Reader<byte[]> reader, Callable<List<byte[]>> seeds, int rounds) {
  public interface Reader<T> {
    void read(T input) throws Exception;
  }

  public static Target of(String name, Reader<byte[]> reader, Callable<List<byte[]>> seeds) {
    return new Target(name, reader, seeds, 3000);
  }

  public static Target ofText(String name, Reader<String> reader, String... seeds) {
    return of(
        name,
        input -> reader.read(new String(input, UTF_8)),
        () -> Arrays.stream(seeds).map(seed -> seed.getBytes(UTF_8)).toList());
  }

  /** For a reader that takes milliseconds. */
  public Target slow() {
    return new Target(name, reader, seeds, 150);
  }

  boolean accepts(byte[] input) throws Exception {
    try {
      reader.read(input);
      return true;
    } catch (BadInputException refused) {
      return false;
    }
  }
}
