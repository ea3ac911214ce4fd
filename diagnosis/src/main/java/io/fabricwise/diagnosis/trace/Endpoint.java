package io.fabricwise.diagnosis.trace;

import static io.fabricwise.model.Checks.check;

import io.fabricwise.rules.forwarding.Location;
import java.util.List;

/** Where a rack's packets enter the fabric, and may leave it. */
public record Endpoint(List<Attachment> attachments) {
  /** Those whose switches are up share the rack's packets by their weights. */
  public record Attachment(Location at, double weight) {}

  public Endpoint {
    check(!attachments.isEmpty(), "a rack hangs off at least one switch");
    attachments = List.copyOf(attachments);
  }

  /** In equal shares at these switches. */
  public static Endpoint on(List<String> switches) {
    return new Endpoint(
        switches.stream().distinct().map(each -> new Attachment(Location.of(each), 1)).toList());
  }

  public List<String> switches() {
    return attachments.stream().map(each -> each.at().device()).toList();
  }
}
