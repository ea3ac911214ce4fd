package io.fabricwise.diagnosis.control;

import io.fabricwise.model.StateRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Something that happened, and that a replay can undo. */
public sealed interface Change {
  Comparator<Change> ORDER = Comparator.comparing(Change::record, StateRecord.ORDER);

  /** The record that an answer shows for it. */
  StateRecord record();

  default long time() {
    return record().time();
  }

  /**
   * A change of base tuples: a config line, an event, or an entry of unrecorded origin.
   *
   * @param records all that it wrote, in order, with later restatements of the same
   */
  record Edit(List<StateRecord> records) implements Change {
    public Edit {
      records = List.copyOf(records);
    }

    /** An edited line counts as added. */
    @Override
    public StateRecord record() {
      for (int i = 0; i < records.size(); i++) {
        if (records.get(i).op().adds()) {
          return records.get(i);
        }
      }
      return records.getFirst();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Edit edit && record().id().equals(edit.record().id());
    }

    @Override
    public int hashCode() {
      return record().id().hashCode();
    }
  }

  /**
   * A version of an app. It is one change, however many processes the app runs as.
   *
   * @param earlier how often this version had been deployed before
   * @param rollback whether it goes back to that from another version
   */
  record Deploy(String app, String version, int earlier, boolean rollback, StateRecord record)
      implements Change {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Deploy deploy
          && app.equals(deploy.app)
          && version.equals(deploy.version)
          && earlier == deploy.earlier;
    }

    @Override
    public int hashCode() {
      return (app.hashCode() * 31 + version.hashCode()) * 31 + earlier;
    }
  }

  /** What a deploy did to one of its rules. */
  record RuleText(Deploy deploy, String rule) implements Change {
    @Override
    public StateRecord record() {
      return deploy.record();
    }
  }

  /** An exception to the undoing of a deploy: this rule keeps the text that the deploy gave it. */
  record KeptText(RuleText text) implements Change {
    @Override
    public StateRecord record() {
      return text.record();
    }
  }

  /**
   * Stands for a record, and is undone by putting in other tuples: the working flow's equivalents
   * for a line's first value, or what was still on its way.
   */
  record Substitute(StateRecord record, Map<DeviceKey, Optional<Fact>> tuples) implements Change {}
}
