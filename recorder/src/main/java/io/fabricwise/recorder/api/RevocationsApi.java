package io.fabricwise.recorder.api;

import static io.fabricwise.recorder.access.Replies.json;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import io.fabricwise.model.api.Revoked;
import io.fabricwise.model.codec.Json;
import io.fabricwise.recorder.access.Revocations;
import io.fabricwise.recorder.access.SignOuts;
import java.util.List;
import java.util.Set;

/** The routes by which an admin revokes credentials, and nodes tell each other. */
final class RevocationsApi {
  private final Revocations revocations;

  RevocationsApi(Revocations revocations) {
    this.revocations = revocations;
  }

  /** They need different threads, because an admin's request waits for the peers'. */
  void addTo(Routes admins, Routes peers) {
    admins.post("revocations", (_, body) -> revoke(Json.read(body, Revoked.class)));
    peers.serve("revocations", Set.of(), _ -> json(HttpStatus.OK, revocations.all()));
    peers.post(
        SignOuts.ROUTE,
        (_, body) ->
            json(
                HttpStatus.OK,
                revocations
                    .signOuts()
                    .merge(Json.readReply(body, SignOuts.Ended.class).sessions())));
    for (String route : List.of("peer/revocations", Revocations.BY_SHARDS)) {
      peers.post(
          route,
          (_, body) -> json(HttpStatus.OK, revocations.merge(Json.read(body, Revoked.class))));
    }
  }

  private HttpResponse revoke(Revoked revoked) {
    if (!revocations.revoke(revoked)) {
      throw new Routes.NotNowException(
          "too few nodes answer, or have room on disk, to be sure of the revocation: repeat it");
    }
    return json(HttpStatus.OK, revocations.all());
  }
}
