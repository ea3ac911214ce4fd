package io.fabricwise.recorder.api;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Finds the racks that a question names by their switches. */
final class RackNames {
  private RackNames() {}

  static Question resolve(History history, Question asked) {
    long time = asked.until() == null ? Long.MAX_VALUE : Times.of(asked.until());
    Question.Reference flow = asked.working();
    return new Question(
        resolve(history, asked.src(), time),
        resolve(history, asked.dst(), time),
        asked.since(),
        asked.until(),
        asked.port(),
        asked.protocol(),
        asked.srcHost(),
        asked.dstHost(),
        flow == null
            ? null
            : new Question.Reference(
                resolve(history, flow.src(), time), resolve(history, flow.dst(), time), flow.at()),
        asked.asked());
  }

  private static String resolve(History history, String name, long time) {
    if (name.matches("\\d{1,9}") || Prefix.tryParse(name).isPresent()) {
      return name;
    }
    List<Long> racks = racksOn(history, name, Math.min(time, history.now()));
    if (racks.isEmpty()) {
      // The window may end before the inventory began, which the answer will then say.
      racks = racksOn(history, name, history.now());
    }
    if (racks.isEmpty()) {
      racks = racksBeforeAGap(history, name, Math.min(time, history.now()));
    }
    require(
        !racks.isEmpty(),
        "'%s' is not a rack: write its number, an address in it, or the name of its switch",
        name);
    require(racks.size() == 1, "%s has the racks %s: name one of them", name, racks);
    return racks.getFirst().toString();
  }

  /** An inventory that is in a gap, or retired, lists nothing. The answer will name that gap. */
  private static List<Long> racksBeforeAGap(History history, String device, long time) {
    return history.read(Marks.of(Relations.INVENTORY_DEVICE, time)).coverage().holes().stream()
        .filter(hole -> hole.reason() == Reason.GAP && hole.from() <= time && time < hole.to())
        .findFirst()
        .map(gap -> racksOn(history, device, Math.max(0, gap.from() - 1)))
        .orElse(List.of());
  }

  private static List<Long> racksOn(History history, String device, long time) {
    List<Result<StateRecord>> all =
        history.read(
            Stream.of(Relations.RACK, Relations.ATTACHMENT)
                .map(each -> Read.Select.at(Relations.INVENTORY_DEVICE, each, KeyFilter.ALL, time))
                .toList());
    if (!all.stream().allMatch(each -> each.coverage().reachable())) {
      throw new Routes.NotNowException("too few nodes answer to find the rack of " + device);
    }
    return all.stream()
        .flatMap(each -> each.items().stream())
        .map(StateRecord::tuple)
        .filter(rack -> device.equalsIgnoreCase(Objects.toString(rack.find("switch"), "")))
        .map(rack -> rack.number("rack"))
        .distinct()
        .sorted()
        .toList();
  }
}
