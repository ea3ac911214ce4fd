package io.fabricwise.agent;

import io.fabricwise.model.StreamId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which device has each name, and who is waiting for one. A device vouches for its time from when
 * it is made, so it is made only as a caller takes it. A claim that nobody waits for is withdrawn.
 *
 * <p>A name stays with its device until that is abandoned. Otherwise a writer that asks for its
 * device at every call would take the name back from its successor, and never hear of it.
 *
 * <p>A claim that resumes a name is never withdrawn. Only its answer tells whose its number is.
 */
final class Openings {
  private final Claims claims;
  private final Function<Outbox, Device> begin;
  private final Map<String, Device> devices = new ConcurrentSkipListMap<>();

  // Guarded by this.
  private final Map<String, Opening> pending = new HashMap<>();
  private final Map<String, Claim> unanswered = new HashMap<>();
  private @Nullable String closed;

  /** Each caller that has asked for it either takes it or gives up. */
  static final class Opening {
    private final String name;
    private final @Nullable Claim claim;
    private @Nullable Device device;
    private int callers;
    private boolean resumes;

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

  Opening ask(String name) {
    return ask(name, false);
  }

  /** Done once a name can be resumed: when a claim that nobody waited for has its answer. */
  synchronized CompletableFuture<?> earlierClaim(String name) {
    Claim claim = unanswered.get(name);
    return claim == null ? CompletableFuture.completedFuture(name) : claim.won;
  }

  /**
   * @param resuming whether it gives way to a writer that has come since this agent had the name
   */
  synchronized Opening ask(String name, boolean resuming) {
    checkOpen();
    Device holder = holderOf(StreamId.checkDeviceName(name));
    if (holder != null) {
      return new Opening(name, null, holder);
    }
    Opening opening = pending.get(name);
    if (opening == null || opening.ready().isCompletedExceptionally()) {
      Device last = devices.get(name);
      long own = last == null ? 0 : last.incarnation();
      Claim earlier = unanswered.remove(name);
      if (earlier != null) {
        // Even if it was won, it is dated too early for a device to vouch from then.
        earlier.withdraw("opening " + name + " was given up");
        own = earlier.won.isCompletedExceptionally() ? own : earlier.won.join().id.incarnation();
      }
      boolean resumes = resuming && last != null && !last.mayHaveClaimedMore();
      Claim claim = resumes ? claims.claimNext(name, own) : claims.claimFrom(name, own + 1);
      opening = new Opening(name, claim, null);
      opening.resumes = resumes;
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
      if (opening.resumes && opening.device == null) {
        unanswered.put(opening.name, opening.claim);
        return;
      }
      opening.claim.withdraw("opening " + opening.name + " was given up");
      if (opening.device != null) {
        opening.device.abandon();
      }
    }
  }

  /** No device is made after this. */
  void close(String why) {
    List<Claim> left = new ArrayList<>();
    synchronized (this) {
      closed = why;
      pending.values().stream().flatMap(each -> Stream.ofNullable(each.claim)).forEach(left::add);
      left.addAll(unanswered.values());
    }
    left.forEach(claim -> claim.withdraw(why));
  }

  private void checkOpen() {
    if (closed != null) {
      throw new RefusedException("no device can record, because " + closed);
    }
  }
}
