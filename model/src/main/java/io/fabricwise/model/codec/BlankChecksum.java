package io.fabricwise.model.codec;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * A JSON file's CRC32C, as a last line of 32 spaces and tabs. Earlier releases share these files,
 * and would refuse a new field. A file without that line is taken as it is.
 */
public final class BlankChecksum {
  private static final Pattern LINE = Pattern.compile("\n[ \t]{32}\n");
  private static final int LINE_BYTES = 34;

  private BlankChecksum() {}

  public static String addTo(String json) {
    return new String(addTo(json.getBytes(UTF_8)), UTF_8);
  }

  public static byte[] addTo(byte[] json) {
    return Bytes.concat(json, lineFor(json, json.length).getBytes(UTF_8));
  }

  /** Returns the same bytes, or refuses them. The caller names the file. */
  public static byte[] checked(byte[] file) {
    int end = Math.max(0, file.length - LINE_BYTES);
    String last = new String(file, end, file.length - end, ISO_8859_1);
    require(
        !LINE.matcher(last).matches() || last.equals(lineFor(file, end)),
        "it does not match its checksum. Copy it again or, if you have edited it, delete its last line, which looks blank");
    return file;
  }

  private static String lineFor(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    StringBuilder line = new StringBuilder("\n");
    for (int bit = Integer.SIZE - 1; bit >= 0; bit--) {
      line.append(((crc.getValue() >> bit) & 1) == 0 ? ' ' : '\t');
    }
    return line.append('\n').toString();
  }
}
