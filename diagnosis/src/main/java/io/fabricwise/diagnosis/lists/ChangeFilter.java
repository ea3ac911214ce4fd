package io.fabricwise.diagnosis.lists;

import com.google.common.base.Splitter;
import io.fabricwise.model.Glob;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Value;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which changes to list: those that pass every test. An empty test passes all, and {@code *} and
 * {@code ?} are wildcards.
 *
 * @param file a path or the end of one, with or without {@code :LINE}
 * @param app one that was deployed or failed over, or that a line has as its field {@code app}
 * @param author any part of the name, in any case
 * @param device one that recorded the change, or that the change names
 */
public record ChangeFilter(String file, String app, String author, String device) {
  public static final ChangeFilter ALL = new ChangeFilter("", "", "", "");

  public static ChangeFilter file(String file) {
    return new ChangeFilter(file, "", "", "");
  }

  boolean matches(StateRecord change) {
    Source.Line line = change.source() instanceof Source.Line each ? each : null;
    return (file.isEmpty() || (line != null && isInFile(line)))
        && (author.isEmpty() || (line != null && isByAuthor(line)))
        && (app.isEmpty() || isOfApp(change))
        && (device.isEmpty() || names(change).anyMatch(this::isDevice));
  }

  private boolean isInFile(Source.Line line) {
    return Stream.of(line.file(), line.file() + ":" + line.line())
        .anyMatch(place -> Glob.matches(file, place) || Glob.matches("*/" + file, place));
  }

  private boolean isByAuthor(Source.Line line) {
    return Glob.matches(
        "*" + author.toLowerCase(Locale.ROOT) + "*", line.author().toLowerCase(Locale.ROOT));
  }

  private boolean isOfApp(StateRecord change) {
    Value named = change.tuple().find("app");
    return (named != null && Glob.matches(app, named.toString()))
        || (change.source() instanceof Source.Deploy deploy && Glob.matches(app, deploy.app()))
        || (change.source() instanceof Source.Event event
            && !event.app().isEmpty()
            && Glob.matches(app, event.app()));
  }

  /** A line may name its devices by a pattern, too. */
  private boolean isDevice(String name) {
    return Glob.matches(device, name) || Glob.matches(name, device);
  }

  private static Stream<String> names(StateRecord change) {
    Stream<String> inFields =
        IntStream.range(0, change.tuple().shape().size())
            .mapToObj(change.tuple()::get)
            .flatMap(
                field ->
                    field instanceof Value.Items list ? list.items().stream() : Stream.of(field))
            .map(Value::toString);
    Stream<String> inSource = Stream.empty();
    if (change.source() instanceof Source.Event event) {
      inSource = event.devices().stream();
    } else if (change.source() instanceof Source.Line line) {
      inSource = Splitter.on('/').splitToStream(line.file().replaceFirst("\\.\\w+$", ""));
    }
    return Stream.concat(Stream.of(change.device()), Stream.concat(inSource, inFields));
  }
}
