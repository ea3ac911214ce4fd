package io.fabricwise.client;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import com.google.common.net.InetAddresses;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A node's settings: the file {@code fabricwise.conf}. The resource of that name gives every name,
 * its default and its comment.
 */
public final class Config {
  public static final String FILE = "fabricwise.conf";

  private static final String DEFAULT_TEXT = defaultText();

  public static final Config DEFAULTS = new Config(Map.of()).overlaid(DEFAULT_TEXT);

  private final Map<String, String> settings;

  private Config(Map<String, String> settings) {
    this.settings = settings;
  }

  private static String defaultText() {
    try {
      return Resources.toString(Resources.getResource(Config.class, FILE), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The file in a cluster's folder. Whatever it does not set has its default. */
  public static Config read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    try {
      return Files.exists(file)
          ? DEFAULTS.overlaid(new String(Files.readAllBytes(file), UTF_8))
          : DEFAULTS;
    } catch (BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage(), e);
    }
  }

  /** These settings, with those in some lines of the file's format on top. */
  public Config overlaid(String text) {
    Map<String, String> changed = new LinkedHashMap<>(settings);
    // Text pasted from a web page has no-break spaces.
    List<String> lines = text.replace("\uFEFF", "").replaceAll("\\h", " ").lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      // Only after a space, so that a path may have one.
      String[] sides = lines.get(i).replaceFirst("(?s)(^|\\s)#.*", "").split("=", 2);
      String name = sides[0].strip();
      if (name.isEmpty() && sides.length == 1) {
        continue;
      }
      try {
        require(sides.length == 2, "expected NAME = VALUE");
        require(
            settings.isEmpty() || settings.containsKey(name),
            "there is no setting '%s'; the names are %s",
            name,
            String.join(", ", settings.keySet()));
        changed.put(name, checked(name, sides[1].strip()));
      } catch (BadInputException e) {
        throw new BadInputException("line " + (i + 1) + ": " + e.getMessage(), e);
      }
    }
    Config result = new Config(changed);
    result.retention().checkAges();
    return result;
  }

  private static String checked(String name, String value) {
    switch (name) {
      case "listen" ->
          require(
              value.isEmpty() || InetAddresses.isInetAddress(value) || value.matches("[\\w.-]+"),
              "'%s' is not an address without a port, such as 0.0.0.0",
              value);
      case "data_dir" ->
          require(
              value.matches("[^\\p{Cc}~\"'][^\\p{Cc}]*"),
              "'%s' is not a plain path, such as /data",
              value);
      default -> Retention.check(name, value);
    }
    return value;
  }

  /** Writes the file, with its comments, into a cluster's folder. */
  public void write(Path folder) throws IOException {
    StringBuilder text = new StringBuilder();
    for (String line : DEFAULT_TEXT.lines().toList()) {
      String name = line.replaceFirst(" =.*", "");
      text.append(settings.containsKey(name) ? (name + " = " + setting(name)).strip() : line)
          .append('\n');
    }
    PrivateFiles.replace(folder.resolve(FILE), text.toString());
  }

  /**
   * Lets a node serve where its address in the map is not its machine's own. It is off so that a
   * node opens no other interface. Set it behind NAT or in a container. The gain was not measured.
   * No journal entry covers it.
   */
  public Optional<String> listen() {
    return Optional.of(setting("listen")).filter(address -> !address.isEmpty());
  }

  /** Relative to the file's folder. */
  public Path dataDir() {
    return Path.of(setting("data_dir"));
  }

  public Retention retention() {
    return new Retention(this::setting);
  }

  private String setting(String name) {
    return requireNonNull(settings.get(name));
  }
}
