package io.fabricwise.adapters.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Times;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SharedListingTest {
  @Test
  void bridgesThatWaitedForASlowListingTakeItAndTheNextRoundMakesAnother() throws Exception {
    AtomicLong clock = new AtomicLong();
    KernelAdapter.Host slow =
        _ -> {
          clock.addAndGet(800 * Times.MILLISECOND);
          return "";
        };
    SharedListing shared = new SharedListing(slow, clock::get);

    SharedListing.Look first = shared.look();
    assertThat(shared.look()).isSameAs(first);

    clock.addAndGet(Times.SECOND);
    assertThat(shared.look().time()).isGreaterThan(first.ended());
  }
}
