package io.fabricwise.recorder.api;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.recorder.streams.Streams;

/**
 * Marks each reply of a node that did not hear most of its cluster, whatever its route or status.
 */
record CutOffMark(Streams node) implements DecoratingHttpServiceFunction {
  @Override
  public HttpResponse serve(HttpService next, ServiceRequestContext context, HttpRequest request)
      throws Exception {
    boolean wasCutOff = !Majority.isHeardBy(node);
    return next.serve(context, request)
        .mapHeaders(
            headers ->
                wasCutOff || !Majority.isHeardBy(node)
                    ? headers.toBuilder().set(ClusterApi.CUT_OFF_HEADER, "true").build()
                    : headers);
  }
}
