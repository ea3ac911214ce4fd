package io.fabricwise.adapters.lab.frr;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.channels.ServerSocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Listens inside a network namespace. That lets the routers reach the adapter, and the adapter the
 * recorders, with no interface or open port on the machine itself.
 */
final class Namespaces {
  private static final int CLONE_NEWNET = 0x40000000;

  private Namespaces() {}

  /** A socket stays in the namespace that it was made in, so a short-lived thread makes it. */
  static ServerSocketChannel listen(String namespace, int port)
      throws IOException, InterruptedException {
    CompletableFuture<ServerSocketChannel> made = new CompletableFuture<>();
    Thread.ofPlatform()
        .start(
            () -> {
              try {
                enter("/var/run/netns/" + namespace);
                made.complete(
                    ServerSocketChannel.open(StandardProtocolFamily.INET)
                        .bind(new InetSocketAddress(port)));
              } catch (Throwable e) {
                made.completeExceptionally(e);
              }
            });
    try {
      return made.get();
    } catch (ExecutionException e) {
      throw new IOException("cannot listen in " + namespace + ": " + e.getCause(), e);
    }
  }

  private static void enter(String path) throws Throwable {
    try (Arena arena = Arena.ofConfined()) {
      int file = (int) libc("open", ADDRESS, JAVA_INT).invokeExact(arena.allocateFrom(path), 0);
      int entered = (int) libc("setns", JAVA_INT, JAVA_INT).invokeExact(file, CLONE_NEWNET);
      int _ = (int) libc("close", JAVA_INT).invokeExact(file);
      if (entered != 0) {
        throw new IOException("setns failed");
      }
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle libc(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }
}
