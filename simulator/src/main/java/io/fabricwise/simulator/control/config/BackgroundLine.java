package io.fabricwise.simulator.control.config;

import io.fabricwise.model.Prefix;
import java.util.SplittableRandom;

/** A config line whose edits lose no packet. */
public abstract sealed class BackgroundLine {
  private final String app;
  private final int number;
  private final Slices.Slice slice;

  private BackgroundLine(String app, int number, Slices.Slice slice) {
    this.app = app;
    this.number = number;
    this.slice = slice;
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

  /** The switch-table changes that an edit with this draw should make. */
  abstract int changes(long draw);

  /** Edits the line and returns its text. No other edit may come until the rules have seen it. */
  public abstract String edit(long draw);

  abstract String text();

  /** A tenant's entry outside 10.0.0.0/8, on each switch of a slice. */
  public static final class Tenant extends BackgroundLine {
    private final int pods;
    private Prefix dst;
    private int pod;
    private int level = 1;

    Tenant(String app, int number, Slices.Slice slice, int pods, SplittableRandom random) {
      super(app, number, slice);
      this.pods = pods;
      dst = prefix(random.nextLong());
      pod = random.nextInt(pods);
    }

    /** One in four is IPv6. */
    private static Prefix prefix(long bits) {
      return (bits & 3) == 0
          ? new Prefix(true, 0x20010db8L << 32 | bits >>> 40, 0, 64)
          : Prefix.v4(100 << 24 | 64 << 16 | (int) (bits >>> 42), 28);
    }

    /** Whether an edit gives the line to another tenant: a removal and an install. */
    private boolean moves(long draw) {
      // Nearly all of an ACL entry is its key, so it cannot be rewritten in place.
      return (draw & 4) == 0 || FirstConfig.ACL_APPS.contains(app());
    }

    @Override
    int changes(long draw) {
      return slice().switches().size() * (moves(draw) ? 2 : 1);
    }

    @Override
    public String edit(long draw) {
      if (moves(draw)) {
        Prefix next = prefix(draw);
        dst = next.equals(dst) ? prefix(~draw) : next;
        pod = Math.floorMod(draw >> 8, pods);
      }
      level++;
      return text();
    }

    @Override
    String text() {
      return "tenant dst=" + dst + " slice=" + slice().name() + " pod=" + pod + " level=" + level;
    }
  }

  /** The tag on one slice's copies of a route that carries traffic. */
  public static final class Tag extends BackgroundLine {
    private final Prefix route;
    private int tag = 1;

    Tag(int number, Slices.Slice slice, Prefix route) {
      super("routing", number, slice);
      this.route = route;
    }

    @Override
    int changes(long draw) {
      return slice().switches().size();
    }

    @Override
    public String edit(long draw) {
      tag++;
      return text();
    }

    @Override
    String text() {
      return "tag dst=" + route + " band=" + slice().band() + " tag=" + tag;
    }
  }

  /** One switch's preferred next hop for a rack. An edit ends it, and gives another rack one. */
  public static final class Preference extends BackgroundLine {
    private final Preferences preferences;
    private final int device;
    private long draw;

    Preference(int number, Slices.Slice slice, int device, Preferences preferences, long draw) {
      super("te", number, slice);
      this.preferences = preferences;
      this.device = device;
      this.draw = draw;
    }

    @Override
    int changes(long draw) {
      return 2;
    }

    @Override
    public String edit(long draw) {
      this.draw = draw;
      return text();
    }

    @Override
    String text() {
      return "prefer " + preferences.draw(device, draw);
    }
  }
}
