package io.fabricwise.model.history;

import static io.fabricwise.model.Checks.require;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The part of a device's history that comes before the records which an export left out. It lies
 * below the device's floor, and yet that export has taken nothing from it.
 *
 * @param floor what sweeps and earlier exports have made of it, or 0
 * @param through its last moment
 * @param lastSeq its last record, in the incarnation of that moment
 */
public record WholePast(long floor, long through, long lastSeq) {
  /** For each device. Every read carries them, so older ones count as expired. */
  public static final int MOST = 32;

  private static final String SIGN = "whole:";
  private static final Pattern WORD = Pattern.compile(SIGN + "(\\d{1,18}):(\\d{1,18}):(\\d{1,18})");

  /** Whether a time lies where an incarnation is absent. An export's source may have freed it. */
  public static boolean mayHaveBeenFreed(long time, Coverage all) {
    for (int i = 1; i < all.lives().size(); i++) {
      Coverage.Life before = all.lives().get(i - 1);
      Coverage.Life after = all.lives().get(i);
      if (Math.max(before.began() - 1, before.completeThrough()) < time
          && time < after.began()
          && after.incarnation() > before.incarnation() + 1) {
        return true;
      }
    }
    return false;
  }

  /** The coverage that the device had when nothing later had been recorded. */
  public Coverage cut(Coverage all) {
    List<Coverage.Life> lives = new ArrayList<>(all.upTo(through).lives());
    lives.removeIf(life -> life.began() > through);
    if (!lives.isEmpty()) {
      Coverage.Life last = lives.remove(lives.size() - 1);
      lives.add(
          new Coverage.Life(last.incarnation(), last.began(), last.completeThrough(), lastSeq));
    }
    List<Coverage.Hole> holes =
        all.holes().stream().filter(hole -> !hole.isFloor() && hole.from() <= through).toList();
    Forgotten forgotten = floor == 0 ? Forgotten.NOTHING : all.forgotten().sparing(List.of());
    return new Coverage(lives, holes, all.reachable(), forgotten).withFloor(floor);
  }

  String word() {
    return SIGN + floor + ":" + through + ":" + lastSeq;
  }

  static boolean isWord(String word) {
    return word.startsWith(SIGN);
  }

  static WholePast parse(String word) {
    Matcher parts = WORD.matcher(word);
    require(parts.matches(), "'%s' is no part of a history", word);
    return new WholePast(
        Long.parseLong(parts.group(1)),
        Long.parseLong(parts.group(2)),
        Long.parseLong(parts.group(3)));
  }
}
