package io.fabricwise.diagnosis.loss;

import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.Prefix;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Traces several of a pair's flow classes as one, since an undo that mends one may break another.
 *
 * @param failing the classes whose loss is to be ended
 * @param sound those that must go on arriving. They are traced only once the others arrive
 */
record PairRetracer(List<ClassRetracer> failing, List<ClassRetracer> sound)
    implements Incident.Retracer {

  Stream<ClassRetracer> all() {
    return Stream.concat(failing.stream(), sound.stream());
  }

  Trace recorded() {
    return Trace.of(failing.stream().map(ClassRetracer::recorded).toList());
  }

  @Override
  public Trace over(TableSource tables) {
    List<Trace> traces = new ArrayList<>();
    failing.forEach(each -> traces.add(each.over(tables)));
    if (traces.stream().allMatch(Trace::delivered)) {
      sound.forEach(each -> traces.add(each.over(tables)));
    }
    return Trace.of(traces);
  }

  /** Each class has read the entries for its own prefixes. */
  @Override
  public TableSource recordedAt(long time) {
    List<PathHistory> paths = all().map(ClassRetracer::path).toList();
    List<TableSource> tables =
        paths.stream().map(path -> path.belowFloors().tablesAt(time)).toList();
    return paths.size() == 1
        ? tables.getFirst()
        : new TableSource() {
          @Override
          public void load(List<Probe> probes) {
            probes.stream()
                .collect(
                    Collectors.groupingBy(this::reader, LinkedHashMap::new, Collectors.toList()))
                .forEach(TableSource::load);
          }

          @Override
          public @Nullable List<Entry> atHand(Probe probe) {
            return reader(probe).atHand(probe);
          }

          private TableSource reader(Probe probe) {
            for (int i = 0; i < paths.size(); i++) {
              HeaderSpace headers = paths.get(i).flow().headers();
              if (covers(headers.src(), probe, "src") && covers(headers.dst(), probe, "dst")) {
                return tables.get(i);
              }
            }
            return tables.getFirst();
          }
        };
  }

  private static boolean covers(Prefix prefix, Probe probe, String field) {
    return prefix.contains(probe.filter().overlapping().getOrDefault(field, prefix));
  }
}
