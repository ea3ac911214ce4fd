package io.fabricwise.experiments.peers;

import io.fabricwise.experiments.load.Store;
import io.fabricwise.model.RecordId;
import java.util.List;

/** A store that can also walk causes. */
public interface Peer extends Store {
  String version() throws Exception;

  default int copies() {
    return 1;
  }

  @Override
  default void loseANode() throws Exception {}

  /** One copy of the records and their indexes, without logs. */
  double diskBytes() throws Exception;

  /** Fetches the whole of the root and each of its ancestors, and returns their ids. */
  List<RecordId> walk(RecordId root) throws Exception;
}
