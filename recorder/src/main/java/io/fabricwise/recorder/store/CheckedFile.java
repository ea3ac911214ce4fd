package io.fabricwise.recorder.store;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fabricwise.client.access.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A small JSON file that is replaced whole, with a version and a checksum of all that follows it:
 * {@code {"crc32c":"...","format":1,"contents":...}}.
 */
public record CheckedFile(Path path, int format) {
  private static final Pattern LAYOUT =
      Pattern.compile(
          "\\{\"crc32c\":\"(?<sum>\\w+)\",(?<body>\"format\":(?<format>\\d+),\"contents\":(?<json>.*)}\n)",
          Pattern.DOTALL);

  /**
   * The contents, or empty if there is no file.
   *
   * @throws DamagedStoreException if its bytes are not those that were written
   */
  public Optional<String> read() throws IOException {
    if (Files.notExists(path)) {
      return Optional.empty();
    }
    Matcher parts = LAYOUT.matcher(new String(Files.readAllBytes(path), UTF_8));
    if (!parts.matches() || !parts.group("sum").equals(checksum(parts.group("body")))) {
      throw new DamagedStoreException(path + " does not match its checksum");
    }
    require(
        parts.group("format").equals(Integer.toString(format)),
        "%s has format %s, and this release reads %s. Use the release that wrote it",
        path,
        parts.group("format"),
        format);
    return Optional.of(parts.group("json"));
  }

  public void write(String json) throws IOException {
    String body = "\"format\":" + format + ",\"contents\":" + json + "}\n";
    PrivateFiles.replace(path, "{\"crc32c\":\"" + checksum(body) + "\"," + body);
  }

  private static String checksum(String body) {
    return Hashing.crc32c().hashString(body, UTF_8).toString();
  }
}
