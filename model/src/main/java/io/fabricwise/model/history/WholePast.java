package io.fabricwise.model.history;

import static io.fabricwise.model.Checks.require;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

  /** The coverage that the device had when nothing later had been recorded. */
  public Coverage cut(Coverage all) {
    List<Coverage.Life> lives = new ArrayList<>(all.upTo(through).lives());
    lives.removeIf(life -> life.began() > through);
    if (!lives.isEmpty()) {
      Coverage.Life last = lives.remove(lives.size() - 1);
      lives.add(
          new Coverage.Life(last.incarnation(), last.began(), last.completeThrough(), lastSeq));
    }
    Set<Long> afterAbsent = new HashSet<>();
    for (int i = 1; i < lives.size(); i++) {
      if (lives.get(i).incarnation() > lives.get(i - 1).incarnation() + 1) {
        afterAbsent.add(lives.get(i).began());
      }
    }
    List<Coverage.Hole> holes = new ArrayList<>();
    for (Coverage.Hole hole : all.holes()) {
      if (hole.reason() == Reason.GAP && hole.from() > 0 && afterAbsent.contains(hole.to())) {
        // The export's source may have freed an incarnation there.
        holes.add(new Coverage.Hole(hole.from(), hole.to(), Reason.EXPIRED));
      } else if (!hole.isFloor() && hole.from() <= through) {
        holes.add(hole);
      }
    }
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
