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

/** FRR 10.3 leaves removals out of FPM. Its routers may or may not send their kernels' routes. */
class Frr10Test {
  private static Answer after(String step, boolean listed) throws IOException {
    return new RecordedFabric("frr/frr-10.3.txt.gz", listed).through(step).why();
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
    Answer answer = after(step, true);

    assertThat(causes(answer)).containsExactly(cause);
    assertThat(losesNow(answer)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"discard-removed", "address-removed", "rack-plugged-in", "links-repaired"})
  void andEndsWhenTheKernelSaysSo(String step) throws IOException {
    Answer answer = after(step, true);

    assertThat(answer.loss().ended()).isNotNull();
    assertThat(answer.context().unmodelled()).noneMatch(each -> each.text().contains("route("));
  }

  @ParameterizedTest
  @ValueSource(strings = {"discard-removed", "address-removed"})
  void withoutItsListingARouteThatMayHaveGoneIsNotBlamed(String step) throws IOException {
    Answer answer = after(step, false);

    assertThat(losesNow(answer)).as("%s", answer.loss()).isFalse();
    assertThat(answer.complete()).isFalse();
    assertThat(answer.context().unmodelled())
        .anyMatch(each -> each.text().contains("send its kernel's routes"));
  }

  @Test
  void aSubnetThatComesBackIsKnownByItsLineThoughItsNextHopIsNeverSent() throws IOException {
    assertThat(
            new RecordedFabric("frr/frr-10.3.txt.gz", false)
                .through("rack-plugged-in")
                .history
                .export("b"))
        .filteredOn(record -> record.op().adds() && record.tuple().relation().equals("route"))
        .filteredOn(record -> record.tuple().prefix("dst").toString().startsWith("10.0.1."))
        .isNotEmpty()
        .allMatch(record -> record.tuple().text("action").equals("local"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFailedLinkLeavesItsGroupThoughFpmCallsThatWhole(boolean listed) throws IOException {
    RecordedFabric fabric = new RecordedFabric("frr/frr-10.3.txt.gz", listed);

    assertThat(fabric.through("unnumbered-link-fails").history.export("a"))
        .filteredOn(record -> record.op().removes() && record.tuple().relation().equals("member"))
        .anyMatch(record -> record.tuple().text("next").equals("y"));
    assertThat(losesNow(fabric.why())).as("%s", fabric.why().loss()).isFalse();
  }

  @Test
  void failedLinksAreNamedWhetherNumberedOrNot() throws IOException {
    Answer answer = after("numbered-link-fails", true);

    assertThat(causes(answer)).containsExactlyInAnyOrder("link_down [a, x]", "link_down [a, y]");
    assertThat(answer.complete()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "discard-added",
        "discard-removed",
        "address-added",
        "address-removed",
        "rack-unplugged",
        "rack-plugged-in",
        "numbered-link-fails",
        "links-repaired"
      })
  void listingsAloneGiveTheSameAnswer(String step) throws IOException {
    Answer alone = RecordedFabric.withoutFpm("frr/frr-10.3.txt.gz").through(step).why();
    Answer both = after(step, true);

    assertThat(causes(alone)).isNotEmpty().containsExactlyInAnyOrderElementsOf(causes(both));
    assertThat(losesNow(alone)).isEqualTo(losesNow(both));
    assertThat(alone.complete()).isEqualTo(both.complete());
  }

  @Test
  void withoutAListingOnlyTheUnnumberedOneIs() throws IOException {
    Answer answer = after("numbered-link-fails", false);

    assertThat(causes(answer)).doesNotContain("link_down [a, x]");
    assertThat(answer.complete()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "FRRouting 8.4.4, NONE",
    "FRRouting 10.1.3, NONE",
    "FRRouting 10.2.1, DEAD_NEXT_HOPS",
    "FRRouting 10.3, SUBNETS_TOO",
    "FRRouting 10.4.1, SUBNETS_TOO",
    "FRRouting 10.4.2, KERNEL_ROUTES_TOO",
    "FRRouting 10.10, KERNEL_ROUTES_TOO",
    "something else, KERNEL_ROUTES_TOO"
  })
  void onlyReleasesThatAreKnownToReportEveryRemovalAreTrusted(String release, Omissions omissions) {
    assertThat(Omissions.of(release)).isEqualTo(omissions);
  }
}
