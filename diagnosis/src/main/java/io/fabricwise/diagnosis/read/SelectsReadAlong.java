package io.fabricwise.diagnosis.read;

import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes selects that will probably be wanted in the round of an earlier one, and holds each result
 * until it is. One that never is wanted bears on no answer. It serves one question.
 */
final class SelectsReadAlong extends ForwardingHistory<History> {
  private final Set<Read<?>> likely = new LinkedHashSet<>();
  private final Map<Read<?>, Result<?>> held = new HashMap<>();

  SelectsReadAlong(History history) {
    super(history);
  }

  void sendWithTheNext(Collection<Read.Select> selects) {
    selects.stream().filter(it -> !held.containsKey(it)).forEach(likely::add);
  }

  @Override
  @SuppressWarnings("unchecked") // Each result is held under the read that gave it.
  public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
    if (likely.isEmpty() && held.isEmpty()) {
      return history.read(reads);
    }
    List<Read<?>> sent = new ArrayList<>(reads);
    sent.removeIf(it -> held.containsKey(it) || likely.contains(it));
    int own = sent.size();
    sent.addAll(likely);
    likely.clear();
    List<Result<Object>> fetched = sent.isEmpty() ? List.of() : history.read(sent);
    for (int i = own; i < sent.size(); i++) {
      held.put(sent.get(i), fetched.get(i));
    }
    Iterator<Result<Object>> others = fetched.iterator();
    List<Result<T>> results = new ArrayList<>(reads.size());
    for (Read<?> read : reads) {
      Result<?> ahead = held.get(read);
      results.add((Result<T>) (ahead != null ? ahead : others.next()));
    }
    return results;
  }
}
