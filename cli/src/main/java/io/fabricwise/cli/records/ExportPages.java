package io.fabricwise.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.api.ExportPage;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.Reason;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * An export's pages, in order. While they are equally long it asks for the next few at once, and it
 * uses such a page only if the one before ends where that begins.
 */
final class ExportPages {
  /** What one node works on at once. */
  private static final int MOST_ASKED = 4;

  private final BiFunction<RecordId, String, Future<byte[]>> ask;
  private final Deque<Asked> asked = new ArrayDeque<>();
  private long lastStride;
  private String began = "now";

  /** An {@link ExportPage} whose lines are left as the node wrote them. */
  record Page(
      List<String> lines,
      @Nullable RecordId next,
      @Nullable Reason incomplete,
      @Nullable String began) {}

  private record Asked(RecordId from, Future<byte[]> reply) {}

  /** {@code ask} is given where a page begins, and when the export began. */
  ExportPages(RecordId first, BiFunction<RecordId, String, Future<byte[]>> ask) {
    this.ask = ask;
    askFrom(first);
  }

  boolean hasNext() {
    return !asked.isEmpty();
  }

  Page next() throws IOException, InterruptedException {
    Asked current = asked.remove();
    Page page = split(ClusterApi.await(current.reply()));
    began = Objects.requireNonNullElse(page.began(), began);
    RecordId next = page.next();
    if (!asked.isEmpty() && !asked.element().from().equals(next)) {
      asked.clear();
    }
    if (next != null) {
      if (asked.isEmpty()) {
        askFrom(next);
      }
      long stride = next.seq() - current.from().seq();
      while (stride > 0 && stride == lastStride && asked.size() < MOST_ASKED) {
        askFrom(next.withSeq(asked.getLast().from().seq() + stride));
      }
      lastStride = stride;
    }
    return page;
  }

  private void askFrom(RecordId from) {
    asked.add(new Asked(from, ask.apply(from, began)));
  }

  private static Page split(byte[] json) throws IOException {
    List<String> lines = new ArrayList<>();
    ObjectNode rest = Json.MAPPER.createObjectNode();
    try (JsonParser in = Json.MAPPER.createParser(json)) {
      in.nextToken();
      for (String field; (field = in.nextFieldName()) != null; ) {
        if (in.nextToken() != JsonToken.START_ARRAY) {
          rest.put(field, in.getValueAsString());
          continue;
        }
        while (in.nextToken() == JsonToken.START_OBJECT) {
          int start = (int) in.currentTokenLocation().getByteOffset();
          int end = (int) in.skipChildren().currentLocation().getByteOffset();
          lines.add(new String(json, start, end - start, UTF_8));
        }
      }
    }
    Page ends = Json.MAPPER.treeToValue(rest, Page.class);
    return new Page(lines, ends.next(), ends.incomplete(), ends.began());
  }
}
