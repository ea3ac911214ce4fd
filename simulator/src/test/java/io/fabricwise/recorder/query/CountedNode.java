package io.fabricwise.recorder.query;

import com.google.common.reflect.Reflection;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.Placement;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.recorder.follow.SteppedFeed;
import io.fabricwise.recorder.store.LocalHistory;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.wire.DeviceNames;
import io.fabricwise.wire.StateLag;
import java.lang.reflect.InvocationHandler;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A node's reading side over one store, which counts all that its questions ask of a replica. */
public final class CountedNode {
  private static final String NAME = "node";

  /** Rounds include those that a real node would serve from its own store. */
  public long rounds;

  public long records;
  public long checks;

  private final ClusterHistory history;
  private final Diagnoser diagnoser;
  private final SteppedFeed feed;
  private boolean asking;

  public CountedNode(LocalHistory store, int stepsLate, StateLag lag) {
    Placement placement = Placement.evenlyOver(List.of(NAME));
    Streams streams =
        Reflection.newProxy(
            Streams.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "self" -> NAME;
                  case "placement" -> placement;
                  case "holds" -> true;
                  case "nodes" -> List.of(new Streams.NodeStatus(NAME, true, true));
                  case "now" -> store.now();
                  case "origin" -> Optional.empty();
                  case "splitDevices", "standingBy" -> Set.of();
                  case "refresh" -> CompletableFuture.completedFuture(Set.of());
                  default -> InvocationHandler.invokeDefault(proxy, method, arguments);
                });
    Replica replica = counting(new LocalReplica(store, streams, Runnable::run));
    history = new ClusterHistory(streams, _ -> replica);
    diagnoser = new Diagnoser(history.tables());
    feed = new SteppedFeed(store, history.copies(), history, stepsLate, lag);
  }

  public void followTheFeed() {
    feed.step();
  }

  public Answer why(Question question, boolean counted) {
    asking = counted;
    Answer answer =
        PresentEnd.ask(
            history,
            question.until(),
            history.now(),
            seen -> diagnoser.why(seen, question),
            Answer::window);
    asking = false;
    return answer;
  }

  private Replica counting(Replica replica) {
    return new Replica() {
      @Override
      public CompletableFuture<Reply> fetch(Request request) {
        Reply reply = replica.fetch(request).join();
        if (asking) {
          rounds++;
          checks += request.refreshes() ? 1 : 0;
          records += reply.records().size();
          records += reply.results().stream().mapToLong(result -> result.items().size()).sum();
        }
        return CompletableFuture.completedFuture(reply);
      }

      @Override
      public CompletableFuture<DeviceNames> devices() {
        return replica.devices();
      }
    };
  }
}
