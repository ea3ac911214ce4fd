package io.fabricwise.adapters.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderSourceTest {
  @TempDir Path folder;

  private int saves;
  private int lastSave;

  private void saveAgain() {
    try {
      if (saves < lastSave) {
        Files.write(folder.resolve("a.flows"), new byte[++saves]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private FolderSource savedDuringEachPause(int times) throws IOException {
    FolderSource source = new FolderSource(folder, this::saveAgain);
    source.edits();
    lastSave = times;
    saveAgain();
    return source;
  }

  @Test
  void aFileThatIsSavedSeveralTimesInARowIsWaitedFor() throws IOException {
    assertThat(savedDuringEachPause(4).edits())
        .singleElement()
        .satisfies(edit -> assertThat(edit.content()).hasSize(4));
  }

  @Test
  void aFileThatNeverRestsIsWaitedForOnce() throws IOException {
    FolderSource source = savedDuringEachPause(1_000);
    assertThat(source.edits()).isEmpty();
    int before = saves;

    assertThat(source.edits()).isEmpty();
    assertThat(saves).isEqualTo(before + 1);
  }
}
