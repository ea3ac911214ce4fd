package io.fabricwise.recorder.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import io.fabricwise.diagnosis.memory.WorkingMemory;
import io.fabricwise.model.codec.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * JSON that may take more heap than the answer behind it. It is written in pieces, as part of its
 * question's {@link WorkingMemory}, and never copied whole. The pieces go out only as fast as the
 * reader takes them, and count among the {@link UnsentReplies} until then.
 */
final class LargeReply extends OutputStream {
  private static final int PIECE_BYTES = 64 << 10;

  private final List<HttpObject> pieces = new ArrayList<>();
  private final ByteArrayOutputStream open = new ByteArrayOutputStream();
  private final UnsentReplies.Charge charge;
  private long length;

  private LargeReply(UnsentReplies.Charge charge) {
    this.charge = charge;
  }

  /**
   * Bytes are taken as JSON that is already written. A reply of one piece is never refused.
   *
   * @param over completes when the reply has been sent, or never will be
   */
  static HttpResponse of(Object body, UnsentReplies.Charge charge, CompletableFuture<?> over) {
    try {
      return write(body, new LargeReply(charge));
    } catch (RuntimeException failed) {
      // The question may wait for its turn, and start again.
      charge.release();
      throw failed;
    } finally {
      var _ = over.whenComplete((_, _) -> charge.release());
    }
  }

  private static HttpResponse write(Object body, LargeReply reply) {
    try {
      if (body instanceof byte[] written) {
        reply.write(written);
      } else {
        Json.MAPPER.writeValue(new OutputStreamWriter(reply, UTF_8), body);
      }
    } catch (IOException e) {
      // Jackson wraps what the check throws.
      Throwables.throwIfUnchecked(Throwables.getRootCause(e));
      throw new UncheckedIOException(e);
    }
    return reply.finish();
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int count) {
    for (int done = 0, step; done < count; done += step) {
      if (open.size() == PIECE_BYTES) {
        charge.add(PIECE_BYTES);
        endPiece();
        WorkingMemory.check();
      }
      step = Math.min(count - done, PIECE_BYTES - open.size());
      open.write(bytes, offset + done, step);
    }
  }

  private void endPiece() {
    length += open.size();
    pieces.add(HttpData.wrap(open.toByteArray()));
    open.reset();
  }

  private HttpResponse finish() {
    endPiece();
    pieces.addFirst(
        ResponseHeaders.builder(HttpStatus.OK)
            .contentType(MediaType.JSON_UTF_8)
            .contentLength(length)
            .build());
    return HttpResponse.of(pieces.toArray(HttpObject[]::new));
  }
}
