package io.fabricwise.experiments.peers;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.fabricwise.agent.DirectTransport;
import io.fabricwise.agent.Transport;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.experiments.load.Tallgrass;
import io.fabricwise.model.Placement;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.simulator.run.fault.DiskUse;
import io.fabricwise.simulator.run.fault.Recorders;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Refusal;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Five recorders as the Tallgrass scenario starts them: TLS, three copies, synced on two. The agent
 * would give the records new ids, so frames are sent here as it sends them.
 */
public final class Fabricwise implements Peer {
  private static final int PRACTICE_QUESTIONS = 600;

  private final Duration batchEvery;
  private final LocalCluster cluster;
  private final Placement placement;
  private final ClusterApi api;
  private final Function<List<StateRecord>, List<Batch>> frames;
  private final Map<String, Link> links = new HashMap<>();

  public Fabricwise(
      Path folder, Duration batchEvery, Function<List<StateRecord>, List<Batch>> frames)
      throws IOException, InterruptedException {
    this.batchEvery = batchEvery;
    this.frames = frames;
    ClusterFolder nodes = LocalCluster.create(folder, 5);
    cluster = new LocalCluster(nodes, Recorders.options(Tallgrass.full()));
    placement = nodes.placement();
    try {
      cluster.up();
    } catch (IOException e) {
      cluster.down();
      throw e;
    }
    api = ClusterApi.to(nodes);
    nodes.nodes().forEach(this::skipPractice);
    var transport = new DirectTransport(nodes);
    nodes.names().forEach(node -> links.put(node, new Link(transport, node)));
  }

  /** A new node's own practice questions would count as ingest CPU. Any others take their place. */
  private void skipPractice(ClusterFolder.Node node) {
    for (int i = 0; i < PRACTICE_QUESTIONS; i++) {
      api.only(node).get("why", Map.of()).handle((_, _) -> node).join();
    }
  }

  private static final class Link implements Transport.Listener {
    private static final FrameReply CLOSED = FrameReply.newBuilder().build();

    private final BlockingQueue<FrameReply> replies = new LinkedBlockingQueue<>();
    private final Transport.Connection connection;
    private volatile boolean closed;
    private long sent;

    Link(Transport transport, String node) {
      connection = transport.connect(node, StreamKind.STATE, this);
    }

    void send(List<Batch> batches) {
      connection.send(
          Frame.newBuilder()
              .setVersion(RecordCodec.VERSION)
              .setId(++sent)
              .addAllBatches(batches)
              .build());
    }

    /** Those of the batches just sent that must be sent again. */
    List<Batch> unacknowledged(List<Batch> batches) throws InterruptedException {
      FrameReply reply = requireNonNull(replies.poll(1, TimeUnit.MINUTES), "no reply");
      if (reply.getId() != sent) {
        return batches;
      }
      for (Refusal refusal : reply.getRefusalsList()) {
        checkState(refusal.getWhy() == Refusal.Why.WHY_BUSY, "refused: %s", refusal);
      }
      return reply.getRefusalsList().stream().map(each -> batches.get(each.getBatch())).toList();
    }

    @Override
    public void onReply(FrameReply reply) {
      replies.add(reply);
    }

    @Override
    public void onClosed() {
      closed = true;
      replies.add(CLOSED);
    }
  }

  @Override
  public Duration batchEvery() {
    return batchEvery;
  }

  @Override
  public void write(List<StateRecord> records) throws InterruptedException {
    for (List<Batch> open = frames.apply(records); !open.isEmpty(); ) {
      Map<Link, List<Batch>> byLink = open.stream().collect(groupingBy(this::linkFor));
      byLink.forEach(Link::send);
      open = new ArrayList<>();
      for (var sent : byLink.entrySet()) {
        open.addAll(sent.getKey().unacknowledged(sent.getValue()));
      }
    }
  }

  private Link linkFor(Batch batch) {
    return placement.nodesOf(batch.getDevice()).stream()
        .map(node -> requireNonNull(links.get(node)))
        .filter(link -> !link.closed)
        .findFirst()
        .orElseThrow();
  }

  @Override
  public void settle() throws IOException, InterruptedException {
    var _ = diskBytes();
  }

  @Override
  public double diskBytes() throws IOException, InterruptedException {
    return DiskUse.of(cluster.folder()).state();
  }

  @Override
  public void loseANode() throws IOException, InterruptedException {
    cluster.kill(cluster.folder().names().getFirst());
  }

  @Override
  public List<RecordId> walk(RecordId root) throws IOException, InterruptedException {
    var answer = ClusterApi.await(api.explain(root.toString()));
    checkState(answer.complete(), "%s misses %s", root, answer.missing());
    return answer.vertices().stream().map(Vertex::id).toList();
  }

  @Override
  public String version() {
    return "this checkout";
  }

  @Override
  public int copies() {
    return Placement.COPIES;
  }

  @Override
  public List<ProcessHandle> servers() throws IOException {
    List<ProcessHandle> running = new ArrayList<>();
    for (String node : cluster.folder().names()) {
      cluster.process(node).ifPresent(running::add);
    }
    return running;
  }

  @Override
  public void close() throws IOException {
    links.values().forEach(link -> link.connection.close());
    try {
      for (String node : cluster.folder().names()) {
        cluster.kill(node);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("while stopping the recorders");
    }
  }
}
