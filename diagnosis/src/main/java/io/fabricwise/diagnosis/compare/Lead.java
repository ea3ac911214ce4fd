package io.fabricwise.diagnosis.compare;

import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.model.RecordId;

/**
 * Something to look into. {@code at} is the moment whose state the record that led here had seen,
 * and {@code deep} asks also for what was taken away before the loss began.
 */
sealed interface Lead {
  /** Why does this hold? */
  record Present(Fact fact, long at, boolean deep) implements Lead {}

  /** Why does nothing more match this? */
  record Absent(Query query, long at, boolean deep) implements Lead {}

  /** Did this tuple once have another value? */
  record Edited(RecordId id) implements Lead {}

  /** Which changes does this record descend from? */
  record Ancestor(RecordId id) implements Lead {}
}
