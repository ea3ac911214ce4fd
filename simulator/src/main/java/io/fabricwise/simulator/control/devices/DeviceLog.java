package io.fabricwise.simulator.control.devices;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.util.List;

/**
 * Where one device's state changes go. An insert or derive of an existing key replaces it. Several
 * threads may call at once.
 */
public interface DeviceLog {
  RecordId insert(Tuple tuple, Source source);

  RecordId delete(Tuple tuple, Source source);

  RecordId derive(Tuple tuple, String rule, List<RecordId> causes);

  RecordId underive(Tuple tuple, String rule, List<RecordId> causes);
}
