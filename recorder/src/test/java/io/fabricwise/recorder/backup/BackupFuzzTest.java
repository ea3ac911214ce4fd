package io.fabricwise.recorder.backup;

import com.google.protobuf.ByteString;
import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.Origin;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.TreeSet;

/** A backup's two formats. */
class BackupFuzzTest extends FuzzSuite {
  @Override
  protected List<Target> targets() {
    Page page = new Page(2, StreamKind.COUNTS, 7, 0, List.of(ByteString.copyFromUtf8("an entry")));
    Head head = new Head(2, StreamKind.COUNTS, 1_000, 7, new Mark(7, 2_000));
    Manifest manifest =
        new Manifest(
            "cluster",
            Instant.ofEpochSecond(1_800_000_000),
            List.of(new Manifest.Device("tor-1", 0, 40, "ab", List.of(head))),
            List.of(new Origin.Break(1_000, 2_000, 3, new TreeSet<>(List.of("tor-1")))));
    return List.of(
        Target.of("backup-page", Page::decode, () -> List.of(page.encode())),
        Target.of(
            "backup-manifest",
            Manifest::parse,
            () -> List.of(manifest.text().getBytes(StandardCharsets.UTF_8))));
  }
}
