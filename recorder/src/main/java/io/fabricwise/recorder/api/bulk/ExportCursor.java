package io.fabricwise.recorder.api.bulk;

import static io.fabricwise.model.Checks.require;
import static java.util.Objects.requireNonNull;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Times;
import io.fabricwise.model.api.ExportPage;
import io.fabricwise.recorder.query.ClusterHistory;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Carries the time when an export began from page to page, for a caller that does not. It then
 * follows the device in {@code next}, as in {@code tor-1@1799483658000000/1/4097}, which is still
 * of the form of a record's id.
 */
public final class ExportCursor {
  private ExportCursor() {}

  public static ExportPage page(
      ClusterHistory history,
      String device,
      RecordId from,
      boolean namesExpired,
      @Nullable Instant began) {
    Matcher cursor =
        Pattern.compile(Pattern.quote(device) + "(?:@(\\d{1,18}))?").matcher(from.device());
    require(cursor.matches(), "'from' must be a record of %s", device);
    RecordId first = new RecordId(device, from.incarnation(), from.seq());
    if (began != null) {
      return Exporter.page(history, first, namesExpired, began);
    }
    long since = cursor.group(1) == null ? history.now() : Long.parseLong(cursor.group(1));
    ExportPage page = Exporter.page(history, first, namesExpired, Times.instant(since));
    RecordId next = page.next();
    if (next != null) {
      String dated = device + "@" + Times.of(requireNonNull(page.began()));
      next = new RecordId(dated, next.incarnation(), next.seq());
    }
    return new ExportPage(page.lines(), next, page.incomplete(), null);
  }
}
