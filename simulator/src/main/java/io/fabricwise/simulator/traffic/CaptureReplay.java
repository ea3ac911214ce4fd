package io.fabricwise.simulator.traffic;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Train;
import io.fabricwise.simulator.capture.Capture;
import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.scenario.ScenarioException;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/** A capture's packets, timed from its first and with addresses in the fabric. One thread's. */
final class CaptureReplay {
  record Packet(double seconds, Header header, int length, int ipId) {}

  private final Path file;
  private final int racks;
  private final Capture capture;
  private final long firstMicros;
  private Optional<Capture.Packet> next;

  /** Reads the whole file once, so that a damaged one stops the run before it starts. */
  CaptureReplay(Path file, int racks) {
    this.file = file;
    this.racks = racks;
    try {
      long earliest = Long.MAX_VALUE;
      try (InputStream in = open()) {
        Capture whole = new Capture(in);
        for (var each = whole.next(); each.isPresent(); each = whole.next()) {
          earliest = Math.min(earliest, each.get().micros());
        }
      }
      if (earliest == Long.MAX_VALUE) {
        throw new BadInputException(
            "it holds no IP packet on Ethernet, raw IP or a loopback or Linux cooked link");
      }
      firstMicros = earliest;
      capture = new Capture(open());
      next = capture.next();
    } catch (IOException | BadInputException e) {
      throw unreadable(e);
    }
  }

  private InputStream open() throws IOException {
    return new BufferedInputStream(Files.newInputStream(file));
  }

  private ScenarioException unreadable(Exception e) {
    return new ScenarioException(
        file + ": " + (e instanceof NoSuchFileException ? "no such file" : e.getMessage()));
  }

  /** The next packet, if it is due by this second of the run. */
  Optional<Packet> due(double seconds) {
    Optional<Packet> packet = next.map(this::inFabric).filter(each -> each.seconds() <= seconds);
    try {
      next = packet.isPresent() ? capture.next() : next;
    } catch (IOException | BadInputException e) {
      throw unreadable(e);
    }
    return packet;
  }

  void close() {
    try {
      capture.close();
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  private Packet inFabric(Capture.Packet packet) {
    Header real = packet.ip().header();
    return new Packet(
        (packet.micros() - firstMicros) / 1e6,
        new Header(
            inFabric(real.src()),
            inFabric(real.dst()),
            real.protocol(),
            real.srcPort(),
            real.dstPort()),
        Math.clamp(packet.length(), 0, Train.MAX_LENGTH),
        packet.ip().id());
  }

  /** An address of one of the racks stays. Any other keeps its last byte, in its subnet's rack. */
  private Prefix inFabric(Prefix address) {
    int own = address.v6() ? -1 : Addresses.rackOf(address.v4Address());
    if (own >= 0 && own < racks) {
      return address;
    }
    long subnet = address.withLength(address.v6() ? 64 : 24).high();
    int host = (int) (address.v6() ? address.low() : address.v4Address()) & 0xff;
    return Addresses.rack(Math.floorMod(HashCommon.murmurHash3(subnet), racks)).host(host);
  }
}
