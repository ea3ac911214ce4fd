package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.counts.DropBounds;
import io.fabricwise.diagnosis.loss.counts.Traffic;
import io.fabricwise.diagnosis.loss.counts.Use;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.Reason;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Ports;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who uses a shut port, and whose a switch's drops are. */
class TrafficTest extends FilterCase {
  private static final long OPEN = Long.MAX_VALUE;
  private static final Known<Use> UNTOLD =
      new Known<>(Use.UNKNOWN, List.of(MissingEvidence.of("tor-2", Reason.UNRECORDED)));

  private static HeaderSet port(int port) {
    return new HeaderSet(List.of(new HeaderSpace(rack(0), rack(2), new Ports.One(port))));
  }

  private Traffic since(double since) {
    return RandomTrafficTest.traffic(fabric.through(110), since);
  }

  private Known<Use> use(int port, double shutAt) {
    return since(90).use(port(port), micros(shutAt), OPEN);
  }

  private DropBounds drops(int port) {
    return RandomTrafficTest.drops(fabric.through(110), port(port));
  }

  private Loss.Share share(int port, double shutAt) {
    return since(5).share(port(port), _ -> true, micros(shutAt), micros(100), 0.5, true);
  }

  @Test
  void aPortStaysInUseOnceItsClientsHaveGivenUp() {
    shut(10, "tor-2", 443);
    drop("tor-2", 0, 10, 0);
    drop("tor-2", 10, 13, 500);
    drop("tor-2", 13, 105, 0);

    assertThat(use(443, 10)).isEqualTo(Known.fully(Use.IN_USE));
  }

  @Test
  void evenDaysLater() {
    shut(10, "tor-2", 443);
    drop("tor-2", 0, 10, 0);
    drop("tor-2", 10, 13, 500);
    int later = 5 * 86_400;
    drop("tor-2", later - 100, later, 0);

    Traffic traffic =
        Scope.resolve(
            new Marks(fabric.through(later + 10)),
            Question.of("0", "2").during(TinyFabric.instant(later - 50), TinyFabric.instant(later)),
            scope -> new Traffic(scope.counts(), micros(later)),
            _ -> null);

    assertThat(traffic.use(port(443), 0, OPEN).value()).isEqualTo(Use.IN_USE);
  }

  @Test
  void oneThatWasSilentFromTheStartIsUnused() {
    shut(10, "tor-2", 23);
    drop("tor-2", 0, 105, 0);

    assertThat(use(23, 10)).isEqualTo(Known.fully(Use.UNUSED));
  }

  @Test
  void unlessTooFewPacketsCameThatWay() {
    shut(97, "agg-0-0", 23);
    drop("agg-0-0", 0, 105, 0);

    assertThat(use(23, 97)).isEqualTo(Known.fully(Use.UNKNOWN));
  }

  @Test
  void dropsThatBeginWithOneDenyAreNotThoseOfASilentOne() {
    shut(1, "tor-2", 23);
    shut(20, "tor-2", 443);
    drop("tor-2", 0, 20, 0);
    drop("tor-2", 20, 105, 300);

    assertThat(use(23, 1).value()).isEqualTo(Use.UNUSED);
    assertThat(drops(443)).isEqualTo(new DropBounds(24_000, 24_000));
    assertThat(share(443, 20)).isEqualTo(new Loss.Share(0.3, Loss.Evidence.OBSERVED, null));
  }

  @Test
  void unlessTheirPacketsShowThatTheyAre() {
    shut(1, "tor-2", 23);
    shut(20, "tor-2", 443);
    drop("tor-2", 0, 20, 0);
    drop("tor-2", 20, 105, 300);
    recordDenied(23, 20, 105);

    assertThat(use(23, 1).value()).isEqualTo(Use.IN_USE);
    assertThat(use(443, 20).value()).isEqualTo(Use.UNUSED);
    assertThat(drops(443)).isEqualTo(DropBounds.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCounterThatDoesNotStepWithASecondDenyShowsNothingOfIt(int noise) {
    shut(1, "tor-2", 5432);
    shut(20, "tor-2", 23);
    for (int second = 1; second < 105; second++) {
      drop("tor-2", second, second + 1, 100 + noise * (second * 7 % 11));
    }

    assertThat(use(23, 20)).isEqualTo(UNTOLD);
    assertThat(share(23, 20).evidence()).isEqualTo(Loss.Evidence.PREDICTED);
  }

  @Test
  void aStepShowsItInUseButDividesNothing() {
    shut(1, "tor-2", 5432);
    shut(20, "tor-2", 443);
    drop("tor-2", 1, 20, 100);
    drop("tor-2", 20, 105, 400);

    assertThat(use(443, 20)).isEqualTo(Known.fully(Use.IN_USE));
    assertThat(drops(443).least()).isZero();
    assertThat(share(443, 20).bounds()).isEqualTo(new Loss.Bounds(0, 0.4));
    assertThat(share(5432, 1)).isEqualTo(new Loss.Share(0.1, Loss.Evidence.OBSERVED, null));
  }

  @Test
  void aFewStraysAfterASilenceShowNothing() {
    shut(1, "tor-2", 5432);
    shut(20, "tor-2", 23);
    for (int second = 1; second < 105; second++) {
      drop("tor-2", second, second + 1, second % 21 == 0 ? 1 : 0);
    }

    assertThat(use(23, 20)).isEqualTo(UNTOLD);
  }
}
