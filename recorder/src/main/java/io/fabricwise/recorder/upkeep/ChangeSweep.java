package io.fabricwise.recorder.upkeep;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.fabricwise.model.Placement;
import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.SweptCopies.Taken;
import io.fabricwise.recorder.upkeep.Call.Causes.Risk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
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
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One cluster-wide mark and sweep of old changes, led by one node.
 *
 * <p>Every old record that is not a {@linkplain Roots root} is doomed at first. Whatever a root
 * cites is spared, then whatever those cite, until nothing more is. The same is done for the
 * records that have arrived meanwhile. Only then is anything removed, so any failure on the way
 * merely postpones the sweep. Two that run at once only repeat or postpone each other.
 */
final class ChangeSweep {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeSweep.class);
  private static final int DEVICES_PER_CALL = 64;

  /** At full load one thread on each node would barely keep up, and more would slow questions. */
  private static final int CALLS_AT_ONCE_ON_A_NODE = 2;

  private final Nodes nodes;
  private final ClusterHistory cluster;
  private final Placement placement;
  private final List<String> sound;
  private final List<String> behind;
  private final Map<String, Long> cutoffs = new TreeMap<>();
  private final Map<String, Taken> taken = new TreeMap<>();
  private final RecordSet stayed = new RecordSet();
  private final RecordSet doomed = new RecordSet();
  private final RecordSet freeable = new RecordSet();

  /** Gaps are roots, but these go with their incarnations unless one is cited. */
  private final RecordSet ended = new RecordSet();

  /** The last record of each stream that the mark has seen. */
  private final RecordSet read = new RecordSet();

  private final long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private final List<Integer> spent = new ArrayList<>();
  private final Map<String, Map<String, Integer>> incarnationsByNode = new HashMap<>();
  private Destinations destinations = Destinations.ANY;
  private long markNanos;

  /** Some devices, and a node that holds them. */
  private record Share(String node, List<String> devices) {}

  /** {@code sound} are the nodes that lack nothing, the best first. */
  ChangeSweep(Nodes nodes, List<String> sound, ClusterHistory cluster, Placement placement) {
    this.nodes = nodes;
    this.cluster = cluster;
    this.placement = placement;
    this.sound = sound;
    behind =
        nodes.others().stream().filter(node -> nodes.isUp(node) && !sound.contains(node)).toList();
  }

  /**
   * @param lastTime what the last sweep returned; if no more is old than then, nothing is marked
   * @return a number that says how much was old or spent, and which nodes were there to sweep it
   */
  long run(long lastTime) throws IOException, InterruptedException {
    long began = System.nanoTime();
    agreeOnCutoffs();
    // A replica that is away may hold an entry and not yet its removal.
    if (!cutoffs.isEmpty() && sound.containsAll(nodes.others())) {
      destinations = Destinations.read(cluster, List.copyOf(cutoffs.keySet()));
    }
    RecordSet roots = new RecordSet();
    RecordSet stubs = new RecordSet();
    askAll(
        shares(cutoffs.keySet(), this::oneReplica),
        share -> new Call.Roots(partOf(cutoffs, share), stayed.of(share.devices()), destinations),
        reply -> {
          roots.addAll(reply.roots());
          doomed.addAll(reply.rest());
          stubs.addAll(reply.stubs());
          taken.putAll(reply.taken());
        });
    long old = doomed.size() + stubs.size();
    // A sum of counts can come out the same for other work, which would then never be done.
    long thisTime =
        Hashing.farmHashFingerprint64()
            .hashBytes(Nodes.JSON.writeValueAsBytes(List.of(old, sound, behind, spent, freeable)))
            .asLong();
    if (old == 0 || thisTime == lastTime) {
      markNanos = System.nanoTime() - began;
      return thisTime;
    }
    List.of(roots, doomed, stubs).forEach(read::addLastOf);
    ended.addAll(freeable.take(roots));
    var _ = spareCausesOf(roots);
    if (doomed.size() + ended.size() > 0) {
      agreeOnWhatExpires();
    }
    // Nothing spares these on a replica that still has them: the mark has not seen what they say.
    doomed.addAll(stubs);
    markNanos = System.nanoTime() - began;
    finishEarlierSweeps(stubs);
    sweep(doomed, sound);
    // One that has run out of room can catch up only once it has been swept.
    sweep(doomed, behind);
    tell(Iterables.concat(sound, behind), new Call.Uncited(ended));
    // After a failure they stay withheld, since some replicas may have lost them.
    release();
    return thisTime;
  }

  /**
   * Records have gone on arriving, and may cite anything. So every node withholds what would go,
   * and only then are the last ones read: a citation that comes later still never finds its cause.
   */
  private void agreeOnWhatExpires() throws IOException, InterruptedException {
    // Reads of what is withheld wait for the last pass, which these make short.
    for (long before = Long.MAX_VALUE; ; ) {
      RecordSet newer = newerRecords();
      var _ = spareCausesOf(newer);
      if (newer.size() == 0 || newer.size() > before / 2) {
        break;
      }
      before = newer.size();
    }
    RecordSet going = new RecordSet();
    List.of(doomed, ended).forEach(going::addAll);
    if (going.size() == 0) {
      return;
    }
    List<String> answering = nodes.up();
    try {
      askAll(
          shares(going.devices(), _ -> answering),
          share -> new Call.Propose(id, going.of(share.devices()), partOf(taken, share)),
          _ -> {});
      tell(answering, new Call.Decide(id, spareCausesOf(newerRecords())));
    } catch (IOException | RuntimeException failure) {
      release();
      throw failure;
    }
  }

  /** Those that have been acknowledged since they were last asked for, on any device. */
  private RecordSet newerRecords() throws IOException, InterruptedException {
    ClusterHistory.Devices devices = cluster.devices();
    if (!devices.complete()) {
      throw new IOException("too few nodes answer to list every device");
    }
    RecordSet newer = new RecordSet();
    askAll(
        shares(devices.names(), this::oneReplica),
        share -> new Call.Newer(share.devices(), read.of(share.devices())),
        newer::addAll);
    read.addLastOf(newer);
    return newer;
  }

  /** Spares every ancestor of these records, and returns those that would have gone. */
  private RecordSet spareCausesOf(RecordSet records) throws IOException, InterruptedException {
    RecordSet spared = new RecordSet();
    for (RecordSet citing = records; citing.size() > 0; ) {
      RecordSet cited = causesOf(citing);
      citing = doomed.take(cited);
      spared.addAll(citing);
      // One cited gap keeps its whole incarnation.
      RecordSet gaps = ended.take(cited);
      for (StreamId stream : gaps.streams().keySet()) {
        gaps.seqs(stream).or(ended.seqs(stream));
        ended.seqs(stream).clear();
      }
      spared.addAll(gaps);
    }
    return spared;
  }

  private void tell(Iterable<String> those, Call.Order order)
      throws IOException, InterruptedException {
    for (String node : those) {
      var _ = nodes.ask(node, order);
    }
  }

  private void release() throws InterruptedException {
    for (String node : nodes.up()) {
      try {
        var _ = nodes.ask(node, new Call.Release(id));
      } catch (IOException failure) {
        LOG.debug("{} will end this sweep by itself, or at the next", node, failure);
      }
    }
  }

  /** How long the mark took. */
  long markMicros() {
    return TimeUnit.NANOSECONDS.toMicros(markNanos);
  }

  /** All the nodes work at the same time. Their replies are taken on this thread. */
  private <T> void askAll(List<Share> shares, Function<Share, Call<T>> callFor, Consumer<T> take)
      throws IOException, InterruptedException {
    Map<String, ExecutorService> lanes = new HashMap<>();
    BlockingQueue<Future<T>> done = new LinkedBlockingQueue<>();
    try {
      for (Share share : shares) {
        ExecutorService lane =
            lanes.computeIfAbsent(
                share.node(),
                _ ->
                    Executors.newFixedThreadPool(
                        CALLS_AT_ONCE_ON_A_NODE, Thread.ofVirtual().factory()));
        var _ =
            new ExecutorCompletionService<>(lane, done)
                .submit(() -> nodes.ask(share.node(), callFor.apply(share)));
      }
      for (int left = shares.size(); left > 0; left--) {
        take.accept(done.take().get());
      }
    } catch (ExecutionException failure) {
      throw new IOException(requireNonNullElse(failure.getCause(), failure).getMessage(), failure);
    } finally {
      lanes.values().forEach(ExecutorService::shutdownNow);
    }
  }

  /**
   * A record is old once any of its replicas has held it long enough, since the others may have
   * been refilled. The longest age that any node is set to counts for all.
   */
  private void agreeOnCutoffs() throws IOException, InterruptedException {
    // Whatever is confirmed is on two nodes, so with one away no device can be overlooked.
    for (List<String> shard : placement.shards()) {
      if (shard.stream().filter(sound::contains).count() < Math.max(1, shard.size() - 1)) {
        throw new IOException("too few of " + String.join(", ", shard) + " are up and caught up");
      }
    }
    long latest = Long.MAX_VALUE;
    for (String node : sound) {
      Call.Cutoffs.Reply reply = nodes.ask(node, new Call.Cutoffs());
      if (reply.freeable() == null) {
        throw new IOException(node + " runs an older release");
      }
      freeable.addAll(reply.freeable());
      stayed.addAll(reply.stayed());
      spent.add(reply.spent());
      incarnationsByNode.put(node, requireNonNullElse(reply.incarnations(), Map.of()));
      reply.byDevice().forEach((device, cutoff) -> cutoffs.merge(device, cutoff, Math::max));
      latest = Math.min(latest, reply.latest());
    }
    long bound = latest;
    cutoffs.replaceAll((_, cutoff) -> Math.min(cutoff, bound));
    if (cutoffs.values().stream().allMatch(cutoff -> cutoff == 0)) {
      cutoffs.clear();
    }
  }

  /** Their causes, as far as those would go. */
  private RecordSet causesOf(RecordSet records) throws IOException, InterruptedException {
    Map<String, Risk> atRisk = new HashMap<>();
    for (RecordSet each : List.of(doomed, ended)) {
      each.streams()
          .forEach(
              (stream, seqs) ->
                  atRisk
                      .computeIfAbsent(
                          stream.device(),
                          device -> new Risk(requireNonNull(cutoffs.get(device)), new HashMap<>()))
                      .lastSeqs()
                      .merge(stream.incarnation(), seqs.last(), Math::max));
    }
    RecordSet cited = new RecordSet();
    askAll(
        shares(records.devices(), this::oneReplica),
        share -> new Call.Causes(records.of(share.devices()), atRisk, destinations),
        cited::addAll);
    return cited;
  }

  /**
   * No removal is forgotten while any replica still has the entry, as after a sweep that failed
   * part of the way. A reader of several replicas would take the entry for a live one.
   */
  private void finishEarlierSweeps(RecordSet stubs) throws IOException, InterruptedException {
    List<String> forgetting =
        stubs.devices().stream()
            .filter(device -> !requireNonNull(taken.get(device)).forgotten().ranges().isEmpty())
            .toList();
    sweep(stubs.of(forgetting), sound);
  }

  /** A replica that is away keeps its copy whole until the next sweep. */
  private void sweep(RecordSet records, List<String> those)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    LongAdder removed = new LongAdder();
    askAll(
        shares(records.devices(), device -> replicas(device, those)),
        share -> new Call.Sweep(records.of(share.devices()), partOf(taken, share)),
        removed::add);
    if (removed.sum() > 0) {
      tell(those, new Call.Swept());
      LOG.info(
          "Swept {} copies of old changes in {} s, after a mark of {} s",
          removed,
          TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - began),
          TimeUnit.NANOSECONDS.toSeconds(markNanos));
    }
  }

  private static <T> Map<String, T> partOf(Map<String, T> byDevice, Share share) {
    return Maps.toMap(share.devices(), device -> requireNonNull(byDevice.get(device)));
  }

  private List<String> replicas(String device, List<String> among) {
    return placement.nodesOf(device).stream().filter(among::contains).toList();
  }

  /**
   * The first of those with the most incarnations. One that missed a sweep holds some which the
   * others have freed, and only a mark of its own copy can find them old.
   */
  private List<String> oneReplica(String device) {
    Comparator<String> byIncarnations =
        Comparator.comparingInt(
            node -> requireNonNull(incarnationsByNode.get(node)).getOrDefault(device, 0));
    return List.of(
        replicas(device, sound).stream()
            .reduce(BinaryOperator.maxBy(byIncarnations))
            .orElseThrow());
  }

  private static List<Share> shares(
      Collection<String> devices, Function<String, List<String>> nodesOf) {
    Map<String, List<String>> byNode = new TreeMap<>();
    for (String device : devices) {
      nodesOf
          .apply(device)
          .forEach(node -> byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(device));
    }
    List<Share> shares = new ArrayList<>();
    byNode.forEach(
        (node, all) ->
            Lists.partition(all, DEVICES_PER_CALL)
                .forEach(some -> shares.add(new Share(node, some))));
    return shares;
  }
}
