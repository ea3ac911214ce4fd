package io.fabricwise.client;

import com.google.common.net.HostAndPort;
import io.fabricwise.client.access.ClusterTrust;
import io.fabricwise.client.access.Identity;
import io.fabricwise.client.access.Tls;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.Authenticator;
import java.net.CookieHandler;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.PushPromiseHandler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/**
 * Sends nothing to a server whose certificate has ended, and believes no reply from one.
 *
 * <p>The JDK's client looks at a certificate only in a full handshake, and can be made to forget
 * neither one connection nor one session. So it is replaced whole when any certificate that it has
 * accepted ends. Its requests to other servers are let finish.
 */
final class WatchedHttpClient extends HttpClient {
  /** The server may have a new certificate, so the request is worth repeating. */
  static final class CertificateEndedException extends IOException {
    private static final long serialVersionUID = 1;

    CertificateEndedException() {
      super("its certificate ended while it was being asked");
    }
  }

  private final Tls tls;

  // Guarded by this.
  private Pool pool;
  private final List<Pool> retired = new ArrayList<>();
  private boolean closed;

  WatchedHttpClient(Tls tls) {
    this.tls = tls;
    pool = new Pool(tls);
    watch(new WeakReference<>(this));
  }

  /** Weakly, since most clients are never closed. */
  private static void watch(WeakReference<WatchedHttpClient> reference) {
    CompletableFuture.delayedExecutor(
            ServerWatch.PERIOD_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(
            () -> {
              WatchedHttpClient client = reference.get();
              if (client != null) {
                watch(reference);
                client.stillRetiring().forEach(Pool::windDown);
              }
            });
  }

  private synchronized List<Pool> stillRetiring() {
    current();
    retired.removeIf(each -> each.closed.get());
    return List.copyOf(retired);
  }

  private synchronized Pool current() {
    if (!closed && pool.servers.keySet().stream().anyMatch(tls.trust()::hasEnded)) {
      Pool fresh = new Pool(tls);
      retired.add(pool);
      pool = fresh;
    }
    return pool;
  }

  /** One of the JDK's clients, with what it has accepted and what it has under way. */
  @SuppressWarnings("UndefinedEquals") // Futures are keys by their identity.
  private static final class Pool {
    final ClusterTrust trust;
    final HttpClient http;
    final Map<Identity, HostAndPort> servers = new ConcurrentHashMap<>();
    final Map<CompletableFuture<?>, URI> underWay = new ConcurrentHashMap<>();
    final AtomicBoolean closed = new AtomicBoolean();

    Pool(Tls tls) {
      trust = noting(tls.trust(), servers);
      http =
          HttpClient.newBuilder()
              .sslContext(new Tls(trust, tls.identity()).context())
              .version(HttpClient.Version.HTTP_1_1)
              .proxy(HttpClient.Builder.NO_PROXY)
              .connectTimeout(Duration.ofSeconds(2))
              .build();
    }

    /** Static, or the client's own thread would keep the client from being collected. */
    private static ClusterTrust noting(ClusterTrust trust, Map<Identity, HostAndPort> servers) {
      return trust.telling(
          (engine, server) ->
              servers.put(
                  server, HostAndPort.fromParts(engine.getPeerHost(), engine.getPeerPort())));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Every outcome lands in the result.
    <T> void send(
        HttpRequest request, BodyHandler<T> handler, CompletableFuture<HttpResponse<T>> result) {
      CompletableFuture<HttpResponse<T>> call = http.sendAsync(request, handler);
      result.whenComplete(
          (reply, failure) -> {
            underWay.remove(result);
            if (!call.isDone()) {
              call.cancel(true);
            }
          });
      call.whenComplete(
          (reply, failure) -> {
            if (hasEndedAt(request.uri())) {
              fail(result, new CertificateEndedException());
            } else if (failure != null) {
              result.completeExceptionally(failure);
            } else {
              result.complete(reply);
            }
          });
    }

    private boolean hasEndedAt(URI url) {
      return servers.entrySet().stream()
          .anyMatch(
              each ->
                  trust.hasEnded(each.getKey())
                      && each.getValue()
                          .equals(HostAndPort.fromParts(url.getHost(), url.getPort())));
    }

    void windDown() {
      underWay.forEach(
          (result, url) -> {
            if (hasEndedAt(url)) {
              fail(result, new CertificateEndedException());
            }
          });
      if (underWay.isEmpty()) {
        close();
      }
    }

    /** Before Java 21 a client cannot be closed, and its connections end when it is collected. */
    void close() {
      underWay
          .keySet()
          .forEach(result -> fail(result, new IOException("the client has been closed")));
      if (!closed.getAndSet(true) && http instanceof AutoCloseable closeable) {
        Thread closer =
            new Thread(
                new FutureTask<>(
                    () -> {
                      closeable.close();
                      return true;
                    }),
                "http-close");
        closer.setDaemon(true);
        closer.start();
      }
    }

    /** On another thread, since what waits for it must not hold up the process's timer. */
    private static void fail(CompletableFuture<?> result, IOException why) {
      result.defaultExecutor().execute(() -> result.completeExceptionally(why));
    }
  }

  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(
      HttpRequest request, BodyHandler<T> handler) {
    CompletableFuture<HttpResponse<T>> result = new CompletableFuture<>();
    Pool used;
    synchronized (this) {
      used = current();
      used.underWay.put(result, request.uri());
    }
    used.send(request, handler, result);
    return result;
  }

  /** HTTP/1.1 has no pushes. */
  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(
      HttpRequest request, BodyHandler<T> handler, PushPromiseHandler<T> pushes) {
    return sendAsync(request, handler);
  }

  @Override
  public <T> HttpResponse<T> send(HttpRequest request, BodyHandler<T> handler)
      throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<T>> reply = sendAsync(request, handler);
    try {
      return ClusterApi.await(reply);
    } finally {
      reply.cancel(true);
    }
  }

  /** From Java 21 on, this and {@link #close} override methods that would do nothing. */
  public synchronized void shutdownNow() {
    closed = true;
    pool.close();
    retired.forEach(Pool::close);
  }

  public void close() {
    shutdownNow();
  }

  @Override
  public Optional<CookieHandler> cookieHandler() {
    return current().http.cookieHandler();
  }

  @Override
  public Optional<Duration> connectTimeout() {
    return current().http.connectTimeout();
  }

  @Override
  public Redirect followRedirects() {
    return current().http.followRedirects();
  }

  @Override
  public Optional<ProxySelector> proxy() {
    return current().http.proxy();
  }

  @Override
  public SSLContext sslContext() {
    return current().http.sslContext();
  }

  @Override
  public SSLParameters sslParameters() {
    return current().http.sslParameters();
  }

  @Override
  public Optional<Authenticator> authenticator() {
    return current().http.authenticator();
  }

  @Override
  public HttpClient.Version version() {
    return current().http.version();
  }

  @Override
  public Optional<Executor> executor() {
    return current().http.executor();
  }
}
