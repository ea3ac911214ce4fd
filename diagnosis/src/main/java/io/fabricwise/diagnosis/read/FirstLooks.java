package io.fabricwise.diagnosis.read;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells the lines that were there when a repository was first read. Such a line has the time of its
 * recording, and may have been written years before. It serves one request.
 */
public final class FirstLooks {
  private final History history;
  private final Map<String, List<StateRecord>> byDevice = new HashMap<>();
  private final long until;

  /** For lines that were recorded by a time. */
  public FirstLooks(History history, long until) {
    this.history = history;
    this.until = until;
  }

  public boolean include(RecordId line) {
    return byDevice.computeIfAbsent(line.device(), this::read).stream()
        .map(StateRecord::id)
        .anyMatch(look -> look.incarnation() == line.incarnation() && line.seq() < look.seq());
  }

  /** Such a line was found, and not added. */
  public RootCause told(RootCause cause) {
    return cause instanceof RootCause.Config line
            && line.change() == RootCause.Change.ADDED
            && include(line.vertex())
        ? line.asFound()
        : cause;
  }

  private List<StateRecord> read(String device) {
    return history
        .read(new Read.Select(device, Relations.FIRST_LOOK, KeyFilter.ALL, 0, until))
        .items();
  }
}
