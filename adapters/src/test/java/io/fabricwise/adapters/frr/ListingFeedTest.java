package io.fabricwise.adapters.frr;

import static io.fabricwise.model.Times.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import io.fabricwise.adapters.Drain;
import io.fabricwise.adapters.frr.KernelTables.Listed;
import io.fabricwise.adapters.frr.ListingFeed.Listing;
import io.fabricwise.adapters.lab.frr.FrrDaemons;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ListingFeedTest {
  private final Socket router;
  private final Drain adapter;
  private final ListingFeed feed;
  private long now;
  private final KernelTables tables = new KernelTables(() -> now);

  ListingFeedTest() throws IOException {
    try (ServerSocketChannel server =
        ServerSocketChannel.open()
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      router = new Socket(server.socket().getInetAddress(), server.socket().getLocalPort());
      adapter = Drain.start(server.accept(), new Semaphore(1 << 20));
    }
    feed = new ListingFeed(adapter, () -> now);
  }

  @AfterEach
  void close() throws IOException {
    router.close();
    adapter.close();
  }

  private static byte[] madeAt(String uptime, byte[]... routes) {
    byte[] line = (uptime + "\n").getBytes(UTF_8);
    return Bytes.concat(line, Frames.wholeListing(routes), line);
  }

  /** Returns the first that is passed on. */
  private Listing arrive(int second, byte[]... listings) throws IOException {
    router.getOutputStream().write(Bytes.concat(listings));
    assertThat(adapter.await(Duration.ofMinutes(1))).isTrue();
    now = second * SECOND;
    Listing listing = requireNonNull(feed.next());
    tables.add("leaf", listing, now);
    return listing;
  }

  private Listed latest() {
    return requireNonNull(tables.latest("leaf", now));
  }

  @Test
  void listingsThatKeepComingEverLaterSpeakOnlyForWhenTheyWereMade() throws IOException {
    arrive(0, madeAt("700.00"));
    arrive(2, madeAt("701.00"));
    arrive(4, madeAt("702.00"));

    assertThat(latest().time()).isEqualTo(2 * SECOND);
    assertThat(latest().through()).isLessThan(2 * SECOND);
    assertThatThrownBy(() -> arrive(14, madeAt("703.00"))).hasMessageContaining("gap");
  }

  @Test
  void aWaitOfSomeSecondsIsAGapOnlyIfARouteChanged() throws IOException {
    arrive(0, madeAt("700.00"));
    Listed first = latest();
    arrive(6, madeAt("701.00"));
    arrive(6, madeAt("702.00", Frames.blackhole(Prefix.ANY_V4, Frames.KERNEL)));

    Listed unchanged = requireNonNull(tables.after("leaf", first, now));
    assertThatThrownBy(() -> tables.after("leaf", unchanged, now)).hasMessageContaining("gap");
  }

  @Test
  void noneOfThoseThatComeAtOnceIsSkipped() throws IOException {
    arrive(0, madeAt("700.00"));
    Listed first = latest();
    arrive(2, madeAt("700.50"));
    arrive(2, madeAt("702.00"));

    assertThat(tables.after("leaf", first, now)).extracting(Listed::time).isEqualTo(SECOND / 2);
  }

  private static byte[] discard(String prefix) {
    return Frames.blackhole(Prefix.parse(prefix), Frames.KERNEL);
  }

  /** N9023. */
  @ParameterizedTest
  @CsvSource({
    "2001:db8:1::/64, 701.05, 2",
    "2001:db8:1::/64, 701.80, 1",
    "10.0.1.0/24, 701.05, 1",
  })
  void anIpv6RouteThatIsBackAtOnceWasOnlySkipped(String prefix, String back, int routes)
      throws IOException {
    byte[] other = discard("2001:db8:2::/64");
    arrive(0, madeAt("700.00", other, discard(prefix)));

    Listing lacking =
        arrive(
            2,
            madeAt("701.00", other),
            madeAt("701.02", other),
            madeAt(back, other, discard(prefix)));

    assertThat(lacking.table().size()).isEqualTo(routes);
  }

  /** A listing during which the kernel counted the removal of an IPv6 route. */
  private static byte[] spoiltAt(String uptime, byte[]... routes) {
    return Bytes.concat(
        (uptime + " 0009\n").getBytes(UTF_8),
        Frames.wholeListing(routes),
        (uptime + " 000a\n").getBytes(UTF_8));
  }

  /** The script was held up just after the listing that skipped it. */
  @Test
  void soWasOneThatIsBackInALateListing() throws IOException {
    byte[] route = discard("2001:db8:1::/64");
    arrive(0, madeAt("700.00 0009", route));

    Listing lacking =
        arrive(2, spoiltAt("701.00"), spoiltAt("701.40"), madeAt("701.45 000a", route));

    assertThat(lacking.table().size()).isOne();
  }

  @Test
  void aListingThatNoRemovalMetIsBelievedAtOnce() throws IOException {
    byte[] route = discard("2001:db8:1::/64");
    arrive(0, madeAt("700.00 0009", route));

    assertThat(arrive(2, madeAt("701.00 000a"), madeAt("701.05 000a", route)).table().size())
        .isZero();
  }

  @Test
  void aSpoiltListingThatNoneFollowsIsAGap() throws IOException {
    arrive(0, madeAt("700.00 0009", discard("2001:db8:1::/64")));

    assertThatThrownBy(() -> arrive(4, spoiltAt("701.00"))).hasMessageContaining("gap");
  }

  @Test
  void oneThatStaysAwayIsDatedByTheFirstListingWithoutIt() throws IOException {
    arrive(0, madeAt("700.00", discard("2001:db8:1::/64")));

    assertThat(arrive(2, madeAt("701.00"), madeAt("701.10")).table().size()).isZero();
    assertThat(latest().time()).isEqualTo(SECOND);
    assertThat(requireNonNull(feed.next()).ageMicros()).isEqualTo(9 * SECOND / 10);
  }

  @Test
  void aPauseOfTheScriptIsAGap() throws IOException {
    arrive(0, madeAt("700.00"));
    Listed first = latest();
    arrive(4, madeAt("704.00"));

    assertThatThrownBy(() -> tables.after("leaf", first, now)).hasMessageContaining("gap");
  }

  @Test
  void soIsTheEndOfItsConnectionWhoseLastListingRestatesNothing() throws IOException {
    arrive(0, madeAt("700.00"));
    Listed last = latest();

    tables.ended("leaf");

    assertThatThrownBy(() -> tables.after("leaf", last, now)).hasMessageContaining("gap");
    assertThat(tables.latest("leaf", now)).isNull();
  }

  @Test
  void ofABacklogAtTheStartOnlyTheLastCounts() throws IOException {
    arrive(9, madeAt("700.00"), madeAt("701.00"), madeAt("702.00"));

    assertThat(adapter.isCaughtUp()).isTrue();
  }

  @Test
  void oneWithoutAnUptimeThatHasWaitedIsAGap() throws IOException {
    assertThat(arrive(0, Frames.wholeListing()).ageMicros()).isZero();

    assertThatThrownBy(() -> arrive(2, Frames.wholeListing())).hasMessageContaining("gap");
  }

  @ParameterizedTest
  @ValueSource(strings = {"7", "7e9.0", "1.00 2.00", "123456789012345678901234567890.00"})
  void whatIsNoUptimeIsRefused(String line) {
    assertThatThrownBy(() -> arrive(0, madeAt(line))).isInstanceOf(BadInputException.class);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theScriptsUptimesStayWholeInAFloodOfChanges() throws IOException {
    String script =
        "ip() { [ $1 = route ] || exec yes changed; printf '\\x24\\x12\\x31\\x45'; }\n"
            + Resources.toString(Resources.getResource(FrrDaemons.class, "send-routes.sh"), UTF_8);
    try (ServerSocketChannel server =
        ServerSocketChannel.open()
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      String host = server.socket().getInetAddress().getHostAddress();
      Process sender =
          new ProcessBuilder(
                  "bash", "-c", script, "send", host, "" + server.socket().getLocalPort())
              .start();
      try (Drain socket = Drain.start(server.accept(), new Semaphore(1 << 20))) {
        ListingFeed listings = new ListingFeed(socket, () -> 0);
        for (int i = 0; i < 10; i++) {
          assertThat(listings.next()).isNotNull();
        }
      } finally {
        List<ProcessHandle> parts = sender.descendants().toList();
        sender.destroyForcibly();
        parts.forEach(ProcessHandle::destroyForcibly);
      }
    }
  }
}
