package io.fabricwise.adapters.config;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.fabricwise.adapters.config.Masking.Shown;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.codec.ProposalJson;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.diff.DiffEntry;
import org.eclipse.jgit.patch.FileHeader;
import org.eclipse.jgit.patch.HunkHeader;
import org.eclipse.jgit.patch.Patch;

/**
 * One file of a unified diff, as the changes that its watcher would record. A hunk may begin inside
 * a section, so it is read under the recorded heading by which its old lines say what was recorded.
 */
public final class ConfigPatch {
  private static final List<Masking> MASKINGS =
      List.of(Masking.DEFAULT.exceptIn(List.of("*")), Masking.DEFAULT);

  /** As in several runs of 'diff -u'. JGit would count it as lines of the hunk before it. */
  private static final Pattern BARE_HEADER =
      Pattern.compile("(?md)^[ +\\\\-].*\n(--- .*\n\\+\\+\\+ .*\n@@ )");

  /** A hunk's statements by key, before and after. Their lines count from its heading. */
  private record Reading(
      SequencedMap<Tuple.Key, Shown> before, SequencedMap<Tuple.Key, Shown> after) {
    List<Tuple> unknown(Set<Tuple> recorded) {
      return before.values().stream()
          .map(Shown::tuple)
          .filter(it -> !recorded.contains(it))
          .toList();
    }

    List<Shown> gone() {
      return before.values().stream().filter(it -> !after.containsKey(it.tuple().key())).toList();
    }

    /** The order of lines that are not understood may matter, as in a filter. */
    boolean reorders() {
      return !plainIn(before, after).equals(plainIn(after, before));
    }

    private static List<Tuple.Key> plainIn(
        SequencedMap<Tuple.Key, Shown> ordered, SequencedMap<Tuple.Key, Shown> also) {
      return ordered.keySet().stream()
          .filter(it -> it.relation().equals(Outline.RELATION) && also.containsKey(it))
          .toList();
    }

    List<Shown> come() {
      Set<Tuple> old = before.values().stream().map(Shown::tuple).collect(Collectors.toSet());
      return after.values().stream().filter(it -> !old.contains(it.tuple())).toList();
    }
  }

  private final FileHeader header;

  private ConfigPatch(FileHeader header) {
    this.header = header;
  }

  public static List<ConfigPatch> read(byte[] diff) {
    String text = new String(diff, UTF_8).replace("\uFEFF", "");
    byte[] plain = text.lines().collect(Collectors.joining("\n", "", "\n")).getBytes(UTF_8);
    Patch patch = new Patch();
    int from = 0;
    for (Matcher next = BARE_HEADER.matcher(new String(plain, ISO_8859_1));
        next.find();
        from = next.start(1)) {
      patch.parse(plain, from, next.start(1));
    }
    patch.parse(plain, from, plain.length);
    patch.getErrors().stream()
        .findFirst()
        .ifPresent(
            error -> {
              long line = new String(plain, 0, error.getOffset(), UTF_8).lines().count() + 1;
              throw new BadInputException(
                  "line %d of the patch: %s".formatted(line, error.getMessage()));
            });
    require(
        text.isBlank() || !patch.getFiles().isEmpty(),
        "this is no unified diff: make one with 'git diff' or 'diff -u'");
    return patch.getFiles().stream().map(ConfigPatch::new).toList();
  }

  /** What the file may be called below a watched folder, the longest first. */
  public List<String> names() {
    return Stream.of(header.getOldPath(), header.getNewPath())
        .filter(path -> path != null && !path.equals(DiffEntry.DEV_NULL))
        .flatMap(
            path ->
                Stream.iterate(
                    path, rest -> !rest.isEmpty(), rest -> rest.replaceFirst("[^/]*/?", "")))
        .distinct()
        .toList();
  }

  /** As JSON Lines, given the file's recorded statements. What is not understood is marked so. */
  public String changes(List<Vertex> recorded, Dialect dialect) {
    if (recorded.isEmpty()
        || !(recorded.getFirst().source() instanceof Source.Line first)
        || header.getChangeType() == DiffEntry.ChangeType.RENAME
        || header.getChangeType() == DiffEntry.ChangeType.COPY
        || header.getPatchType() != FileHeader.PatchType.UNIFIED) {
      return notUnderstood(Relations.INVENTORY_DEVICE, names().getFirst(), 1);
    }
    String device = recorded.getFirst().device();
    Set<Tuple> held =
        recorded.stream()
            .map(it -> Tuple.of(it.relation(), it.key(), it.value()))
            .collect(Collectors.toSet());
    StringBuilder lines = new StringBuilder();
    StringBuilder insertions = new StringBuilder();
    for (HunkHeader hunk : header.getHunks()) {
      Reading reading = best(hunk, first.file(), recorded, held, dialect);
      int old = Math.max(1, hunk.getOldImage().getStartLine()) - 2;
      if (reading.reorders()) {
        lines.append(notUnderstood(device, first.file(), old + 2));
      }
      for (Shown line : reading.gone()) {
        lines.append(
            held.contains(line.tuple())
                ? ProposalJson.line(device, false, line.tuple(), first.file(), old + line.line())
                : notUnderstood(device, first.file(), old + line.line()));
      }
      for (Shown line : reading.come()) {
        int number = hunk.getNewStartLine() - 2 + line.line();
        insertions.append(
            isPlain(line.tuple()) && !reading.unknown(held).isEmpty()
                ? notUnderstood(device, first.file(), number)
                : ProposalJson.line(device, true, line.tuple(), first.file(), number));
      }
    }
    // A statement that only moves must be there in the end.
    return lines.append(insertions).toString();
  }

  private static Reading best(
      HunkHeader hunk, String file, List<Vertex> recorded, Set<Tuple> held, Dialect dialect) {
    Stream<String> headings =
        recorded.stream().map(it -> it.source() instanceof Source.Line line ? line.text() : "");
    List<Reading> fitting = new ArrayList<>();
    int most = -1;
    for (String heading : Stream.concat(Stream.of(""), headings).distinct().toList()) {
      for (Masking masking : MASKINGS) {
        Reading reading =
            new Reading(
                side(hunk, '-', heading, it -> masking.read(file, it, dialect)),
                side(hunk, '+', heading, it -> masking.read(file, it, dialect)));
        int known = reading.before().size() - reading.unknown(held).size();
        if (known > most) {
          most = known;
          fitting = Lists.newArrayList(reading);
        } else if (known == most && masking.equals(MASKINGS.getFirst())) {
          fitting.add(reading);
        }
      }
      if (heading.isEmpty()
          && (hunk.getOldImage().getStartLine() <= 1
              || fitting.getFirst().unknown(held).isEmpty())) {
        break;
      }
    }
    Reading reading = fitting.getFirst();
    String where = "the hunk at %s:%d".formatted(file, hunk.getOldImage().getStartLine());
    for (Tuple unknown : reading.unknown(held)) {
      require(
          isPlain(unknown),
          "%s does not fit what is recorded: '%s' is not in force",
          where,
          requireNonNull(reading.before().get(unknown.key())).text());
    }
    require(
        fitting.stream()
                    .map(it -> understood(it.come(), it.gone()))
                    .filter(it -> !it.isEmpty())
                    .distinct()
                    .count()
                <= 1
            && endsAlike(hunk, reading),
        "%s shows too little of its section: make the diff with -U1000",
        where);
    Set<Tuple.Key> shown = reading.before().keySet();
    for (Shown changed : Iterables.concat(reading.come(), reading.gone())) {
      require(
          held.stream()
              .noneMatch(
                  it -> !shown.contains(it.key()) && dialect.goByPosition(changed.tuple(), it)),
          "%s shows too little of its list: make the diff with -U1000",
          where);
    }
    return reading;
  }

  private static List<Tuple> understood(List<Shown> come, List<Shown> gone) {
    return Stream.concat(come.stream(), gone.stream())
        .map(Shown::tuple)
        .filter(it -> !isPlain(it))
        .toList();
  }

  /** If its last line of context changes in meaning, so may the lines that it does not show. */
  private static boolean endsAlike(HunkHeader hunk, Reading reading) {
    int last = hunk.getOldImage().getLineCount() + 1;
    return !lines(hunk).getLast().startsWith(" ")
        || reading.gone().stream().noneMatch(line -> line.line() == last && !isPlain(line.tuple()));
  }

  private static SequencedMap<Tuple.Key, Shown> side(
      HunkHeader hunk, char sign, String heading, Function<List<String>, List<Shown>> reader) {
    Stream<String> own =
        lines(hunk).stream()
            .filter(line -> line.charAt(0) == ' ' || line.charAt(0) == sign)
            .map(line -> line.substring(1));
    SequencedMap<Tuple.Key, Shown> said = new LinkedHashMap<>();
    reader.apply(Stream.concat(Stream.of(heading), own).toList()).stream()
        .filter(line -> line.line() > 1)
        .forEach(line -> said.put(line.tuple().key(), line));
    return said;
  }

  private static List<String> lines(HunkHeader hunk) {
    return new String(
            hunk.getBuffer(),
            hunk.getStartOffset(),
            hunk.getEndOffset() - hunk.getStartOffset(),
            UTF_8)
        .lines()
        .skip(1)
        .map(line -> line.isEmpty() ? " " : line)
        .toList();
  }

  private static boolean isPlain(Tuple statement) {
    return statement.relation().equals(Outline.RELATION);
  }

  private static String notUnderstood(String device, String file, int line) {
    Tuple marked =
        Tuple.of(
            "proposed_line",
            Map.of("file", file, "line", line),
            Map.of(Relations.UNMODELLED, true));
    return ProposalJson.line(device, true, marked, file, line);
  }
}
