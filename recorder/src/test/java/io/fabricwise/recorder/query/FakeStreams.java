package io.fabricwise.recorder.query;

import io.fabricwise.model.Placement;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.api.Status;
import io.fabricwise.recorder.store.Origin;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.streams.Overloads;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.wire.DeviceNames;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * One shard on the given nodes, as the first of them sees it. Only some kinds of stream can be
 * brought up to date, and only by a caller that would wait {@code refreshMicros}.
 */
public record FakeStreams(
    List<String> names,
    LongSupplier clock,
    Set<StreamKind> refreshable,
    long refreshMicros,
    Function<Frame, FrameReply> voters)
    implements Streams {
  public FakeStreams(
      List<String> names, LongSupplier clock, Set<StreamKind> refreshable, long refreshMicros) {
    this(
        names,
        clock,
        refreshable,
        refreshMicros,
        _ -> {
          throw new UnsupportedOperationException();
        });
  }

  public FakeStreams(List<String> names, LongSupplier clock, Set<StreamKind> refreshable) {
    this(names, clock, refreshable, 0);
  }

  /** The history of a cluster in which every node has this store. */
  public static ClusterHistory historyOf(Store store, Streams streams) {
    Replica replica = new LocalReplica(store.history(streams::now), streams, Runnable::run);
    return new ClusterHistory(streams, _ -> replica);
  }

  /** The same, and it tells of each request that memory could not spare. */
  public static ClusterHistory historyOf(Store store, Streams streams, Runnable onRequest) {
    Replica replica = new LocalReplica(store.history(streams::now), streams, Runnable::run);
    return new ClusterHistory(
        streams,
        _ ->
            new Replica() {
              @Override
              public CompletableFuture<Reply> fetch(Request request) {
                onRequest.run();
                return replica.fetch(request);
              }

              @Override
              public CompletableFuture<DeviceNames> devices() {
                return replica.devices();
              }
            });
  }

  /** One store answers the reads, and another the look-ups by id. */
  public static ClusterHistory historyOf(Store reads, Store records, Streams streams) {
    Replica one = new LocalReplica(reads.history(streams::now), streams, Runnable::run);
    Replica other = new LocalReplica(records.history(streams::now), streams, Runnable::run);
    Replica both =
        new Replica() {
          @Override
          public CompletableFuture<Reply> fetch(Request request) {
            return (request.records().isEmpty() ? one : other).fetch(request);
          }

          @Override
          public CompletableFuture<DeviceNames> devices() {
            return one.devices();
          }
        };
    return new ClusterHistory(streams, _ -> both);
  }

  @Override
  public CompletableFuture<Void> originSettled() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public long delayMicros() {
    return 0;
  }

  @Override
  public Overloads overloads() {
    return new Overloads();
  }

  @Override
  public Map<String, Status.Load> loads() {
    return Map.of();
  }

  @Override
  public String self() {
    return names.getFirst();
  }

  @Override
  public Placement placement() {
    return new Placement(1, List.of(names));
  }

  @Override
  public CompletableFuture<Witness> witness() {
    return CompletableFuture.completedFuture(
        new Witness(placement(), List.of(names), refreshable.isEmpty() ? Set.of() : Set.of(0)));
  }

  @Override
  public Optional<Origin> origin() {
    return Optional.empty();
  }

  @Override
  public boolean holds(String device) {
    return true;
  }

  @Override
  public List<NodeStatus> nodes() {
    return names.stream().map(name -> new NodeStatus(name, true, true)).toList();
  }

  @Override
  public boolean isStandingBy() {
    return false;
  }

  @Override
  public long now() {
    return clock.getAsLong();
  }

  @Override
  public boolean isTimeInDoubt() {
    return false;
  }

  @Override
  public CompletableFuture<Boolean> wasThePresent(long time) {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public CompletableFuture<FrameReply> append(Frame frame) {
    return CompletableFuture.completedFuture(voters.apply(frame));
  }

  @Override
  public CompletableFuture<Set<String>> refresh(
      Collection<String> devices, Set<StreamKind> kinds, long timeoutMicros) {
    return CompletableFuture.completedFuture(
        refreshable.containsAll(kinds) && timeoutMicros >= refreshMicros
            ? Set.of()
            : Set.copyOf(devices));
  }
}
