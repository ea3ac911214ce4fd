package io.fabricwise.recorder.access;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.api.SignInLink;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The HTTP side of {@link Sessions}. The page sends its secret in a header, never in a cookie, so
 * another site cannot borrow it, and the page can take it to another node.
 */
final class SignIn {
  static final String LINKS = "/v1/links";
  static final String SESSION = "/v1/session";
  static final String SIGN_OUT = "/v1/session/end";

  private static final String BEARER = "Bearer ";

  private final Sessions sessions;
  private final SignOuts signOuts;

  /** A sign-out waits for the peers. */
  private final ExecutorService ending =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(64),
          Thread.ofPlatform().name("sign-outs").daemon().factory());

  SignIn(Sessions sessions, SignOuts signOuts) {
    this.sessions = sessions;
    this.signOuts = signOuts;
  }

  void addTo(ServerBuilder server) {
    server.route().post(LINKS).build(this::link);
    server.route().post(SESSION).build((_, request) -> session(request));
    server.route().post(SIGN_OUT).build(this::signOut);
  }

  /** The ticket is in the fragment, which reaches no log, and no chat program's link preview. */
  private HttpResponse link(ServiceRequestContext context, HttpRequest request) {
    Sessions.Ticket ticket = sessions.issue(Gate.callerOf(context));
    return Replies.json(
        HttpStatus.OK,
        new SignInLink(
            "https://" + request.authority() + "/#ticket=" + ticket.secret(), ticket.expires()));
  }

  private HttpResponse session(HttpRequest request) throws IOException, GeneralSecurityException {
    return sessions
        .redeem(secret(request))
        .map(token -> Replies.json(HttpStatus.OK, Map.of("token", token)))
        .orElseGet(
            () ->
                Replies.problem(HttpStatus.UNAUTHORIZED, "this link has been used or has expired"));
  }

  /** It takes a session that is signed out here already, so that it can be repeated. */
  private HttpResponse signOut(ServiceRequestContext context, HttpRequest request) {
    Caller session = holder(context, request).orElse(null);
    if (session == null) {
      return Replies.problem(HttpStatus.UNAUTHORIZED, "there is no such session");
    }
    try {
      return HttpResponse.of(
          CompletableFuture.supplyAsync(
              () ->
                  signOuts.end(session)
                      ? Replies.json(HttpStatus.OK, Map.of())
                      : Replies.problem(
                          HttpStatus.SERVICE_UNAVAILABLE,
                          "too few nodes answer to be sure that the session has ended: repeat it"),
              ending));
    } catch (RejectedExecutionException tooMany) {
      return Replies.busy(1);
    }
  }

  /**
   * Whether a request must show a session. A browser may add a certificate to a request that
   * another site made, so one with an {@code Origin} is never known by its certificate.
   */
  static boolean isFromPage(HttpRequest request) {
    return request.headers().contains(HttpHeaderNames.AUTHORIZATION)
        || request.headers().contains(HttpHeaderNames.ORIGIN);
  }

  Optional<Caller> reader(ServiceRequestContext context, HttpRequest request) {
    return holder(context, request).filter(session -> !signOuts.contains(session));
  }

  /** Any origin may read the reply, since only a holder of the token gets more than a refusal. */
  private Optional<Caller> holder(ServiceRequestContext context, HttpRequest request) {
    context.mutateAdditionalResponseHeaders(
        headers ->
            headers
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, ClusterApi.CUT_OFF_HEADER)
                .set(HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff")
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store"));
    return sessions.holderOf(secret(request));
  }

  /** Lets the page that one node served ask another. */
  static HttpResponse preflight() {
    return HttpResponse.of(
        ResponseHeaders.builder(HttpStatus.NO_CONTENT)
            .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
            .set(
                HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
                String.join(
                    ", ",
                    "authorization",
                    ClusterApi.HELD_HEADER,
                    ClusterApi.CLOCK_HEADER,
                    ClusterApi.ASKER_HEADER))
            .build());
  }

  private static String secret(HttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    return header.startsWith(BEARER) ? header.substring(BEARER.length()) : "";
  }
}
