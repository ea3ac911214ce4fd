package io.fabricwise.simulator.hosts;

import static io.fabricwise.model.Checks.check;
import static io.fabricwise.model.Checks.require;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.simulator.hosts.Call.Nothing;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shares of one simulation, as one of them sees them. They are numbered from 0, and share 0
 * leads. A call that fails throws {@link UncheckedIOException}, which names the share.
 */
public final class Hosts implements AutoCloseable {
  public static final int LEAD = 0;

  /** Does what a call asks. It may block. */
  public interface Handler<Q, R> {
    R handle(Q request) throws IOException, InterruptedException;
  }

  /** A handler with nothing to say. */
  public interface Action<Q> {
    void run(Q request) throws IOException, InterruptedException;
  }

  /** Carries encoded calls to the other shares. */
  interface Links extends AutoCloseable {
    CompletableFuture<byte[]> send(int share, byte[] request);

    void onAgentsStarted();

    @Override
    void close();
  }

  private record Served<Q, R>(Call<Q, R> call, Handler<Q, R> handler) {
    R handle(Q request) {
      try {
        return handler.handle(request);
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new UncheckedIOException(new InterruptedIOException("the run has been stopped"));
      }
    }

    byte[] answer(Wire.In request) {
      var reply = new Wire.Out();
      call.reply().write(reply, handle(call.request().read(request)));
      return reply.toBytes();
    }
  }

  private final int here;
  private final int count;
  private final Map<String, Served<?, ?>> served = new ConcurrentHashMap<>();
  private volatile @Nullable Links links;

  private Hosts(int here, int count) {
    this.here = here;
    this.count = count;
  }

  /** A simulation in one process. */
  public static Hosts alone() {
    return new Hosts(LEAD, 1);
  }

  /** Listens on this share's port. Connections to the others are opened when they are needed. */
  public static Hosts listen(ClusterFolder cluster, List<HostAndPort> addresses, int here)
      throws IOException {
    require(
        here >= 0 && here < addresses.size(),
        "there is no share %s: the %s addresses are shares 0 to %s",
        here,
        addresses.size(),
        addresses.size() - 1);
    var hosts = new Hosts(here, addresses.size());
    hosts.links = new GrpcLinks(cluster, addresses, here, hosts::answer);
    return hosts;
  }

  /** Recorders tell agents of each revocation, so a share that has some stops asking. */
  public void onAgentsStarted() {
    Links open = links;
    if (open != null) {
      open.onAgentsStarted();
    }
  }

  public int here() {
    return here;
  }

  public int count() {
    return count;
  }

  public boolean leads() {
    return here == LEAD;
  }

  public <Q, R> void serve(Call<Q, R> call, Handler<Q, R> handler) {
    check(
        served.putIfAbsent(call.name(), new Served<>(call, handler)) == null,
        "%s is served twice",
        call.name());
  }

  public <Q> void obey(Call<Q, Nothing> call, Action<Q> action) {
    serve(
        call,
        request -> {
          action.run(request);
          return Nothing.NOTHING;
        });
  }

  private byte[] answer(byte[] request) {
    var in = new Wire.In(request);
    return served(in.text()).answer(in);
  }

  private Served<?, ?> served(String name) {
    Served<?, ?> found = served.get(name);
    if (found == null) {
      throw new BadInputException("it is not ready for '" + name + "'");
    }
    return found;
  }

  /** Calls in flight together may arrive in any order. This share's own is done on return. */
  @SuppressWarnings("unchecked") // A call's name decides its types.
  public <Q, R> CompletableFuture<R> send(int share, Call<Q, R> call, Q request) {
    if (share == here) {
      return CompletableFuture.completedFuture(
          ((Served<Q, R>) served(call.name())).handle(request));
    }
    var out = new Wire.Out();
    out.text(call.name());
    call.request().write(out, request);
    return requireNonNull(links)
        .send(share, out.toBytes())
        .thenApply(reply -> call.reply().read(new Wire.In(reply)));
  }

  public <Q, R> R call(int share, Call<Q, R> call, Q request) {
    return await(send(share, call, request));
  }

  /** Calls every share at once, and returns their replies in order. */
  public <Q, R> List<R> all(Call<Q, R> call, Q request) {
    return some(IntStream.range(0, count), call, request);
  }

  /** The same for these shares only. */
  public <Q, R> List<R> some(IntStream shares, Call<Q, R> call, Q request) {
    return sendTo(shares, call, request).stream().map(Hosts::await).toList();
  }

  /** Does not wait for the other shares. */
  public <Q, R> List<CompletableFuture<R>> sendTo(IntStream shares, Call<Q, R> call, Q request) {
    // This share comes last, so that the others work meanwhile.
    Map<Integer, CompletableFuture<R>> replies = new TreeMap<>();
    shares
        .boxed()
        .sorted(Comparator.comparing(share -> share == here))
        .forEach(share -> replies.put(share, send(share, call, request)));
    return List.copyOf(replies.values());
  }

  public <R> List<R> all(Call<Nothing, R> call) {
    return all(call, Nothing.NOTHING);
  }

  /** Waits, and throws the failure itself. */
  public static <R> R await(CompletableFuture<R> reply) {
    try {
      return reply.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNullElse(e.getCause(), e));
      throw e;
    }
  }

  @Override
  public void close() {
    Links open = links;
    if (open != null) {
      open.close();
    }
  }
}
