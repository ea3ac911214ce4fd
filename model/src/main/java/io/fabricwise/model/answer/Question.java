package io.fabricwise.model.answer;

import static io.fabricwise.model.Checks.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.packet.IpProtocol;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * "Why did packets from {@code src} stop reaching {@code dst}?" A rack is {@code 17}, {@code
 * rack17}, {@code rack-17} or an address in it.
 *
 * @param since the default is 15 minutes before the end
 * @param until the default is now
 * @param port only packets to this port
 * @param protocol only packets of the IP protocol with this number
 * @param srcHost only packets from this address or prefix in the source rack
 * @param dstHost likewise in the destination rack
 * @param working the flow to compare with, instead of the one found automatically
 * @param asked what "now" means without {@code until}, on the cluster's clock. The node sets it,
 *     and the default is when the diagnosis starts
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Question(
    String src,
    String dst,
    @Nullable Instant since,
    @Nullable Instant until,
    @Nullable Integer port,
    @Nullable Integer protocol,
    @Nullable Prefix srcHost,
    @Nullable Prefix dstHost,
    @Nullable Reference working,
    @Nullable Instant asked) {

  /** A flow that works. Without {@code at}, it is traced at the moment being diagnosed. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Reference(String src, String dst, @Nullable Instant at) {
    public Reference {
      require(src != null && dst != null, "a working flow needs a src and a dst");
    }
  }

  public Question {
    require(src != null && dst != null, "a question needs a src and a dst");
    require(
        since == null || until == null || !since.isAfter(until),
        "the window ends (%s) before it begins (%s)",
        until,
        since);
    require(port == null || (port >= 1 && port <= 65_535), "a port is 1 to 65535, not %s", port);
    if (protocol != null) {
      require(
          protocol > IpProtocol.ANY && protocol <= IpProtocol.LAST,
          "a protocol is 1 to 255, not %s",
          protocol);
      require(
          port == null || IpProtocol.hasPorts(protocol),
          "%s has no ports: leave out the port or the protocol",
          IpProtocol.name(protocol));
    }
  }

  /** About every protocol. */
  public Question(
      String src,
      String dst,
      @Nullable Instant since,
      @Nullable Instant until,
      @Nullable Integer port,
      @Nullable Prefix srcHost,
      @Nullable Prefix dstHost,
      @Nullable Reference working,
      @Nullable Instant asked) {
    this(src, dst, since, until, port, null, srcHost, dstHost, working, asked);
  }

  public static Question of(String src, String dst) {
    return new Question(src, dst, null, null, null, null, null, null, null);
  }

  public Question during(@Nullable Instant newSince, @Nullable Instant newUntil) {
    return new Question(
        src, dst, newSince, newUntil, port, protocol, srcHost, dstHost, working, asked);
  }

  public Question during(Window window) {
    return during(window.since(), window.until());
  }

  public Question narrowed(@Nullable Integer newPort, @Nullable Prefix from, @Nullable Prefix to) {
    return new Question(src, dst, since, until, newPort, protocol, from, to, working, asked);
  }

  /** Only about one IP protocol, such as {@link IpProtocol#TCP}. */
  public Question forProtocol(int number) {
    return new Question(src, dst, since, until, port, number, srcHost, dstHost, working, asked);
  }

  public Question comparedWith(Reference flow) {
    return new Question(src, dst, since, until, port, protocol, srcHost, dstHost, flow, asked);
  }

  public Question askedAt(Instant moment) {
    return new Question(src, dst, since, until, port, protocol, srcHost, dstHost, working, moment);
  }
}
