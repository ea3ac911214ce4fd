package io.fabricwise.recorder.access;

import com.google.common.collect.Sets;
import com.linecorp.armeria.common.RequestHeaders;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.wire.FrameReply;
import java.util.Set;

/** Tells one agent's call of the revocations that it lacks, so that it can refuse those nodes. */
public final class RevocationNews {
  private final Gate gate;
  private final boolean wanted;
  private Set<String> told;

  public RevocationNews(Gate gate, RequestHeaders call) {
    this.gate = gate;
    Integer known = call.getInt(ClusterApi.REVOKED_HEADER);
    wanted = known != null;
    Set<String> revoked = gate.revoked();
    told = known != null && known >= revoked.size() ? revoked : Set.of();
  }

  public FrameReply addTo(FrameReply reply) {
    Set<String> revoked = gate.revoked();
    if (!wanted || revoked.size() == told.size()) {
      return reply;
    }
    Set<String> news = Sets.difference(revoked, told);
    told = revoked;
    return reply.toBuilder().addAllRevoked(news).build();
  }
}
