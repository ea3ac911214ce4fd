package io.fabricwise.recorder.follow;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fabricwise.model.*;
import io.fabricwise.model.codec.*;
import io.fabricwise.model.history.*;
import io.fabricwise.recorder.store.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.Predicate;

/**
 * One node of five, in real time: three fifths of a tape (see recording-tape) are checked, stored, told of and followed.
 * It prints each stage's CPU and garbage. Arguments: FOLDER TAPE SECONDS, of which the first third is not counted.
 * A cluster does 5 times this storing, 5/3 times this checking and telling, and 25/3 times this following.
 */
public class OneNode {
  record Entry(int at, StreamLog log, byte[] bytes, Retimed block) {}

  static final long START = Times.parse("2028-06-01T12:00:00Z");
  static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final Map<String, long[]> stages = new ConcurrentHashMap<>();
  static final Map<StreamId, StreamLog> logs = new LinkedHashMap<>();
  static final List<Runnable> unconfirmed = new ArrayList<>();
  static CompletableFuture<Void> synced = CompletableFuture.completedFuture(null);
  static Store store;
  static volatile long now = START;

  public static void main(String[] arguments) throws Exception {
    store = Store.open(Path.of(arguments[0]), StoreOptions.DEFAULTS.withPacketBudget(1L << 30), Throwable::printStackTrace);
    Map<StreamLog, List<ByteString>> frame = new LinkedHashMap<>();
    long began = System.nanoTime();
    int[] count = {0};
    LocalHistory history = store.history(() -> now);
    Copies copies = new Copies();
    FrameWriter writer = new FrameWriter(history, _ -> true, copies::lastTold);
    Predicate<String> home = _ -> true;
    // Devices that come after its first frame are told of from their first record.
    writer.next(home, copies.index().filter());
    writer.openAfresh();
    read(arguments[1] + ".first", entry -> {
      ByteBuffer.wrap(entry.bytes).putLong(1, now);
      frame.computeIfAbsent(entry.log, _ -> new ArrayList<>()).add(UnsafeByteOperations.unsafeWrap(entry.bytes));
      if (++count[0] % 20_000 == 0) write(frame, now++);
    });
    write(frame, now);
    write(frame, now++);
    List<Entry> tape = new ArrayList<>();
    read(arguments[1], tape::add);
    tape.sort(Comparator.comparingInt(Entry::at));
    copies.index().reset(io.fabricwise.diagnosis.index.ForwardingIndex.of(history, List.of(), 0).filter());
    FrameReader reader = new FrameReader(copies, request -> Backlog.serve(request, history, _ -> true, copies.index()));
    for (int i = 0; i < 300; i++) {
      byte[][] told = new byte[1][];
      stage("tell", () -> told[0] = writer.next(home, copies.index().filter()));
      stage("follow", () -> reader.take(told[0], now));
      copies.indexFeed.catchUp(history, reader.backlogs, _ -> true);
    }
    stages.forEach((name, total) -> System.out.printf("%s %d ms %d MB; ", name, total[0] / 1_000_000, total[1] / 1_000_000));
    System.gc();
    System.out.printf("first state: %d records in %d s; %d devices behind%n", count[0], (System.nanoTime() - began) / 1_000_000_000, copies.indexFeed.behind.size());
    List<String> spines = history.allDevices().stream().filter(name -> !name.startsWith("tor")).toList();
    Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("feed").factory()).scheduleWithFixedDelay(() -> {
      byte[][] told = new byte[1][];
      try {
        stage("tell", () -> told[0] = writer.next(home, copies.index().filter()));
        stage("follow", () -> {
          reader.take(told[0], now);
          // Questions keep looking at the spines and aggs.
          for (int i = 0; i < 40; i++) copies.tables().device(spines.get(ThreadLocalRandom.current().nextInt(spines.size())));
        });
        stage("catch up", () -> copies.indexFeed.catchUp(history, reader.backlogs, _ -> true));
      } catch (Throwable failure) {
        failure.printStackTrace();
      }
    }, 50, 50, TimeUnit.MILLISECONDS);

    int seconds = Integer.parseInt(arguments[2]), from = seconds / 12 * 4;
    List<StreamLog> all = List.copyOf(logs.values()).stream().filter(log -> log.id().kind() == StreamKind.STATE).toList();
    Map<String, long[]> before = Map.of();
    long due = 0, origin = now + Times.SECOND;
    began = System.nanoTime();
    for (int second = 0, idle = 0; second < seconds; second += 4) {
      if (second == from) {
        before = totals();
        profiler("start,event=" + System.getProperty("event", "ctimer,interval=2ms") + ",threads");
      }
      for (Entry entry : tape) {
        long at = second * Times.SECOND + entry.at, time = origin + at;
        if (at > due) {
          for (int i = 0; i < all.size() / 20; i++) frame.computeIfAbsent(all.get(idle++ % all.size()), _ -> new ArrayList<>());
          java.util.concurrent.locks.LockSupport.parkNanos(began + at * 1000 - System.nanoTime());
          frame.forEach((log, entries) -> {
            if (log.id().kind() != StreamKind.STATE) check(log.id().kind(), entries);
          });
          stage("check state", () -> frame.forEach((log, entries) -> {
            if (log.id().kind() == StreamKind.STATE) entries.forEach(each -> RecordCodec.checkNew(each.toByteArray()));
          }));
          write(frame, time - 1);
          now = time;
          due = at + 10_000;
        }
        if (entry.block == null) ByteBuffer.wrap(entry.bytes).putLong(1, time);
        byte[] bytes = entry.log.id().kind() == StreamKind.COUNTS ? entry.block.endingAt((time / Times.SECOND + 1) * Times.SECOND) : entry.bytes;
        frame.computeIfAbsent(entry.log, _ -> new ArrayList<>()).add(UnsafeByteOperations.unsafeWrap(bytes));
      }
    }
    profiler("stop,collapsed,threads,total,file=" + System.getProperty("stacks"));
    int counted = seconds - from;
    for (var total : totals().entrySet()) {
      long[] old = before.getOrDefault(total.getKey(), new long[2]);
      System.out.printf("%s %d ms %d MB; ", total.getKey(), (total.getValue()[0] - old[0]) / 1_000_000 / counted, (total.getValue()[1] - old[1]) / 1_000_000 / counted);
    }
    System.out.printf("%n%d s late, %d devices behind, %s%n", (System.nanoTime() - began) / 1_000_000_000 - seconds, copies.indexFeed.behind.size(), store.usage());
    Runtime.getRuntime().halt(0);
  }

  static void check(StreamKind kind, List<ByteString> blocks) {
    for (ByteString block : blocks) {
      byte[] bytes = block.toByteArray();
      stage(kind == StreamKind.COUNTS ? "check counts" : "check packets", () -> {
        if (kind == StreamKind.COUNTS) CountsBlock.check(bytes); else PacketBlock.check(bytes);
      });
    }
  }

  static void stage(String name, Runnable work) {
    long[] total = stages.computeIfAbsent(name, _ -> new long[2]);
    long cpu = THREADS.getCurrentThreadCpuTime(), bytes = THREADS.getCurrentThreadAllocatedBytes();
    work.run();
    total[0] += THREADS.getCurrentThreadCpuTime() - cpu;
    total[1] += THREADS.getCurrentThreadAllocatedBytes() - bytes;
  }

  /** Nanoseconds and bytes. The bytes of "disk" are those written, and of "gc" those promoted. */
  static Map<String, long[]> totals() throws IOException {
    Map<String, long[]> totals = new TreeMap<>();
    stages.forEach((name, total) -> totals.put(name, total.clone()));
    for (File task : new File("/proc/self/task").listFiles()) {
      try {
        String name = Files.readString(task.toPath().resolve("comm")).strip().replaceAll("^(GC|G1).*", "gc").replaceAll("rocksdb.*", "rocksdb");
        long nanos = Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]);
        if (name.matches("(store|sync-|rocks|gc).*")) totals.computeIfAbsent(name, _ -> new long[2])[0] += nanos;
      } catch (IOException ended) {
        // Its share is lost.
      }
    }
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("store-") && totals.containsKey(thread.getName())) totals.get(thread.getName())[1] += THREADS.getThreadAllocatedBytes(thread.threadId());
    }
    totals.get("gc")[1] = promoted;
    for (String line : Files.readAllLines(Path.of("/proc/self/io"))) {
      if (line.startsWith("write_bytes")) totals.put("disk", new long[] {0, Long.parseLong(line.split(" ")[1])});
    }
    return totals;
  }

  static volatile long promoted;

  static {
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((javax.management.NotificationEmitter) collector).addNotificationListener((notice, _) -> {
        var info = com.sun.management.GarbageCollectionNotificationInfo.from((javax.management.openmbean.CompositeData) notice.getUserData()).getGcInfo();
        promoted += Math.max(0, info.getMemoryUsageAfterGc().get("G1 Old Gen").getUsed() - info.getMemoryUsageBeforeGc().get("G1 Old Gen").getUsed());
      }, null, null);
    }
  }

  static void profiler(String command) throws Exception {
    if (System.getProperty("stacks") != null) {
      ManagementFactory.getPlatformMBeanServer().invoke(new javax.management.ObjectName("com.sun.management:type=DiagnosticCommand"), "jvmtiAgentLoad",
          new Object[] {new String[] {System.getProperty("profiler"), '"' + command + '"'}}, new String[] {String[].class.getName()});
    }
  }

  static void write(Map<StreamLog, List<ByteString>> frame, long time) {
    while (!store.hasRoom(StreamStore.Lane.STATE)) java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
    stage("append", () -> frame.forEach((log, entries) -> {
      if (!entries.isEmpty()) log.append(entries);
      log.mark(new Mark(log.length(), time));
    }));
    synced.join();
    stage("append", () -> unconfirmed.forEach(Runnable::run));
    unconfirmed.clear();
    frame.keySet().forEach(log -> {
      var confirmed = new StreamLog.Confirmed(log.length(), log.mark());
      unconfirmed.add(() -> log.confirm(confirmed));
    });
    CompletableFuture<Void> next = synced = new CompletableFuture<>();
    store.sync(StreamStore.Lane.STATE, () -> next.complete(null));
    store.sync(StreamStore.Lane.PACKETS, () -> {});
    frame.clear();
  }

  static void read(String file, java.util.function.Consumer<Entry> taker) throws Exception {
    try (var in = new DataInputStream(new BufferedInputStream(new FileInputStream(file), 1 << 20))) {
      while (true) {
        int at = in.readInt();
        StreamId id = new StreamId(in.readUTF(), 1, StreamKind.values()[in.readByte()]);
        byte[] bytes = in.readNBytes(in.readInt());
        if (Math.floorMod(id.device().hashCode(), 5) < 3 || id.device().matches("inventory|app-routing")) {
          taker.accept(new Entry(at, logs.computeIfAbsent(id, _ -> store.create(id, START - 1)), bytes, id.kind() == StreamKind.STATE ? null : new Retimed(bytes)));
        }
      }
    } catch (EOFException end) {
      // That is all.
    }
  }
}
