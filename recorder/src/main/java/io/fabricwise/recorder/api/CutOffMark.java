package io.fabricwise.recorder.api;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.recorder.streams.member.StreamNode;

/**
 * Marks each reply of a node that did not hear most of its cluster, or cannot follow its map,
 * whatever the route or status.
 */
record CutOffMark(StreamNode node) implements DecoratingHttpServiceFunction {
  @Override
  public HttpResponse serve(HttpService next, ServiceRequestContext context, HttpRequest request)
      throws Exception {
    boolean wasCutOff = isCutOff();
    return next.serve(context, request)
        .mapHeaders(
            headers ->
                wasCutOff || isCutOff()
                    ? headers.toBuilder().set(ClusterApi.CUT_OFF_HEADER, "true").build()
                    : headers);
  }

  /** Under an old map it asks the wrong nodes, and none of them confirms anything to it. */
  private boolean isCutOff() {
    return !Majority.isHeardBy(node) || node.cannotSaveMap();
  }
}
