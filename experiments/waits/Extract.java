import static java.nio.file.StandardOpenOption.READ;

import java.io.*;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.function.Consumer;
import java.util.stream.*;
import java.util.zip.GZIPOutputStream;
import jdk.jfr.consumer.*;

/**
 * Turns flight recordings into text: {@code RAW OUT PID=NAME...}. NAME.PID.events.gz has an event on
 * each line, as tab-separated NAME=VALUE. NAME.PID.stacks.gz has a kind of sample, a stack, and its
 * weight in each Unix second.
 */
public class Extract {
  private static final int HEADER = 68;
  private static final int SIZE_AT = 8;
  private static final int METADATA_AT = 24;
  private static final int STATE_AT = 64;

  public static void main(String[] given) {
    Path raw = Path.of(given[0]);
    Stream.of(given).skip(2).parallel().forEach(process -> {
      String pid = process.split("=")[0];
      String out = given[1] + "/" + process.split("=")[1] + "." + pid;
      try (PrintWriter events = open(out + ".events.gz"); Stream<Path> files = Files.walk(raw)) {
        for (Path file : files.filter(f -> f.getParent().toString().endsWith("_" + pid)).sorted().toList()) {
          read(file, event -> events.println(line(event)));
        }
        if (Files.exists(raw.resolve(pid + ".stacks.jfr"))) {
          stacks(raw.resolve(pid + ".stacks.jfr"), out + ".stacks.gz");
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  static PrintWriter open(String file) throws IOException {
    return new PrintWriter(new GZIPOutputStream(new FileOutputStream(file), 1 << 16));
  }

  /** A killed JVM leaves its last chunk marked as open, though it is whole up to its last flush. */
  static void read(Path file, Consumer<RecordedEvent> each) throws IOException {
    Path chunk = Path.of(file + ".chunk");
    try (FileChannel in = FileChannel.open(file, READ)) {
      ByteBuffer header = ByteBuffer.allocate(HEADER);
      for (long at = 0; in.read(header.clear(), at) == HEADER; at += header.getLong(SIZE_AT)) {
        if (header.getLong(METADATA_AT) == 0 || at + header.getLong(SIZE_AT) > in.size()) {
          break;
        }
        ByteBuffer bytes = ByteBuffer.allocate((int) header.getLong(SIZE_AT));
        in.read(bytes, at);
        Files.write(chunk, bytes.put(STATE_AT, (byte) 0).array());
        try (RecordingFile events = new RecordingFile(chunk)) {
          while (events.hasMoreEvents()) {
            each.accept(events.readEvent());
          }
        } catch (IOException | RuntimeException e) {
          System.err.println("skipped a chunk of " + file + ": " + e);
        }
      }
    }
  }

  static String line(RecordedEvent event) {
    StringBuilder line = new StringBuilder("type=%s\tt=%d\tns=%d".formatted(
        event.getEventType().getName().replaceAll(".*\\.", ""), event.getStartTime().toEpochMilli(), event.getDuration().toNanos()));
    if (event.getThread() instanceof RecordedThread thread) {
      line.append("\tthread=").append(thread.getJavaThreadId());
    }
    if (event.hasField("method") && event.getValue("method") instanceof RecordedMethod method) {
      line.append("\tmethod=").append(method.getType().getName().replaceAll(".*\\.", "")).append('.').append(method.getName());
    }
    for (var field : event.getFields()) {
      if (!Set.of("startTime", "duration").contains(field.getName()) && !(event.getValue(field.getName()) instanceof RecordedObject)
          && event.getValue(field.getName()) instanceof Object value) {
        line.append('\t').append(field.getName()).append('=').append(value.toString().replaceAll("\\s", " "));
      }
    }
    return line.toString();
  }

  static void stacks(Path file, String out) throws IOException {
    Map<String, Map<Long, Long>> weights = new TreeMap<>();
    read(file, event -> {
      switch (event.getEventType().getName()) {
        case "jdk.ExecutionSample" -> {
          add(weights, "cpu", event, event.getThread("sampledThread"), "", 20);
          addTier(weights, event);
        }
        case "jdk.ObjectAllocationInNewTLAB", "jdk.ObjectAllocationOutsideTLAB" -> add(weights, "alloc", event, event.getThread(),
            ";new " + event.getClass("objectClass").getName().replace(";", ""), Math.max(16, event.getLong("allocationSize") >> 20));
        case "jdk.JavaMonitorEnter", "jdk.ThreadPark" -> add(weights, "lock", event, event.getThread(), "", Math.max(10, event.getDuration().toMillis()));
        default -> {}
      }
    });
    try (PrintWriter lines = open(out)) {
      weights.forEach((stack, bySecond) -> lines.println(stack + "\t" + bySecond.toString().replaceAll("[{} ]", "")));
    }
  }

  /** Weights are milliseconds, or MiB allocated. */
  static void add(Map<String, Map<Long, Long>> weights, String kind, RecordedEvent event, RecordedThread thread, String leaf, long weight) {
    StringBuilder stack = new StringBuilder(kind + "\t" + name(thread));
    frames(event).reversed().stream().map(Extract::name).filter(name -> !name.contains("$$Lambda")).forEach(name -> stack.append(';').append(name));
    add(weights, stack + leaf, event, weight);
  }

  /** A stack of the kind "tier": the thread, what compiled the running method, that method, and what it had called in the JVM. */
  static void addTier(Map<String, Map<Long, Long>> weights, RecordedEvent event) {
    String called = "";
    for (RecordedFrame frame : frames(event)) {
      if (Set.of("Interpreted", "C1 compiled", "JIT compiled").contains(frame.getType())) {
        add(weights, "tier\t" + name(event.getThread("sampledThread")) + ";" + frame.getType() + ";" + name(frame) + called, event, 20);
        return;
      } else if (!frame.getType().equals("Inlined")) {
        called = ";" + name(frame);
      }
    }
  }

  static void add(Map<String, Map<Long, Long>> weights, String stack, RecordedEvent event, long weight) {
    weights.computeIfAbsent(stack, _ -> new TreeMap<>()).merge(event.getStartTime().getEpochSecond(), weight, Long::sum);
  }

  static List<RecordedFrame> frames(RecordedEvent event) {
    return event.getStackTrace() == null ? List.of() : event.getStackTrace().getFrames();
  }

  static String name(RecordedThread thread) {
    String name = thread == null ? "?" : Objects.requireNonNullElse(thread.getJavaName(), String.valueOf(thread.getOSName()));
    return "[" + name.replaceAll("[-#_ ]*\\d+", "") + "]";
  }

  static String name(RecordedFrame frame) {
    String type = frame.getMethod().getType() == null ? "" : frame.getMethod().getType().getName();
    // A lambda's class has a dot before its address.
    String simple = type.contains("$$Lambda") ? "$$Lambda" : type.substring(type.lastIndexOf('.') + 1);
    return (type.startsWith("io.fabricwise.") ? "fabricwise/" : "") + simple + "." + frame.getMethod().getName();
  }
}
