package io.fabricwise.recorder.store;

import com.google.protobuf.*;
import io.fabricwise.model.*;
import java.io.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;

/** Times taking a peer's blocks whole: 40 s of a tenth of a tape's switches. Arguments: FOLDER TAPE. */
public class CopyBlocks {
  public static void main(String[] arguments) throws Exception {
    Map<String, List<byte[]>> tape = new TreeMap<>();
    try (var in = new DataInputStream(new BufferedInputStream(new FileInputStream(arguments[1]), 1 << 20))) {
      while (true) {
        in.readInt();
        String device = in.readUTF();
        int kind = in.readByte();
        byte[] entry = in.readNBytes(in.readInt());
        if (kind == 0 && Math.floorMod(device.hashCode() * 0x9E3779B1 >> 8, 10) == 0) tape.computeIfAbsent(device, _ -> new ArrayList<>()).add(entry);
      }
    } catch (EOFException end) {
      // That is all.
    }
    Store source = Store.open(Path.of(arguments[0], "source"), StoreOptions.DEFAULTS, Throwable::printStackTrace);
    tape.forEach((device, rows) -> {
      StreamLog log = source.create(new StreamId(device, 1, StreamKind.STATE), 1);
      List<ByteString> all = new ArrayList<>();
      for (int i = 0; i < 10 * rows.size(); i++) {
        byte[] row = rows.get(i % rows.size());
        ByteBuffer.wrap(row).putLong(1, 2 + i * (4_000_000L / rows.size()));
        all.add(ByteString.copyFrom(row));
      }
      log.append(all);
      log.confirm(new StreamLog.Confirmed(log.length(), Mark.NONE));
    });
    source.flush();
    var threads = (com.sun.management.ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean();
    for (int round = 0; round < 6; round++) {
      Store copy = Store.open(Path.of(arguments[0], "copy" + round), StoreOptions.DEFAULTS, Throwable::printStackTrace);
      long cpu = 0, garbage = 0, records = 0;
      for (StreamLog log : source.recovered()) {
        var sealed = log.readSealed(1, log.length(), 4 << 20);
        StreamLog own = copy.create(log.id(), 1);
        cpu -= threads.getCurrentThreadCpuTime();
        garbage -= threads.getCurrentThreadAllocatedBytes();
        if (!own.prepare(sealed).append()) throw new AssertionError();
        cpu += threads.getCurrentThreadCpuTime();
        garbage += threads.getCurrentThreadAllocatedBytes();
        records += own.length();
      }
      System.out.printf("%d ns %d B; ", cpu / records, garbage / records);
      copy.abandon();
    }
    System.out.println();
    System.exit(0);
  }
}
