package io.fabricwise.simulator.run;

import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;
import org.HdrHistogram.Histogram;

/** For the JDK's flight recorder: a run's totals so far, and its latest acknowledgements. */
@Name("fabricwise.Second")
@StackTrace(false)
final class SecondEvent extends Event {
  double at;
  long changes;
  long offeredRecords;
  long records;
  long offeredPackets;
  long packets;
  long dropped;
  long acks;
  long ackP50Micros;
  long ackP90Micros;
  long ackP99Micros;
  long ackMaxMicros;

  static void record(Meter.Reading reading, Histogram ackMicros) {
    var event = new SecondEvent();
    event.at = reading.at();
    event.changes = reading.changes();
    event.offeredRecords = reading.offeredRecords();
    event.records = reading.records();
    event.offeredPackets = reading.offeredPackets();
    event.packets = reading.packets();
    event.dropped = reading.dropped();
    event.acks = ackMicros.getTotalCount();
    event.ackP50Micros = ackMicros.getValueAtPercentile(50);
    event.ackP90Micros = ackMicros.getValueAtPercentile(90);
    event.ackP99Micros = ackMicros.getValueAtPercentile(99);
    event.ackMaxMicros = ackMicros.getMaxValue();
    event.commit();
  }
}
