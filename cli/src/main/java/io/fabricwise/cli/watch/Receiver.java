package io.fabricwise.cli.watch;

import io.fabricwise.model.answer.IncidentList;
import java.io.IOException;
import java.util.Collection;

/** Where alerts go. */
interface Receiver {
  /** Returns once the alert has been taken. The incident is open, unless it has an end. */
  void send(IncidentList.Incident incident) throws IOException, InterruptedException;

  /** Is told now and then which of the alerts that it has taken are still open. */
  default void stillOpen(Collection<IncidentList.Incident> open)
      throws IOException, InterruptedException {}
}
