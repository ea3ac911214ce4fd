package io.fabricwise.recorder.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.api.Problem;
import io.fabricwise.model.codec.Json;

/** JSON replies, for the gate and the routes behind it. */
public final class Replies {
  private Replies() {}

  /** Bytes are taken as JSON that is already written. */
  public static HttpResponse json(HttpStatus status, Object body) {
    return HttpResponse.of(
        status,
        MediaType.JSON_UTF_8,
        body instanceof byte[] written ? written : Json.write(body).getBytes(UTF_8));
  }

  public static HttpResponse problem(HttpStatus status, String message) {
    return json(status, new Problem(message));
  }

  /** That mostly ends within a second or two, so a client that has no other node tries again. */
  public static HttpResponse catchingUp() {
    return tryAgain("this node is catching up: ask another");
  }

  /** Only for a caller that has offered to ask another node. */
  public static HttpResponse handOn() {
    return problem(HttpStatus.SERVICE_UNAVAILABLE, "this node would be slow just now: ask another")
        .mapHeaders(headers -> headers.toBuilder().add(ClusterApi.HAND_ON_HEADER, "true").build());
  }

  static HttpResponse outOfTouch() {
    return tryAgain(
        "this node does not hear most of its cluster, and may have missed a revocation: ask another");
  }

  private static HttpResponse tryAgain(String why) {
    return problem(HttpStatus.SERVICE_UNAVAILABLE, why)
        .mapHeaders(headers -> headers.toBuilder().addInt(HttpHeaderNames.RETRY_AFTER, 1).build());
  }

  public static HttpResponse busy(long retryAfterSeconds) {
    return problem(
            HttpStatus.SERVICE_UNAVAILABLE,
            "too many requests are waiting: try again in " + retryAfterSeconds + " s")
        .mapHeaders(
            headers ->
                headers.toBuilder()
                    .addLong(HttpHeaderNames.RETRY_AFTER, retryAfterSeconds)
                    .add(ClusterApi.BUSY_HEADER, "true")
                    .build());
  }

  public static HttpResponse starting() {
    return problem(
        HttpStatus.SERVICE_UNAVAILABLE, "this node has not yet heard from most of its cluster");
  }
}
