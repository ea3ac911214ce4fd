package io.fabricwise.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.api.ExportPage;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.Reason;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExportPagesTest {
  private static final String BEGAN = "2027-01-01T00:00:00.000001Z";
  private static final List<RecordId> ALL =
      Stream.of(1L, 3L)
          .flatMap(
              life -> LongStream.rangeClosed(1, 200).mapToObj(seq -> new RecordId("d", life, seq)))
          .toList();

  private static String line(RecordId id) {
    return "{\"id\":\"" + id + "\",\"value\":{\"text\":\"租户 }]\\\"\",\"n\":[1.50]}}";
  }

  /** Pages change their length part of the way, as they do where records grow. */
  private static byte[] page(RecordId from) {
    List<RecordId> rest = ALL.stream().filter(id -> id.compareTo(from) >= 0).toList();
    int length = Math.min(rest.size(), from.seq() < 90 ? 10 : 7);
    return Json.write(
            new ExportPage(
                rest.stream().limit(length).map(id -> Json.parse(line(id))).toList(),
                length < rest.size() ? rest.get(length) : null,
                from.equals(ALL.get(40)) ? Reason.EXPIRED : null,
                Instant.parse(BEGAN)))
        .getBytes(UTF_8);
  }

  @Test
  void pagesAskedAheadAreUsedOnlyWhereTheyFit() throws Exception {
    List<RecordId> asked = new ArrayList<>();
    ExportPages pages =
        new ExportPages(
            ALL.getFirst(),
            (from, began) -> {
              assertThat(began).isEqualTo(asked.isEmpty() ? "now" : BEGAN);
              asked.add(from);
              return completedFuture(page(from));
            });

    List<ExportPages.Page> read = new ArrayList<>();
    while (pages.hasNext()) {
      read.add(pages.next());
    }

    assertThat(read.stream().flatMap(page -> page.lines().stream()))
        .containsExactlyElementsOf(ALL.stream().map(ExportPagesTest::line).toList());
    assertThat(read.get(4).incomplete()).isEqualTo(Reason.EXPIRED);
    assertThat(asked.size()).isBetween(read.size() + 1, 2 * read.size());
  }
}
