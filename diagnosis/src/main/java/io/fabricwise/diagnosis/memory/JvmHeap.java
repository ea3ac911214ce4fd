package io.fabricwise.diagnosis.memory;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/** This process's heap. */
final class JvmHeap implements Heap {
  static final Heap OF_THIS_PROCESS = new JvmHeap();

  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** The pools for new objects fill up all the time, which is why they take no threshold. */
  private final List<MemoryPoolMXBean> lasting =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  @Override
  public long maxBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public long allocatedBytes() {
    return threads.getCurrentThreadAllocatedBytes();
  }

  @Override
  public double fullness() {
    Runtime runtime = Runtime.getRuntime();
    double ofAll = (double) (runtime.totalMemory() - runtime.freeMemory()) / maxBytes();
    double ofLasting =
        lasting.stream()
            .map(MemoryPoolMXBean::getUsage)
            .mapToDouble(
                use -> (double) use.getUsed() / (use.getMax() > 0 ? use.getMax() : maxBytes()))
            .max()
            .orElse(0);
    // The serial collector's old generation is two thirds of the heap, and overflows into the rest.
    return Math.min(ofAll, ofLasting);
  }

  @Override
  public void collect() {
    System.gc();
  }
}
