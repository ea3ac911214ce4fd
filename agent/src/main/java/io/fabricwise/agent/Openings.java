package io.fabricwise.agent;

import io.fabricwise.model.StreamId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Which device has each name, and who is waiting for one. A device vouches for its time from when
 * it is made, so it is made only as a caller takes it. A claim that nobody waits for is withdrawn.
 *
 * <p>A name stays with its device until that is abandoned. Otherwise a writer that asks for its
 * device at every call would take the name back from its successor, and never hear of it.
 */
final class Openings {
  private final Claims claims;
  private final Function<Outbox, Device> begin;
  private final Map<String, Device> devices = new ConcurrentSkipListMap<>();

  // Guarded by this.
  private final Map<String, Opening> pending = new HashMap<>();
  private @Nullable String closed;

  /** Each caller that has asked for it either takes it or gives up. */
  static final class Opening {
    private final String name;
    private final @Nullable Claim claim;
    private @Nullable Device device;
    private int callers;

    private Opening(String name, @Nullable Claim claim, @Nullable Device device) {
      this.name = name;
      this.claim = claim;
      this.device = device;
    }

    /** Once this is complete, the device can be taken. */
    CompletableFuture<?> ready() {
      return claim == null ? CompletableFuture.completedFuture(name) : claim.won;
    }
  }

  Openings(Claims claims, Function<Outbox, Device> begin) {
    this.claims = claims;
    this.begin = begin;
  }

  /** The newest of each name, in order of name. */
  Collection<Device> devices() {
    return devices.values();
  }

  @Nullable Device holderOf(String name) {
    Device device = devices.get(name);
    return device == null || device.isAbandoned() ? null : device;
  }

  synchronized Opening ask(String name) {
    checkOpen();
    Device holder = holderOf(StreamId.checkDeviceName(name));
    if (holder != null) {
      return new Opening(name, null, holder);
    }
    Opening opening = pending.get(name);
    if (opening == null || opening.ready().isCompletedExceptionally()) {
      Device last = devices.get(name);
      long first = last == null ? 1 : last.incarnation() + 1;
      opening = new Opening(name, claims.claimFrom(name, first), null);
      pending.put(name, opening);
    }
    opening.callers++;
    return opening;
  }

  synchronized Device take(Opening opening) {
    checkOpen();
    if (opening.device == null) {
      if (opening.claim == null || !pending.remove(opening.name, opening)) {
        throw new RefusedException("opening " + opening.name + " was given up");
      }
      opening.device = begin.apply(opening.claim.won.join());
      devices.put(opening.name, opening.device);
    }
    return opening.device;
  }

  synchronized void giveUp(Opening opening) {
    if (opening.claim != null && --opening.callers == 0) {
      pending.remove(opening.name, opening);
      opening.claim.withdraw("opening " + opening.name + " was given up");
      if (opening.device != null) {
        opening.device.abandon();
      }
    }
  }

  /** No device is made after this. */
  void close(String why) {
    List<Opening> left;
    synchronized (this) {
      closed = why;
      left = List.copyOf(pending.values());
    }
    for (Opening opening : left) {
      if (opening.claim != null) {
        opening.claim.withdraw(why);
      }
    }
  }

  private void checkOpen() {
    if (closed != null) {
      throw new RefusedException("no device can record, because " + closed);
    }
  }
}
