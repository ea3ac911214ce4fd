package io.fabricwise.simulator.control.config;

import io.fabricwise.model.Prefix;
import io.fabricwise.simulator.fabric.Fabric;
import java.util.SplittableRandom;

/**
 * A config line whose edits are harmless: a tenant's entry outside 10.0.0.0/8 on one slice, or the
 * tag on one slice's copies of a route that carries traffic.
 */
public final class BackgroundLine {
  private final String app;
  private final int number;
  private final Slices.Slice slice;
  private final boolean inUse;
  private Prefix dst;
  private int pod;
  private int level = 1;

  private BackgroundLine(
      String app, int number, Slices.Slice slice, boolean inUse, Prefix dst, int pod) {
    this.app = app;
    this.number = number;
    this.slice = slice;
    this.inUse = inUse;
    this.dst = dst;
    this.pod = pod;
  }

  static BackgroundLine tenant(
      String app, int number, Slices.Slice slice, int pods, SplittableRandom random) {
    return new BackgroundLine(
        app, number, slice, false, tenantPrefix(random.nextLong()), random.nextInt(pods));
  }

  static BackgroundLine tag(int number, Slices.Slice slice, Prefix route) {
    return new BackgroundLine("routing", number, slice, true, route, Fabric.NONE);
  }

  /** One in four is IPv6. */
  private static Prefix tenantPrefix(long bits) {
    return (bits & 3) == 0
        ? new Prefix(true, 0x20010db8L << 32 | bits >>> 40, 0, 64)
        : Prefix.v4(100 << 24 | 64 << 16 | (int) (bits >>> 42), 28);
  }

  public String app() {
    return app;
  }

  public int number() {
    return number;
  }

  public Slices.Slice slice() {
    return slice;
  }

  public boolean inUse() {
    return inUse;
  }

  /** Whether an edit with this draw gives the line to another tenant: a removal and an install. */
  boolean moves(long draw) {
    // Nearly all of an ACL entry is its key, so it cannot be rewritten in place.
    return !inUse && ((draw & 4) == 0 || FirstConfig.ACL_APPS.contains(app));
  }

  /** No other edit may come until the rules have seen this one. */
  void edit(long draw, int pods) {
    if (moves(draw)) {
      Prefix next = tenantPrefix(draw);
      dst = next.equals(dst) ? tenantPrefix(~draw) : next;
      pod = Math.floorMod(draw >> 8, pods);
    }
    level++;
  }

  public String text() {
    return inUse
        ? "tag dst=" + dst + " band=" + slice.band() + " tag=" + level
        : "tenant dst=" + dst + " slice=" + slice.name() + " pod=" + pod + " level=" + level;
  }
}
