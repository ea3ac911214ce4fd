package io.fabricwise.adapters.frr;

import static io.fabricwise.adapters.frr.FeedsTest.capture;
import static io.fabricwise.adapters.frr.FeedsTest.stream;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.adapters.bmp.BmpMessage;
import io.fabricwise.adapters.config.ConfigSource;
import io.fabricwise.adapters.config.ConfigWatcher;
import io.fabricwise.adapters.fpm.Fib;
import io.fabricwise.adapters.fpm.KernelTable;
import io.fabricwise.agent.Agent;
import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.rules.lang.Declaration;
import io.fabricwise.rules.lang.Program;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.Set;

class FrrFuzzTest extends FuzzSuite {
  private static final String CONFIG =
      """
      frr defaults traditional
      snmp-server community public
      keys:
        - one
      interface eth0
       ip address 10.0.0.1/31
       shutdown
      ip route 10.1.0.0 255.255.0.0 10.0.0.0 eth0 tag 5 200
      ip prefix-list A seq 5 permit 10.0.0.0/8 ge 16 le 24
      route-map M deny 10
       match ip address prefix-list A
      router bgp 1.10
       no bgp network import-check
       neighbor 10.0.0.0 remote-as 65001
       neighbor 10.0.0.0 password secret
       address-family ipv4 unicast
        network 10.2.0.0/24
        redistribute static route-map M
        neighbor 10.0.0.0 route-map M in
       exit-address-family
      """;

  @Override
  protected List<Target> targets() {
    byte[] inline = Frames.route(Prefix.ANY_V4, Frames.BGP, List.of(Prefix.parse("10.0.0.1")));
    Program program = BgpProgram.load();
    return List.of(
        Target.of(
            "kernel-routes",
            input -> readAll(input, in -> Fib.of(KernelTable.read(in))),
            () -> List.of(Frames.wholeListing(inline, Frames.citing(7, inline)))),
        Target.of("bmp", FrrFuzzTest::readBmp, () -> List.of(capture("bmp"))),
        Target.of(
                "frr-config",
                file -> readConfig(file, program),
                () -> List.of(CONFIG.getBytes(UTF_8)))
            .slow());
  }

  private static void readBmp(byte[] input) throws IOException {
    readAll(input, BmpMessage::read);
  }

  private interface Message {
    void read(DataInputStream in) throws IOException;
  }

  private static void readAll(byte[] input, Message message) throws IOException {
    try {
      for (DataInputStream in = stream(input); in.available() > 0; ) {
        message.read(in);
      }
    } catch (EOFException e) {
      throw new BadInputException("the connection ended inside a message", e);
    }
  }

  /** No file may be refused, since that would stop the recording of all the others. */
  private static void readConfig(byte[] file, Program program) throws IOException {
    ConfigSource.Revision revision = new ConfigSource.Revision("", "");
    ConfigSource source = () -> List.of(new ConfigSource.Edit("r1.conf", file, revision));
    Agent agent = Agent.into(new MemoryHistory(), Times.parse("2027-01-04T10:00:00Z"));
    try {
      for (ConfigWatcher.Change change :
          ConfigWatcher.begin(
                  () -> agent.device("config"), source, new FrrDialect(Set.of("r1")), agent::now)
              .statements()) {
        Declaration declared = program.declarations().get(change.tuple().relation());
        if (declared != null) {
          assertThat(declared.row("config", change.tuple())).isNotNull();
        }
      }
    } catch (BadInputException e) {
      throw new AssertionError(e);
    }
  }
}
