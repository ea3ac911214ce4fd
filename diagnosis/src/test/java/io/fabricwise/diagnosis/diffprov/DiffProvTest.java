package io.fabricwise.diagnosis.diffprov;

import static io.fabricwise.diagnosis.diffprov.Network.host;
import static io.fabricwise.model.answer.CauseRelation.EACH_SUFFICIENT;
import static io.fabricwise.model.answer.CauseRelation.JOINT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Paths;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.packet.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Incidents modelled on the five network cases of DiffProv (Chen et al., SIGCOMM 2016). */
class DiffProvTest {
  private static final String ANY = "0.0.0.0/0";
  private static final String CLIENTS = "4.3.2.0/23";
  private static final String LOWER_CLIENTS = "4.3.2.0/24";
  private static final String UPPER_CLIENTS = "4.3.3.0/24";
  private static final String SERVER = "10.1.1.0/24";
  private static final Question TO_SERVER = Question.of(CLIENTS, SERVER);

  private final Network net = new Network();

  /** The clients at s1 reach one server through s2 and s6, and another through s2, s3 and s4. */
  private RecordId sixSwitches() {
    net.chain("s1", "s2", "s3", "s4").chain("s2", "s6", "s5");
    net.rack(CLIENTS, "s1");
    net.rack("10.1.2.0/24", "s4");
    return net.rack(SERVER, "s5");
  }

  private static void assertCauses(Answer answer, CauseRelation relation, RecordId... causes) {
    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(causes);
    assertThat(answer.relation()).isEqualTo(relation);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.confirmed()).isTrue();
  }

  private static void assertLoss(Answer answer, Outcome symptom, String at, double share) {
    assertThat(answer.loss().symptom()).isEqualTo(symptom);
    assertThat(answer.loss().at()).containsExactly(at);
    assertThat(answer.loss().share()).isEqualTo(share);
  }

  private void assertDocumented(String name, Answer answer) throws IOException {
    String row = net.trees(answer).row(name);
    assertThat(Files.readAllLines(Path.of("../docs/diffprov.md")))
        .withFailMessage("docs/diffprov.md needs this row: %s", row)
        .contains(row);
  }

  @Test
  void aPrefixThatAnEditNarrowed() throws IOException {
    sixSwitches();
    net.filter("clients", "s2", 20, "permit", CLIENTS, SERVER);
    RecordId deny = net.filter("others", "s2", 10, "deny", ANY, SERVER);
    net.settle();
    RecordId edit = net.filter("clients", "s2", 20, "permit", LOWER_CLIENTS, SERVER);

    Answer answer = net.why(TO_SERVER);

    assertCauses(answer, JOINT, deny, edit);
    assertLoss(answer, Outcome.ACL_DENY, "s2", 0.5);
    assertThat(answer.verdict()).isEqualTo(Verdict.CAUSE);
    assertDocumented("1a. Narrowed by an edit", answer);
  }

  /** Removing the narrow line cures nothing: it has to be replaced by the working flow's. */
  @Test
  void aPrefixThatWasTooNarrowFromTheStart() throws IOException {
    sixSwitches();
    RecordId narrow = net.filter("clients", "s2", 20, "permit", LOWER_CLIENTS, SERVER);
    net.filter("partners", "s2", 20, "permit", "4.3.0.0/24", SERVER);
    RecordId deny = net.filter("others", "s2", 10, "deny", ANY, SERVER);

    Answer answer = net.why(TO_SERVER);

    assertCauses(answer, JOINT, narrow, deny);
    assertLoss(answer, Outcome.ACL_DENY, "s2", 0.5);
    assertThat(answer.verdict()).isEqualTo(Verdict.NEVER_WORKED);
    assertThat(net.trees(answer).failing()).doesNotContain(narrow);
    assertDocumented("1b. Too narrow from the start", answer);
  }

  @Test
  void twoAppsWhoseRulesOverlap() throws IOException {
    sixSwitches();
    net.chain("s2", "scrubber");
    net.divert("scrubber", ANY, "local", "");
    net.settle();
    RecordId overlap = net.divert("s2", "10.1.1.128/25", "next", "scrubber");

    Answer answer = net.why(TO_SERVER);

    assertCauses(answer, SINGLE, overlap);
    assertLoss(answer, Outcome.WRONG_RACK, "scrubber", 0.5);
    assertThat(answer.paths().partAt()).isEqualTo("s2");
    assertDocumented("2. Two apps overlap", answer);
  }

  @Test
  void aRuleThatExpires() throws IOException {
    RecordId specific = sixSwitches();
    net.announce("10.1.0.0/16", "s4");
    net.settle();
    RecordId expiry = net.remove(specific);

    Answer answer = net.why(TO_SERVER);

    assertCauses(answer, SINGLE, expiry);
    assertLoss(answer, Outcome.WRONG_RACK, "s4", 1);
    assertThat(answer.paths().basis()).isEqualTo(Paths.Basis.EARLIER);
    assertDocumented("3. A rule expires", answer);
  }

  @Test
  void twoFaultsOnConsecutiveHops() throws IOException {
    sixSwitches();
    net.settle();
    RecordId first = net.filter("first", "s2", 10, "deny", UPPER_CLIENTS, SERVER);
    RecordId second = net.filter("second", "s6", 10, "deny", UPPER_CLIENTS, ANY);

    Answer answer = net.why(TO_SERVER);

    assertCauses(answer, EACH_SUFFICIENT, first, second);
    assertLoss(answer, Outcome.ACL_DENY, "s2", 0.5);
    assertThat(net.trees(answer).failing()).contains(first).doesNotContain(second);
    assertDocumented("4. Two faults in a row", answer);
  }

  /** The backbone's shape, with generated tables: two core routers, and seven zones of two. */
  @Test
  void oneBadEntryInABackboneAmongTwentyOthers() throws IOException {
    List<String> routers = new ArrayList<>();
    for (int zone = 0; zone < 7; zone++) {
      routers.addAll(List.of("zone-" + zone + "-a", "zone-" + zone + "-b"));
      net.chain("core-a", "zone-" + zone + "-a", "zone-" + zone + "-b", "core-b");
    }
    net.chain("core-a", "core-b");
    List<String> subnets = new ArrayList<>();
    for (int i = 0; i < 237; i++) {
      subnets.add("172.20." + (11 + i / 8) + "." + i % 8 * 32 + "/27");
      net.rack(subnets.getLast(), routers.get(i % routers.size()));
    }
    String source = "171.64.0.0/24";
    String target = "172.20.10.32/27";
    String neighbour = "172.19.254.0/24";
    net.rack(source, "zone-0-a");
    net.rack(target, "zone-3-b");
    net.rack(neighbour, "zone-3-b");
    net.settle();

    List<String> onPath = List.of("zone-0-a", "core-a", "core-b", "zone-3-b");
    List<String> offPath = routers.stream().filter(router -> !onPath.contains(router)).toList();
    Random random = new Random(5);
    RecordId bad = null;
    for (int i = 0; i < 20; i++) {
      List<String> among = i % 2 == 0 ? onPath : offPath;
      // Half of the faults off the path are for the very same subnet.
      String prefix = i % 4 == 1 ? target : subnets.get(random.nextInt(subnets.size()));
      net.divert(among.get(i / 2 % among.size()), prefix, "discard", "");
      if (i == 9) {
        bad = net.divert("zone-3-b", target, "discard", "");
      }
    }

    Answer answer =
        net.why(
            Question.of(host(source), host(target))
                .comparedWith(new Question.Reference(host(source), host(neighbour), null)));

    assertThat(answer.paths().failing().steps()).extracting(Paths.Step::device).isEqualTo(onPath);
    assertCauses(answer, SINGLE, bad);
    assertLoss(answer, Outcome.DISCARD, "zone-3-b", 1);
    assertDocumented("5. One bad entry among 20", answer);
  }
}
