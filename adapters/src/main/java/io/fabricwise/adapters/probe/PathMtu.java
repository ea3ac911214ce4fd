package io.fabricwise.adapters.probe;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.fabricwise.adapters.Libc;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Linux remembers a path's MTU for ten minutes, and refuses to send anything larger that may not be
 * fragmented. A probe must reach the fabric, to show whether that still holds.
 */
final class PathMtu {
  /** Each is a protocol's level, and its {@code MTU_DISCOVER} option. */
  private static final int[][] OPTIONS = {{0, 10}, {41, 23}};

  private static final int PMTUDISC_DO = 2;
  private static final int PMTUDISC_PROBE = 3;

  private PathMtu() {}

  /**
   * For every socket of this process that forbids fragments, as only probes do: Java neither has
   * the option nor tells a channel's descriptor.
   */
  static void ignore() throws IOException {
    String[] descriptors = new File("/proc/self/fd").list();
    if (descriptors == null) {
      return; // Not Linux.
    }
    MethodHandle get = Libc.function("getsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
    MethodHandle set = Libc.function("setsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mode = arena.allocate(JAVA_INT);
      MemorySegment size = arena.allocateFrom(JAVA_INT, Integer.BYTES);
      MemorySegment probe = arena.allocateFrom(JAVA_INT, PMTUDISC_PROBE);
      for (String descriptor : descriptors) {
        int socket = Integer.parseInt(descriptor);
        for (int[] option : OPTIONS) {
          if ((int) get.invokeExact(socket, option[0], option[1], mode, size) == 0
              && mode.get(JAVA_INT, 0) == PMTUDISC_DO) {
            int _ = (int) set.invokeExact(socket, option[0], option[1], probe, Integer.BYTES);
          }
        }
      }
    } catch (Throwable e) {
      throw new IOException("cannot make the probes ignore the path MTU", e);
    }
  }
}
