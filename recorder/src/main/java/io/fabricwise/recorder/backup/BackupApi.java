package io.fabricwise.recorder.backup;

import static io.fabricwise.model.Checks.require;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.ServerBuilder;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.recorder.api.Parameters;
import io.fabricwise.recorder.api.Routes;
import io.fabricwise.recorder.api.Routes.NotNowException;
import io.fabricwise.recorder.api.admission.Admissions;
import io.fabricwise.recorder.api.admission.Work;
import io.fabricwise.recorder.store.Origin;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.SweptCopies;
import io.fabricwise.recorder.streams.Streams;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;

/** Serves this node's copies to a {@link Backup}, on threads that nothing else waits for. */
public final class BackupApi {
  private static final int PAGE_BYTES = 1 << 20;
  private static final long REFRESH_LIMIT_MICROS = 2 * Times.SECOND;

  private final Streams streams;
  private final Store store;

  record Heads(List<Head> streams) {}

  record Restores(List<Origin.Break> restores) {}

  public BackupApi(ServerBuilder server, Streams streams, Admissions admissions, Store store) {
    this.streams = streams;
    this.store = store;
    Routes routes = new Routes(server, streams, admissions, Work.BACKUPS).heavy();
    routes.get("backup/streams", Set.of("device"), given -> heads(given.device()));
    routes.get("backup/restores", Set.of(), _ -> restores());
    routes.serve("backup/page", Set.of("device", "incarnation", "kind", "from", "to"), this::page);
  }

  private Restores restores() {
    return new Restores(origin().map(Origin::breaks).orElse(List.of()));
  }

  private Optional<Origin> origin() {
    if (!streams.originSettled().isDone()) {
      throw new NotNowException("this node has yet to learn whether the cluster was restored");
    }
    return streams.origin();
  }

  private Heads heads(String device) {
    refresh(device);
    List<Head> heads = headsHere(device);
    checkHeld(device);
    return new Heads(Head.withLostPast(device, heads, restores().restores()));
  }

  private List<Head> headsHere(String device) {
    // State last, so that it has the record of every gap that a mark of the traffic has passed.
    return store.streamsOf(device).reversed().stream()
        .filter(log -> !log.confirmed().isNothing())
        .map(Head::of)
        .toList()
        .reversed();
  }

  private HttpResponse page(Parameters given) {
    StreamId id = new StreamId(given.device(), given.positive("incarnation"), kind(given));
    long from = given.positive("from");
    long to = given.positive("to");
    require(from <= to, "'from' is after 'to'");
    // A node that lacks the newest counts or packets may be the only one to have the oldest.
    long needed = id.kind() == StreamKind.STATE ? to : from;
    StreamLog log =
        store.streamsOf(id.device()).stream()
            .filter(each -> each.id().equals(id) && each.confirmed().length() >= needed)
            .findFirst()
            .orElseThrow(
                () -> new NotNowException("this node lacks entry " + needed + " of " + id));
    StreamLog.Suffix suffix;
    long edition = 0;
    long absent = 0;
    if (id.kind() == StreamKind.STATE) {
      // Before the page, since a stream is freed after its sweep.
      absent = Head.absentAmong(headsHere(id.device()));
      SweptCopies.StatePage page =
          store
              .sweptCopies()
              .readForBackup(id, from, to, PAGE_BYTES)
              .orElseThrow(
                  () -> new NotNowException("this node is still catching up on " + id.device()));
      suffix = page.suffix();
      edition = page.edition();
    } else {
      suffix = log.read(from, Math.min(to, log.confirmed().length()), PAGE_BYTES);
    }
    checkHeld(id.device());
    return HttpResponse.of(
        HttpStatus.OK,
        MediaType.OCTET_STREAM,
        new Page(
                id.incarnation(),
                id.kind(),
                suffix.firstSeq(),
                suffix.expiredFrom(),
                suffix.expiredBefore(),
                suffix.entries(),
                edition,
                absent,
                id.kind() == StreamKind.STATE && from == 1
                    ? origin().map(Origin::bareBreaks).orElse(List.of())
                    : List.of())
            .encode());
  }

  private static StreamKind kind(Parameters given) {
    return Arrays.stream(StreamKind.values())
        .filter(kind -> kind.word().equals(given.required("kind")))
        .findFirst()
        .orElseThrow(() -> new BadInputException("'kind' is state, counts or packets"));
  }

  /** Asked after a read: a shard is deleted only once the map has taken it from this node. */
  private void checkHeld(String device) {
    if (!streams.holds(device)) {
      throw new NotNowException("this node does not hold " + device);
    }
  }

  private void refresh(String device) {
    checkHeld(device);
    try {
      if (!streams
          .refresh(List.of(device), EnumSet.allOf(StreamKind.class), REFRESH_LIMIT_MICROS)
          .get()
          .isEmpty()) {
        throw new NotNowException("too few replicas answer to tell where " + device + " ends");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the node is stopping");
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }
}
