package io.fabricwise.recorder.api;

import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.ServerErrorHandler;
import com.linecorp.armeria.server.ServiceConfig;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fabricwise.model.api.Problem;
import io.fabricwise.model.codec.Json;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives the errors that the HTTP library finds by itself the form of all others. */
final class ProblemPages implements ServerErrorHandler {
  /** The library still chooses the status. */
  @Override
  public @Nullable HttpResponse onServiceException(ServiceRequestContext context, Throwable cause) {
    return null;
  }

  @Override
  public @Nullable AggregatedHttpResponse renderStatus(
      @Nullable ServiceRequestContext context,
      ServiceConfig config,
      @Nullable RequestHeaders headers,
      HttpStatus status,
      @Nullable String description,
      @Nullable Throwable cause) {
    Problem problem = new Problem(Objects.requireNonNullElse(description, status.reasonPhrase()));
    return status.isError()
        ? AggregatedHttpResponse.of(status, MediaType.JSON_UTF_8, Json.write(problem))
        : null;
  }
}
