package io.fabricwise.adapters.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import io.fabricwise.adapters.config.ConfigSource.Edit;
import io.fabricwise.adapters.config.ConfigSource.Revision;
import io.fabricwise.adapters.config.Masking.Shown;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a source's files say, and how each set of edits changes that. */
final class Statements {
  private static final Logger LOG = LoggerFactory.getLogger(Statements.class);

  /** A statement that comes or goes. */
  record Step(Tuple tuple, Source.Line line, boolean removed) {}

  private record Said(String file, Shown shown) {
    Tuple.Key key() {
      return shown.tuple().key();
    }

    /** What it states serves as its heading, since one text may stand in several sections. */
    Shown asPlain() {
      Outline.Line line = new Outline.Line(shown.line(), List.of(key().toString()), shown.text());
      return new Shown(line.statement(file).tuple(), shown.line(), shown.text());
    }
  }

  private final Masking masking;
  private final Dialect dialect;
  private final Map<String, List<Shown>> files = new HashMap<>();
  private Set<String> strays = Set.of();

  /**
   * For each key that the dialect understands, the files that state it. The last by name counts.
   */
  private final Map<Tuple.Key, SortedMap<String, Shown>> claims = new HashMap<>();

  private final Map<Tuple.Key, Tuple> inForce = new HashMap<>();

  /** The plain lines that stand for statements which another file overruled. */
  private final Set<Tuple> overruled = new HashSet<>();

  Statements(Masking masking, Dialect dialect) {
    this.masking = masking;
    this.dialect = dialect;
  }

  /**
   * Files are compared together, so that a statement that moves between two is no change.
   *
   * @throws IOException if going on would remove lines that are still there
   */
  List<Step> apply(Map<String, Edit> edits) throws IOException {
    for (Edit edit : edits.values()) {
      if (isBinary(edit) && !files.getOrDefault(edit.file(), List.of()).isEmpty()) {
        throw new IOException(edit.file() + " is no longer UTF-8 text");
      }
    }
    findStrays(edits);
    List<List<Step>> steps = new ArrayList<>();
    Map<Tuple.Key, Said> touched = new LinkedHashMap<>();
    List<Said> gone = new ArrayList<>();
    List<Said> come = new ArrayList<>();
    for (Edit edit : edits.values()) {
      String file = edit.file();
      List<Shown> before = files.getOrDefault(file, List.of());
      Dialect own = strays.contains(file) ? Dialect.LINES : dialect;
      List<Shown> now = Masking.asRecorded(before, masking.read(file, lines(edit), own));
      files.compute(file, (_, _) -> edit.content() == null ? null : now);
      for (LineDiff.Step step : LineDiff.between(only(true, before), only(true, now))) {
        steps.add(
            Stream.concat(
                    Stream.ofNullable(step.gone())
                        .map(line -> step(file, line, true, edit.removal())),
                    Stream.ofNullable(step.come())
                        .map(line -> step(file, line, false, edit.lineRevision())))
                .toList());
      }
      for (Shown each : only(false, before)) {
        claimsOf(each.tuple().key()).remove(file);
        touched.put(each.tuple().key(), new Said(file, each));
      }
      for (Shown each : only(false, now)) {
        claimsOf(each.tuple().key()).put(file, each);
        touched.putIfAbsent(each.tuple().key(), new Said(file, each));
      }
      gone.addAll(lacking(file, before, now));
      come.addAll(lacking(file, now, before));
    }
    Map<Tuple.Key, Step> changed = new LinkedHashMap<>();
    touched.forEach(
        (key, old) -> settle(key, old, edits).ifPresent(step -> changed.put(key, step)));
    changed.values().forEach(step -> steps.add(List.of(step)));
    overruled(gone, come, changed.keySet(), edits).forEach(step -> steps.add(List.of(step)));
    // A removal next to an insertion of the same line is how diagnosis knows one edit of it.
    steps.sort(
        Comparator.comparing(
            List::getLast,
            Comparator.<Step, String>comparing(step -> step.line().file())
                .thenComparing(step -> step.tuple().relation())
                .thenComparingInt(step -> step.line().line())
                .thenComparing(step -> !step.removed())));
    return steps.stream().flatMap(List::stream).toList();
  }

  /** The lines on which a file says each thing, in order. */
  SetMultimap<Tuple.Key, Integer> numbers(String file) {
    SetMultimap<Tuple.Key, Integer> numbers = LinkedHashMultimap.create();
    List<Shown> all = files.getOrDefault(file, List.of());
    only(true, all).forEach(each -> numbers.put(each.tuple().key(), each.line()));
    for (Shown each : only(false, all)) {
      numbers.replaceValues(each.tuple().key(), List.of(each.line()));
      if (!overruled.isEmpty()) {
        numbers.put(new Said(file, each).asPlain().tuple().key(), each.line());
      }
    }
    return numbers;
  }

  /** The statements that one version of a file makes, and another does not. */
  private static List<Said> lacking(String file, List<Shown> one, List<Shown> other) {
    Set<Tuple> others = other.stream().map(Shown::tuple).collect(Collectors.toSet());
    return only(false, one).stream()
        .filter(each -> !others.contains(each.tuple()))
        .map(each -> new Said(file, each))
        .toList();
  }

  /**
   * A router may read either of two files that state one thing. So an edit that the other file
   * leaves without effect here is recorded all the same, as that of a plain line.
   */
  private List<Step> overruled(
      List<Said> gone, List<Said> come, Set<Tuple.Key> changed, Map<String, Edit> edits) {
    Set<Tuple.Key> stated = come.stream().map(Said::key).collect(Collectors.toSet());
    List<Step> steps = new ArrayList<>();
    for (Said said : gone) {
      boolean unrecorded =
          !changed.contains(said.key())
              && !stated.contains(said.key())
              && !claimsOf(said.key()).containsKey(said.file());
      if (overruled.remove(said.asPlain().tuple()) || unrecorded) {
        Edit edit = requireNonNull(edits.get(said.file()));
        steps.add(step(said.file(), said.asPlain(), true, edit.removal()));
      }
    }
    for (Said said : come) {
      SortedMap<String, Shown> rivals = claimsOf(said.key());
      boolean counts = changed.contains(said.key()) && rivals.lastKey().equals(said.file());
      if (rivals.size() > 1 && !counts && overruled.add(said.asPlain().tuple())) {
        Edit edit = requireNonNull(edits.get(said.file()));
        steps.add(step(said.file(), said.asPlain(), false, edit.lineRevision()));
      }
    }
    return steps;
  }

  private void findStrays(Map<String, Edit> edits) throws IOException {
    Set<String> all = new TreeSet<>(Sets.union(files.keySet(), edits.keySet()));
    all.removeIf(file -> edits.containsKey(file) && edits.get(file).content() == null);
    Set<String> now = dialect.strays(all);
    for (String file : Sets.symmetricDifference(strays, now)) {
      if (!edits.containsKey(file)) {
        throw new IOException(file + " has to be read again, since a file like it came or went");
      } else if (now.contains(file)) {
        LOG.warn("{} is taken for a copy, so its lines are recorded as plain text", file);
      }
    }
    strays = now;
  }

  private Optional<Step> settle(Tuple.Key key, Said old, Map<String, Edit> edits) {
    Edit edit = requireNonNull(edits.get(old.file()));
    Map.Entry<String, Shown> winner = claimsOf(key).lastEntry();
    if (winner == null) {
      claims.remove(key);
      inForce.remove(key);
      return Optional.of(step(old.file(), old.shown(), true, edit.removal()));
    } else if (!winner.getKey().equals(old.file()) && claimsOf(key).containsKey(old.file())) {
      LOG.warn(
          "{}:{} does not count, since {} states it too",
          old.file(),
          old.shown().line(),
          winner.getKey());
    }
    Shown said = winner.getValue();
    if (said.tuple().equals(inForce.put(key, said.tuple()))) {
      return Optional.empty();
    }
    Edit own = edits.get(winner.getKey());
    IntFunction<Revision> revisions =
        own == null ? _ -> edit.removal().apply(old.shown().line()) : own.lineRevision();
    return Optional.of(step(winner.getKey(), said, false, revisions));
  }

  private static Step step(
      String file, Shown said, boolean removed, IntFunction<Revision> revisions) {
    Revision revision = revisions.apply(said.line());
    return new Step(
        said.tuple(),
        new Source.Line(file, said.line(), revision.name(), revision.author(), said.text()),
        removed);
  }

  private static List<Shown> only(boolean plain, List<Shown> all) {
    return all.stream()
        .filter(each -> each.tuple().relation().equals(Outline.RELATION) == plain)
        .toList();
  }

  private SortedMap<String, Shown> claimsOf(Tuple.Key key) {
    return claims.computeIfAbsent(key, _ -> new TreeMap<>());
  }

  private static boolean isBinary(Edit edit) {
    return edit.content() != null && Bytes.contains(edit.content(), (byte) 0);
  }

  private static List<String> lines(Edit edit) {
    if (isBinary(edit)) {
      LOG.warn("{} is binary or UTF-16, so it is left out until it is saved as UTF-8", edit.file());
      return List.of();
    }
    return edit.content() == null ? List.of() : Outline.lines(decode(edit.content()));
  }

  /** A byte that is not UTF-8 keeps its value beside the mark, so that its edit is a change. */
  private static String decode(byte[] content) {
    ByteBuffer in = ByteBuffer.wrap(content);
    CharBuffer out = CharBuffer.allocate(2 * content.length);
    CharsetDecoder decoder = UTF_8.newDecoder();
    while (decoder.decode(in, out, true).isError()) {
      out.put(Masking.UNREADABLE).put((char) (0x100 + Byte.toUnsignedInt(in.get())));
    }
    return out.flip().toString();
  }
}
