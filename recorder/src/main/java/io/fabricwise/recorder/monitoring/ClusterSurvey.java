package io.fabricwise.recorder.monitoring;

import static java.util.stream.Collectors.toMap;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Credential;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.Overload;
import io.fabricwise.model.Times;
import io.fabricwise.recorder.streams.Streams.NodeStatus;
import io.fabricwise.recorder.streams.member.StreamNode;
import io.micrometer.core.instrument.FunctionCounter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** This node's view of its peers, and of the copies that they and it hold. */
public final class ClusterSurvey implements Runnable {
  private final Gauges gauges;
  private final StreamNode node;
  private final ClusterFolder folder;

  /** The folder's credential is the node's. */
  public ClusterSurvey(Metrics metrics, StreamNode node, ClusterFolder folder) {
    this.gauges = new Gauges(metrics);
    this.node = node;
    this.folder = folder;
    for (Overload what : Overload.values()) {
      FunctionCounter.builder("fabricwise.overloads", node.overloads(), all -> all.total(what))
          .description("What has given way to state changes, or to other requests")
          .tag("what", what.word())
          .register(metrics.registry());
    }
  }

  @Override
  public void run() {
    List<NodeStatus> nodes = node.nodes();
    gauges.set("ready", "1 once this node serves", node.isServing() ? 1 : 0);
    gauges.set(
        "peer.up",
        "1 if this node hears the peer",
        "peer",
        nodes.stream().collect(toMap(NodeStatus::name, peer -> peer.up() ? 1 : 0)));
    surveyShards(nodes.stream().filter(NodeStatus::up).toList());
    StreamNode.Gauges own = node.gauges();
    gauges.set("streams.behind", "Streams that this node has yet to copy", own.streamsBehind());
    gauges.set("streams.disputed", "Devices whose replicas disagree", own.disputed().size());
    gauges.set(
        "delay.seconds",
        "How much longer than at their quickest changes take here",
        (double) node.delayMicros() / Times.SECOND);
    gauges.set("in.flight.bytes", "Frames that wait for their replicas", own.inFlightBytes());
    try {
      gauges.set(
          "credential.expiry.timestamp.seconds",
          "When this node's certificate expires",
          Credential.readCertificate(folder.credential())
              .getNotAfter()
              .toInstant()
              .getEpochSecond());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void surveyShards(List<NodeStatus> up) {
    int missingCopy = 0;
    int unavailable = 0;
    int moving = 0;
    List<ClusterMap.Shard> shards = node.map().shards();
    for (int number = 0; number < shards.size(); number++) {
      ClusterMap.Shard shard = shards.get(number);
      int copies = 0;
      for (NodeStatus peer : up) {
        copies += shard.nodes().contains(peer.name()) && peer.hasCaughtUpOn(number) ? 1 : 0;
      }
      missingCopy += copies < shard.nodes().size() ? 1 : 0;
      unavailable += 2 * copies <= shard.nodes().size() ? 1 : 0;
      moving += shard.move() != null ? 1 : 0;
    }
    gauges.set("shards.missing.copies", "Shards with a node down or catching up", missingCopy);
    gauges.set("shards.unavailable", "Shards with most nodes down or catching up", unavailable);
    gauges.set("shards.moving", "Shards on their way to another node", moving);
  }
}
