package io.fabricwise.diagnosis.compare;

import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.model.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Something to look into. {@code at} is the moment whose state the record that led here had seen,
 * and {@code deep} asks also for what was taken away before the loss began.
 */
sealed interface Lead {
  /** Why does this hold? */
  record Present(Fact fact, long at, boolean deep) implements Lead {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Present it && at == it.at && deep == it.deep && fact.equals(it.fact);
    }

    /** An id stands for its tuple, whose fields need not be read then. */
    @Override
    public int hashCode() {
      return (fact.id() == null ? fact.hashCode() : fact.id().hashCode()) * 31 + Long.hashCode(at);
    }
  }

  /** Why does nothing more match this? */
  record Absent(Query query, long at, boolean deep) implements Lead {}

  /** Did this tuple once have another value? */
  record Edited(RecordId id) implements Lead {}

  /** Which changes does this record descend from? */
  record Ancestor(RecordId id) implements Lead {}
}
