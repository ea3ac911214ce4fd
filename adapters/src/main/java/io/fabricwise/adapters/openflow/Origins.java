package io.fabricwise.adapters.openflow;

import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Tuple;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds who asked for a change on one switch. A cookie alone is no proof, since an entry keeps it
 * when someone else modifies the entry. No causes means an unrecorded origin.
 */
final class Origins {
  private final String name;
  private final String stem;
  private final Optional<String> controller;
  private final FlowFiles files;
  private final Wiring wiring;
  private final FlowSyntax syntax;

  Origins(String name, Inventory inventory, FlowFiles files, Wiring wiring) {
    this.name = name;
    this.stem = inventory.setting(name, "files").orElse(name);
    // With controller=, blame goes on from a flow into the app that sent it. Off because that app
    // must record the cookies that it claims. Set it for one that does. The gain was not measured.
    // See journal/decisions/openflow-adapter.md.
    this.controller = inventory.setting(name, "controller");
    this.files = files;
    this.wiring = wiring;
    this.syntax = new FlowSyntax(wiring::number);
  }

  List<Cause> ofAdding(Flow flow, @Nullable Flow replaced) {
    boolean ownCookie = replaced == null || replaced.cookie() != flow.cookie();
    return causes(
        line(flow, files::asking)
            .<Cause>map(FlowFiles.Line::id)
            .or(() -> ownCookie ? claim("cookie", flow) : Optional.empty()));
  }

  boolean isAskedFor(Flow flow) {
    return line(flow, files::asking).isPresent();
  }

  /** The edit that took the flow out of the file. */
  Optional<FlowFiles.Line> withdrawal(Flow flow) {
    return line(flow, files::withdrawing);
  }

  /** The flows that were put into the file with an edit or after it, if they can be recognised. */
  List<Flow> askedSince(FlowFiles.Line edit) {
    return files.writtenSince(stem + FlowFiles.FLOWS, edit.savedNanos()).stream()
        .flatMap(text -> syntax.flow(text).stream())
        .filter(flow -> flow.key().match().rest().isEmpty())
        .toList();
  }

  List<Cause> ofControllersRemoving(Flow flow) {
    return causes(claim("cookie_withdrawn", flow));
  }

  List<Cause> ofAdding(Group group) {
    return causes(files.asking(key(group), says(group)).map(FlowFiles.Line::id));
  }

  /** An edit that only changes a group does not ask for it to go. */
  List<Cause> ofRemoving(Group group) {
    return files.asking(key(group), _ -> true).isPresent()
        ? List.of()
        : causes(files.withdrawing(key(group), says(group)).map(FlowFiles.Line::id));
  }

  private Tuple.Key key(Group group) {
    return FlowFiles.key(stem + FlowFiles.GROUPS, group.id());
  }

  private Predicate<String> says(Group group) {
    return text -> syntax.group(text).filter(group::isLike).isPresent();
  }

  /** A line may give the input port by its number or by its name. */
  private Optional<FlowFiles.Line> line(
      Flow flow, BiFunction<Tuple.Key, Predicate<String>, Optional<FlowFiles.Line>> search) {
    Flow.Key key = flow.key();
    return wiring
        .spellings(key.match().inPort())
        .distinct()
        .map(port -> new Flow.Key(key.table(), key.priority(), key.match().onPort(port)))
        .map(written -> FlowFiles.key(stem + FlowFiles.FLOWS, written))
        .flatMap(
            line ->
                search
                    .apply(line, text -> syntax.flow(text).filter(flow::isLike).isPresent())
                    .stream())
        .findFirst();
  }

  private Optional<Cause> claim(String relation, Flow flow) {
    return controller
        .filter(_ -> flow.cookie() != 0)
        .map(
            device ->
                new Cause.ByKey(
                    device,
                    Tuple.Key.of(relation, Map.of("switch", name, "cookie", flow.cookieText()))));
  }

  private static List<Cause> causes(Optional<? extends Cause> cause) {
    return cause.<List<Cause>>map(List::of).orElse(List.of());
  }
}
