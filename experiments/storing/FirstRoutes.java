package io.fabricwise.recorder.follow;

import io.fabricwise.diagnosis.index.*;
import io.fabricwise.model.*;
import io.fabricwise.model.codec.*;
import io.fabricwise.model.history.*;
import java.util.*;

/** Times a follower that takes 5,376 racks' routes for each of 1,200 switches, twelve switches to a frame. */
public class FirstRoutes {
  public static void main(String[] arguments) {
    var filter = new ForwardingFilter(List.of(Prefix.parse("10.0.0.0/8")));
    var writer = new ForwardingRows.Writer(filter);
    Wire.Out changes = new Wire.Out(), message = new Wire.Out();
    for (int rack = 0; rack < 5376; rack++) {
      Tuple route = Tuple.of("route", Map.of("table", "main", "dst", Prefix.v4(0x0a000000 + 256 * rack, 24), "name", "rack"), Map.of("action", "group", "via", "up", "tag", 0));
      byte[] row = RecordCodec.encode(new StateRecord(new RecordId("any", 1, 1), 5, Op.INSERT, route, "", List.of(), null));
      writer.write(changes, rack + 1, row, 0, row.length);
    }
    writer.writeTuples(message);
    message.bytes(changes.toBytes());
    byte[] frame = message.toBytes();
    var coverage = new Coverage(List.of(new Coverage.Life(1, 1, 9, 5376)), List.of(), true);
    var threads = (com.sun.management.ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean();
    for (int round = 0; round < 5; round++) {
      IndexFeed feed = new IndexFeed();
      feed.index.reset(filter);
      long cpu = threads.getCurrentThreadCpuTime(), garbage = threads.getCurrentThreadAllocatedBytes();
      for (int tor = 0; tor < 1200; ) {
        Wire.In in = new Wire.In(frame);
        var reader = feed.rows.new Reader(frame, in);
        int length = in.count();
        for (int end = tor + 12; tor < end; tor++) {
          feed.index.restart("tor-" + tor, 0, List.of());
          feed.index.follow("tor-" + tor, reader.read(new RecordId("tor-" + tor, 1, 1), in.position(), length), coverage);
        }
      }
      System.out.printf("%d ns %d B; ", (threads.getCurrentThreadCpuTime() - cpu) / 1200 / 5376, (threads.getCurrentThreadAllocatedBytes() - garbage) / 1200 / 5376);
    }
    System.out.println();
  }
}
