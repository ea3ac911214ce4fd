package io.fabricwise.diagnosis.spell;

import io.fabricwise.diagnosis.trace.Precedents;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.diagnosis.trace.Tracer;
import io.fabricwise.model.history.History;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.List;

/**
 * What to trace: some headers from their first switch, with the monitors that report dead switches.
 */
public record Route(
    String source, HeaderSpace headers, List<String> monitors, Precedents precedents) {
  public Route(String source, HeaderSpace headers, List<String> monitors) {
    this(source, headers, monitors, new Precedents());
  }

  public Tracer tracer(TableSource tables) {
    return new Tracer(new Trace.Arrival(source, headers), monitors, tables, precedents);
  }

  public Trace traceAt(History history, long time) {
    return tracer(new Timelines(history, headers, time, time).at(time)).trace();
  }

  public Sweep sweep(History history, long since, long until) {
    return Sweep.of(this, new Timelines(history, headers, since, until));
  }
}
