package io.fabricwise.recorder.upkeep;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Function;

/** Some devices, dealt out to the nodes that are to be asked about them. */
final class Shares {
  static final int DEVICES_PER_CALL = 64;

  /** At full load one thread on each node would barely keep up, and more would slow questions. */
  private static final int CALLS_AT_ONCE_ON_A_NODE = 2;

  private final Map<String, List<String>> byNode = new TreeMap<>();

  private Shares() {}

  static Shares of(Collection<String> devices, Function<String, List<String>> nodesOf) {
    Shares shares = new Shares();
    for (String device : devices) {
      for (String node : nodesOf.apply(device)) {
        shares.byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(device);
      }
    }
    return shares;
  }

  static <T> Map<String, T> partOf(Map<String, T> byDevice, List<String> devices) {
    return Maps.toMap(devices, device -> requireNonNull(byDevice.get(device)));
  }

  /** All the nodes work at the same time. Their replies are taken on this thread. */
  <T> void ask(Nodes nodes, Function<List<String>, Call<T>> callFor, Consumer<T> take)
      throws IOException, InterruptedException {
    List<ExecutorService> callers = new ArrayList<>();
    BlockingQueue<Future<T>> done = new LinkedBlockingQueue<>();
    try {
      int left = 0;
      for (Map.Entry<String, List<String>> share : byNode.entrySet()) {
        callers.add(
            Executors.newFixedThreadPool(CALLS_AT_ONCE_ON_A_NODE, Thread.ofVirtual().factory()));
        for (List<String> devices : Lists.partition(share.getValue(), DEVICES_PER_CALL)) {
          var _ =
              new ExecutorCompletionService<>(callers.getLast(), done)
                  .submit(() -> nodes.ask(share.getKey(), callFor.apply(devices)));
          left++;
        }
      }
      for (; left > 0; left--) {
        take.accept(done.take().get());
      }
    } catch (ExecutionException failure) {
      throw new IOException(requireNonNullElse(failure.getCause(), failure).getMessage(), failure);
    } finally {
      callers.forEach(ExecutorService::shutdownNow);
    }
  }
}
