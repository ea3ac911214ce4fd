package io.fabricwise.adapters.frr;

import io.fabricwise.adapters.fpm.FibRoute;
import java.util.regex.Pattern;

/** The removals that a release of FRR leaves out of FPM. */
enum Omissions {
  NONE,
  /** A group is said to be whole after one of its links has gone down. */
  DEAD_NEXT_HOPS,
  KERNEL_ROUTES_TOO,
  SUBNETS_TOO;

  private static final Pattern BEFORE_10_2 =
      Pattern.compile("FRRouting (\\d\\.\\d+|10\\.[01])\\b.*");
  private static final Pattern WITHOUT_SUBNETS =
      Pattern.compile("FRRouting 10\\.(3(\\.[012])?|4(\\.[01])?)(?![.\\d]).*");

  /** From BMP's description of the router. A release that is not known to be sound is doubted. */
  static Omissions of(String software) {
    if (BEFORE_10_2.matcher(software).matches()) {
      return NONE;
    } else if (software.matches("FRRouting 10\\.2\\b.*")) {
      return DEAD_NEXT_HOPS;
    }
    return WITHOUT_SUBNETS.matcher(software).matches() ? SUBNETS_TOO : KERNEL_ROUTES_TOO;
  }

  boolean covers(FibRoute route) {
    return (compareTo(KERNEL_ROUTES_TOO) >= 0 && route.protocol().equals("kernel"))
        || (this == SUBNETS_TOO && route.protocol().equals("connected"));
  }
}
