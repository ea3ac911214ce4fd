package io.fabricwise.simulator.run.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.client.BusyException;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.PacketList;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.api.QuestionParameters;
import io.fabricwise.model.api.Status;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.packet.PacketId;
import io.fabricwise.simulator.dataplane.Reporter.Written;
import io.fabricwise.simulator.scenario.MustHold.Promise;
import io.fabricwise.simulator.traffic.Sender.Sample;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Checks the recorders' promises from outside, through the public API. Thread-safe. */
public final class Promises {
  public static final int FRESH_SECONDS = 5;
  private static final Duration RETRY = Duration.ofMillis(200);

  /** How long a check of {@code durable} asks again while the cluster cannot tell. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final int EXAMPLES_KEPT = 1000;

  private final ClusterApi anyNode;
  private final ReadBack readBack;
  private final Examples broken = new Examples();
  private final Examples unanswered = new Examples();
  private final Map<Promise, Integer> checks = new EnumMap<>(Promise.class);
  private volatile List<ClusterFolder.Node> nodes;

  public Promises(ClusterFolder cluster) {
    this(cluster, PATIENCE);
  }

  Promises(ClusterFolder cluster, Duration patience) {
    this.readBack = new ReadBack(patience);
    this.anyNode = ClusterApi.to(cluster);
    this.nodes = cluster.nodes();
  }

  /** A node that does not answer fails once, and is left out of the checks that ask every node. */
  public void findLiveNodes() throws InterruptedException {
    List<ClusterFolder.Node> live = new ArrayList<>();
    for (ClusterFolder.Node node : nodes) {
      String complaint =
          readBack.complaint(
              node.name() + " after the run",
              () -> {
                ClusterApi.await(anyNode.only(node).get("nodes", Map.of()));
                return new ReadBack.Shown();
              });
      if (complaint.isEmpty()) {
        live.add(node);
      } else {
        note(Promise.DURABLE, complaint);
      }
    }
    nodes = live;
  }

  public int liveNodes() {
    return nodes.size();
  }

  /** In random order, so that checks that run together do not all ask the same node. */
  private List<ClusterFolder.Node> everyNode() {
    List<ClusterFolder.Node> all = new ArrayList<>(nodes);
    Collections.shuffle(all);
    return all;
  }

  /** A record that was acknowledged {@link #FRESH_SECONDS} ago must be in the first answer. */
  public void checkFresh(Written written) throws InterruptedException {
    ReadBack.Finding finding;
    try {
      finding = ReadBack.record(anyNode, written);
    } catch (BusyException _) {
      // An overloaded cluster may refuse. That shows nothing, and counts as no check.
      return;
    } catch (IOException | BadInputException e) {
      finding = new ReadBack.Unknown(e.toString());
    }
    note(Promise.FRESH, ReadBack.complaint(subject(written), finding));
  }

  /** An acknowledged record must come back as it was written, from whichever node answers. */
  public void checkDurable(Written written) throws InterruptedException {
    AtomicBoolean busy = new AtomicBoolean();
    String complaint =
        readBack.complaint(
            subject(written),
            () -> {
              try {
                return ReadBack.record(anyNode, written);
              } catch (BusyException _) {
                // An overload may last the whole run, and every node is asked after it.
                busy.set(true);
                return new ReadBack.Shown();
              }
            });
    if (!busy.get()) {
      note(Promise.DURABLE, complaint);
    }
  }

  /** The same on every node. */
  public void checkEverywhere(Written written) throws InterruptedException {
    for (ClusterFolder.Node node : everyNode()) {
      note(
          Promise.DURABLE,
          readBack.complaint(
              subject(written) + " on " + node.name(),
              () -> ReadBack.record(anyNode.only(node), written)));
    }
  }

  private static String subject(Written written) {
    return "the acknowledged record " + written.id();
  }

  /**
   * A device that is behind must be said to lag. {@code silent} is read after the reply, since they
   * may come back meanwhile.
   */
  public void checkLagging(Supplier<List<String>> silent) throws InterruptedException {
    try {
      Status status = ClusterApi.await(anyNode.status());
      Instant stale = status.time().minus(Duration.ofSeconds(FRESH_SECONDS));
      List<String> unreported = new ArrayList<>(silent.get());
      for (Status.Device device : status.devices()) {
        if (device.lagging()) {
          unreported.remove(device.device());
        } else if (device.completeThrough() == null || device.completeThrough().isBefore(stale)) {
          unreported.add(device.device());
        }
      }
      note(
          Promise.FRESH,
          unreported.isEmpty()
              ? ""
              : unreported.getFirst() + " is behind, and status does not say that it lags");
    } catch (IOException e) {
      note(Promise.FRESH, "status failed: " + e.getMessage());
    }
  }

  /** The recorders must hold at least as many of each device's records as they acknowledged. */
  public void checkCounts(Map<String, Long> acknowledged) throws InterruptedException {
    var counts = new ReadBack.Counts(anyNode, acknowledged);
    String unsettled = readBack.complaint("status", counts);
    if (!unsettled.isEmpty()) {
      note(Promise.DURABLE, unsettled);
    }
    counts
        .findings()
        .forEach(
            (device, finding) ->
                note(Promise.DURABLE, ReadBack.complaint("the last record of " + device, finding)));
  }

  /**
   * A packet that was offered must be listed, or the list must say that it is incomplete. Returns
   * its id.
   */
  public Optional<PacketId> checkPacket(Sample packet) throws InterruptedException {
    Instant time = Times.instant(packet.time());
    Question moment =
        Question.of(Integer.toString(packet.pair().src()), Integer.toString(packet.pair().dst()))
            .during(time, time);
    String which = "the packet from " + moment.src() + " to " + moment.dst() + " at " + time;
    try {
      PacketList list = packets(moment);
      // The window of a fresh packet is pulled back to the marks, and then says nothing about it.
      Instant freshUntil = Instant.now().plusSeconds(FRESH_SECONDS);
      while (list.window().until().isBefore(time) && Instant.now().isBefore(freshUntil)) {
        Thread.sleep(RETRY);
        list = packets(moment);
      }
      Optional<PacketId> listed =
          list.packets().stream()
              .filter(item -> item.ipId() == packet.ipId() && item.time().equals(time))
              .map(PacketList.Item::id)
              .findFirst();
      note(
          Promise.NO_SILENT_LOSS,
          listed.isPresent() || !list.complete()
              ? ""
              : which + " is gone, with no gap, in a list through " + list.window().until());
      return listed;
    } catch (IOException | BadInputException e) {
      noteUnanswered(Promise.NO_SILENT_LOSS, which, e);
      return Optional.empty();
    }
  }

  private PacketList packets(Question question) throws IOException, InterruptedException {
    return Json.read(
        ClusterApi.await(anyNode.get("packets", QuestionParameters.of(question))),
        PacketList.class);
  }

  /** A complete answer must repeat on every node, when asked with the window that it stated. */
  public void checkRepeats(Asked asked) throws InterruptedException {
    JsonNode first = asked.answer();
    if (first == null || !first.path("complete").asBoolean()) {
      return;
    }
    var planned = asked.asking().question();
    Question again =
        Question.of(Integer.toString(planned.src()), Integer.toString(planned.dst()))
            .during(
                Instant.parse(first.at("/window/since").asText()),
                Instant.parse(first.at("/window/until").asText()));
    for (ClusterFolder.Node node : everyNode()) {
      String which = "question " + planned.id() + ", asked again on " + node.name();
      try {
        JsonNode second =
            Json.read(ClusterApi.await(anyNode.only(node).why(again)), JsonNode.class);
        String difference = Proofs.difference(first, second);
        note(Promise.DETERMINISTIC, difference.isEmpty() ? "" : which + ", has " + difference);
      } catch (IOException | BadInputException e) {
        noteUnanswered(Promise.DETERMINISTIC, which, e);
      }
    }
  }

  /** Counts one check, which passed if there is no complaint. */
  public synchronized void note(Promise promise, String complaint) {
    checks.merge(promise, 1, Integer::sum);
    if (!complaint.isEmpty()) {
      broken.add(promise, complaint);
    }
  }

  private synchronized void noteUnanswered(Promise promise, String about, Exception why) {
    unanswered.add(promise, "the cluster gave no answer about " + about + ": " + why.getMessage());
  }

  public synchronized int checks(Promise promise) {
    return checks.getOrDefault(promise, 0);
  }

  /** The first few ways in which the promise was broken, and how many more there were. */
  public synchronized List<String> complaints(Promise promise) {
    return broken.of(promise);
  }

  /**
   * Likewise the checks whose request was refused or failed. They show no break, and leave the
   * promise unproven.
   */
  public synchronized List<String> unanswered(Promise promise) {
    return unanswered.of(promise);
  }

  private static final class Examples {
    private final Map<Promise, List<String>> kept = new EnumMap<>(Promise.class);
    private final Map<Promise, Integer> counts = new EnumMap<>(Promise.class);

    void add(Promise promise, String example) {
      if (counts.merge(promise, 1, Integer::sum) <= EXAMPLES_KEPT) {
        kept.computeIfAbsent(promise, _ -> new ArrayList<>()).add(example);
      }
    }

    List<String> of(Promise promise) {
      List<String> examples = new ArrayList<>(kept.getOrDefault(promise, List.of()));
      int more = counts.getOrDefault(promise, 0) - examples.size();
      if (more > 0) {
        examples.add("and " + more + " more");
      }
      return examples;
    }
  }
}
