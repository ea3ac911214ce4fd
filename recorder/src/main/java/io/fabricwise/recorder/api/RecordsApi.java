package io.fabricwise.recorder.api;

import static io.fabricwise.model.Checks.require;
import static io.fabricwise.recorder.access.Replies.json;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import io.fabricwise.client.access.Grant;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.api.ExportPage;
import io.fabricwise.model.api.Recorded;
import io.fabricwise.recorder.api.bulk.CountsLoader;
import io.fabricwise.recorder.api.bulk.ExportCursor;
import io.fabricwise.recorder.api.bulk.RecordLoader;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.ResentFeeds;
import io.fabricwise.recorder.streams.Streams;
import java.io.Flushable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Set;

/** The routes that take records in and give them out, in bulk. */
final class RecordsApi {
  private final Streams streams;
  private final ClusterHistory history;
  private final Flushable store;
  private final ResentFeeds resentFeeds;

  RecordsApi(Streams streams, ClusterHistory history, Flushable store, ResentFeeds resentFeeds) {
    this.resentFeeds = resentFeeds;
    this.streams = streams;
    this.history = history;
    this.store = store;
  }

  /** Apart, so that readers cannot keep records out. */
  void addTo(Routes routes, Routes exports) {
    routes.heavy().post("records", this::record);
    routes
        .heavy()
        .post("counts", (grant, lines) -> reply(CountsLoader.load(streams, history, grant, lines)));
    exports.heavy().get("export", Set.of("device", "from", "expired", "began"), this::export);
    routes.post("seal", (_, _) -> seal());
  }

  private HttpResponse record(Grant grant, byte[] lines) {
    return reply(RecordLoader.load(streams, history, resentFeeds, grant, lines));
  }

  private static HttpResponse reply(Recorded recorded) {
    return json(
        recorded.refusal() == null ? HttpStatus.OK : HttpStatus.UNPROCESSABLE_ENTITY, recorded);
  }

  private ExportPage export(Parameters given) {
    String device = given.device();
    RecordId from = RecordId.parse(given.text("from", device + "/1/1"));
    String expired = given.text("expired", "omit");
    require(Set.of("omit", "name").contains(expired), "'expired' is omit or name");
    return ExportCursor.page(history, device, from, expired.equals("name"), given.time("began"));
  }

  private HttpResponse seal() {
    try {
      store.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return json(HttpStatus.OK, Map.of());
  }
}
