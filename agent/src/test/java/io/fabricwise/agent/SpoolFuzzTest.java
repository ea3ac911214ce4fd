package io.fabricwise.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import io.fabricwise.model.Op;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.wire.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Whatever has become of a spool's file, an agent starts, and resends only what was written. */
class SpoolFuzzTest extends FuzzSuite {
  private static final String FILE = "000000000001.spool1";
  private static final List<Batch> WRITTEN = List.of(batch(1), batch(2), batch(7));

  @Override
  protected List<Target> targets() throws IOException {
    Path folder = scratchFolder();
    try (Spool spool = new Spool(folder, 1 << 20)) {
      WRITTEN.forEach(spool::write);
    }
    byte[] sound = Files.readAllBytes(folder.resolve(FILE));
    return List.of(Target.of("spool", file -> recover(folder, file), () -> List.of(sound)).slow());
  }

  private static void recover(Path folder, byte[] file) throws IOException {
    Files.write(folder.resolve(FILE), file);
    try (Spool spool = new Spool(folder, 1 << 20)) {
      for (Spool.Leftover leftover : spool.recover()) {
        for (Spool.Run run : leftover.runs()) {
          assertThat(run.read()).isIn(WRITTEN);
        }
      }
    }
  }

  private static Batch batch(long seq) {
    Wire.Out record = new Wire.Out();
    RecordCodec.encode(record, seq, Op.INSERT, Samples.entry(1, seq), "", List.of(), null);
    return Batch.newBuilder()
        .setDevice("tor-17")
        .setIncarnation(1)
        .setFirstSeq(seq)
        .addEntries(ByteString.copyFrom(record.toBytes()))
        .build();
  }
}
