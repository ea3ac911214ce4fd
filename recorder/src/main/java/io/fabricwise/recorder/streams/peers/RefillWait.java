package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.recorder.streams.Host;
import io.fabricwise.wire.peer.Ping;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node that has set its store aside silent until a peer shows that it has one. Otherwise
 * empty disks would take themselves for a new cluster, and delete what may be the last copy.
 */
public final class RefillWait {
  private static final Logger LOG = LoggerFactory.getLogger(RefillWait.class);

  private final Host host;
  private boolean over;
  private long complainAt;

  public RefillWait(Host host, DiskWitness witness) {
    this.host = host;
    over = witness.generation() > 0;
    complainAt = host.now() + 10 * SECOND;
  }

  public boolean isOver() {
    over = over || !host.store().isBesideADamagedOne();
    if (!over && host.now() >= complainAt) {
      complainAt = host.now() + MINUTE;
      LOG.error(
          "No node that is up has a store to refill this one from. Start one that has, or restore a backup into a new cluster. To begin empty, move damaged/ out of every data folder");
    }
    return over;
  }

  public void onPing(Ping ping) {
    over |= ping.getGeneration() > 0 || ping.getRestored();
  }
}
