package io.fabricwise.cli.stored;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The fixtures that its superclass leaves. */
class MoreStoredDataTest extends StoredDataTest {
  static List<Path> releases() throws IOException {
    return everyOther(1);
  }
}
