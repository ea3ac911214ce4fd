package io.fabricwise.agent;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** The running totals behind {@link AgentStats}. */
final class Tally {
  final LongAdder offeredRecords = new LongAdder();
  final LongAdder acknowledgedRecords = new LongAdder();
  final LongAdder refusedRecords = new LongAdder();
  private final LongAdder droppedRecords = new LongAdder();
  final LongAdder offeredPackets = new LongAdder();
  final LongAdder acknowledgedPackets = new LongAdder();
  private final LongAdder droppedPackets = new LongAdder();
  final LongAdder gapMicros = new LongAdder();
  final LongAdder sentBytes = new LongAdder();
  final LongAdder resentBytes = new LongAdder();
  final CallMeter calls = new CallMeter();
  final Recorder ackMicros = new Recorder(2);

  private final Map<String, Long> droppedByDevice = new ConcurrentHashMap<>();

  void onDropped(String device, long records, long packets) {
    if (records + packets > 0) {
      droppedByDevice.merge(device, records + packets, Long::sum);
      droppedRecords.add(records);
      droppedPackets.add(packets);
    }
  }

  Map<String, Long> droppedByDevice() {
    return new TreeMap<>(droppedByDevice);
  }

  AgentStats read(long memoryBytes, long spoolBytes, long threadCpuNanos) {
    return new AgentStats(
        offeredRecords.sum(),
        acknowledgedRecords.sum(),
        refusedRecords.sum(),
        droppedRecords.sum(),
        offeredPackets.sum(),
        acknowledgedPackets.sum(),
        droppedPackets.sum(),
        gapMicros.sum(),
        sentBytes.sum(),
        resentBytes.sum(),
        memoryBytes,
        spoolBytes,
        threadCpuNanos,
        calls.nanos());
  }
}
