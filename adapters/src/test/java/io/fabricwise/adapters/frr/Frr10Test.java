package io.fabricwise.adapters.frr;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.RootCause;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults and their repairs, as routers of FRR 10.3 reported them. */
class Frr10Test {
  private static Answer after(String step) throws IOException {
    return new RecordedFabric("frr/frr-10.3.txt.gz").through(step).why();
  }

  private static List<String> causes(Answer answer) {
    return answer.causes().stream()
        .map(
            cause ->
                switch (cause) {
                  case RootCause.Event event -> event.event() + " " + event.devices();
                  case RootCause.Config line -> line.text().strip();
                  case RootCause.Entry entry -> entry.relation() + " on " + entry.device();
                  case RootCause.Controller app -> app.app();
                })
        .toList();
  }

  private static boolean losesNow(Answer answer) {
    return answer.loss() != null && answer.loss().ended() == null;
  }

  @ParameterizedTest
  @CsvSource({
    "discard-added, route on a",
    "address-added, ip address 10.0.1.129/25",
    "rack-unplugged, route_missing on bgp"
  })
  void aFaultIsNamedWhileItLasts(String step, String cause) throws IOException {
    Answer answer = after(step);

    assertThat(causes(answer)).containsExactly(cause);
    assertThat(losesNow(answer)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"discard-removed", "address-removed", "rack-plugged-in", "links-repaired"})
  void andEndsWhenTheKernelSaysSo(String step) throws IOException {
    Answer answer = after(step);

    assertThat(answer.loss().ended()).isNotNull();
    assertThat(answer.context().unmodelled()).noneMatch(each -> each.text().contains("route("));
  }

  @Test
  void aSubnetThatComesBackIsLocal() throws IOException {
    assertThat(
            new RecordedFabric("frr/frr-10.3.txt.gz")
                .through("rack-plugged-in")
                .history
                .export("b"))
        .filteredOn(record -> record.op().adds() && record.tuple().relation().equals("route"))
        .filteredOn(record -> record.tuple().prefix("dst").toString().startsWith("10.0.1."))
        .isNotEmpty()
        .allMatch(record -> record.tuple().text("action").equals("local"));
  }

  @Test
  void aFailedLinkLeavesItsGroup() throws IOException {
    RecordedFabric fabric = new RecordedFabric("frr/frr-10.3.txt.gz");

    assertThat(fabric.through("unnumbered-link-fails").history.export("a"))
        .filteredOn(record -> record.op().removes() && record.tuple().relation().equals("member"))
        .anyMatch(record -> record.tuple().text("next").equals("y"));
    assertThat(losesNow(fabric.why())).as("%s", fabric.why().loss()).isFalse();
  }

  @Test
  void failedLinksAreNamedWhetherNumberedOrNot() throws IOException {
    Answer answer = after("numbered-link-fails");

    assertThat(causes(answer)).containsExactlyInAnyOrder("link_down [a, x]", "link_down [a, y]");
    assertThat(answer.complete()).isTrue();
  }
}
