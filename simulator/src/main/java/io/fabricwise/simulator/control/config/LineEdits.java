package io.fabricwise.simulator.control.config;

import static java.util.Objects.requireNonNull;

import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioException;
import io.fabricwise.simulator.scenario.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The config lines that a scenario names. Each holds the text of the latest edit that has not been
 * undone, or else what it began with: a rack's announcement, or nothing.
 */
public final class LineEdits {
  public record Place(String app, int line) {
    public String name() {
      return ConfigSyntax.name(Schema.file(app), line);
    }
  }

  private final Scenario scenario;
  private final Map<Integer, Place> announcements = new HashMap<>();
  private final Map<Place, String> first = new LinkedHashMap<>();
  private final Map<Place, List<Change>> standing = new HashMap<>();

  public LineEdits(Scenario scenario) {
    this.scenario = scenario;
    for (Change change : scenario.changes()) {
      if (change.action() instanceof Change.WriteLine line) {
        Place place = new Place(Schema.appOf(line.file()), line.line());
        if (line.statement() instanceof Statement.Announce(int rack, _)) {
          if (announcements.putIfAbsent(rack, place) == null) {
            String other = first.put(place, ConfigSyntax.announcement(rack, "tor-" + rack));
            if (other != null && !other.isEmpty()) {
              throw new ScenarioException(place.name() + " cannot announce two racks");
            }
          }
        }
        first.putIfAbsent(place, "");
      }
    }
  }

  /** The named lines, with their first text. */
  Map<Place, String> first() {
    return first;
  }

  boolean announces(int rack) {
    return announcements.containsKey(rack);
  }

  /** The write that a change is, or removes. */
  public Change.WriteLine written(String changeId) {
    return switch (scenario.change(changeId).action()) {
      case Change.WriteLine line -> line;
      case Change.RemoveLine removal -> written(removal.of());
      default -> throw new ScenarioException("change '" + changeId + "' writes no config line");
    };
  }

  /** A rack is announced on one line, however many changes name others for it. */
  public Place place(String changeId) {
    Change.WriteLine line = written(changeId);
    return line.statement() instanceof Statement.Announce(int rack, _)
        ? requireNonNull(announcements.get(rack))
        : new Place(Schema.appOf(line.file()), line.line());
  }

  /** When the line that a change writes or removes is first taken out. */
  public double removedAt(String changeId) {
    Change change = scenario.change(changeId);
    if (text(change).isEmpty()) {
      return change.at();
    }
    return scenario.changes().stream()
        .filter(
            other ->
                other.action() instanceof Change.RemoveLine removal
                    && removal.of().equals(changeId))
        .mapToDouble(Change::at)
        .reduce(change.until(), Math::min);
  }

  public static String text(Change change) {
    return change.action() instanceof Change.WriteLine line
        ? ConfigSyntax.text(line.statement())
        : "";
  }

  /** Makes or undoes an edit, and returns what its line now holds. */
  public String set(Change change, boolean made) {
    Place place = place(change.id());
    List<Change> edits = standing.computeIfAbsent(place, _ -> new ArrayList<>());
    if (made) {
      edits.add(change);
    } else {
      edits.remove(change);
    }
    return edits.isEmpty() ? first.getOrDefault(place, "") : text(edits.getLast());
  }
}
