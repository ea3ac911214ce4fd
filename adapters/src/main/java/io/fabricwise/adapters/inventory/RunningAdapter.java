package io.fabricwise.adapters.inventory;

import io.fabricwise.adapters.AdapterLoop;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.model.Relations;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * An adapter on one version of the inventory. All versions share an agent, which knows the
 * incarnations that were its own, and so takes no device back from another adapter.
 */
public final class RunningAdapter implements InventoryFile.Running {
  public interface Starter {
    /** Starts the adapter's threads, which closing the result ends. */
    Closeable start() throws IOException, InterruptedException;
  }

  private final Agent agent;
  private final Closeable adapter;
  private final @Nullable Device described;

  /** When the file was last seen to be this version. It may never have been. */
  private long currentAt;

  private RunningAdapter(Agent agent, Closeable adapter, boolean recordsInventory) {
    this.agent = agent;
    this.adapter = adapter;
    described = recordsInventory ? agent.device(Relations.INVENTORY_DEVICE) : null;
    vouchThrough(0);
  }

  public static RunningAdapter start(Agent agent, boolean recordsInventory, Starter starter)
      throws IOException, InterruptedException {
    try {
      return new RunningAdapter(agent, starter.start(), recordsInventory);
    } catch (IOException | InterruptedException | RuntimeException e) {
      agent.endDevices();
      throw e;
    }
  }

  @Override
  public Runnable beforeLook() {
    if (described == null) {
      return () -> {};
    }
    // The incarnation that follows a loss of records has no limit yet.
    vouchThrough(currentAt);
    long now = agent.now();
    return () -> vouchThrough(now);
  }

  private void vouchThrough(long time) {
    currentAt = time;
    if (described != null) {
      described.vouchThrough(time);
    }
  }

  @Override
  public boolean wasReplaced() throws InterruptedException {
    return AdapterLoop.wasReplaced(agent);
  }

  @Override
  public void close() throws IOException {
    try {
      adapter.close();
    } finally {
      agent.endDevices();
    }
  }
}
