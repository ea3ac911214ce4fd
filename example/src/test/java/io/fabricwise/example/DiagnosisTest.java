package io.fabricwise.example;

import static io.fabricwise.model.answer.CauseRelation.EACH_SUFFICIENT;
import static io.fabricwise.model.answer.CauseRelation.JOINT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Diagnosis has never seen this controller, and has only its citations to go by. */
class DiagnosisTest {
  private static final String BLOCK = "block old 10.0.0.0/16 -> 10.0.3.0/24 on leaf-3";
  private static final String ALLOW = "allow ours 10.0.0.0/24 -> 10.0.3.0/24 on leaf-3";
  private static final String STEER = "steer 10.0.3.0/24 from leaf-0 through spine-1";
  private static final String[] DECOYS = {
    "block guests 192.168.0.0/16 -> 10.0.3.0/24 on leaf-3",
    "block lab 10.0.0.0/24 -> 10.0.2.0/24 on leaf-0",
    "allow web 10.0.1.0/24 -> 10.0.3.0/24 port 443 on leaf-3"
  };

  private static Answer assertLikely(
      Trial trial, Outcome symptom, CauseRelation relation, String... causes) {
    Answer answer = trial.why(0, 3);
    assertThat(Trial.causes(answer)).containsExactly(causes);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict()).isEqualTo(Verdict.CAUSE);
    assertThat(answer.loss().symptom()).isEqualTo(symptom);
    assertThat(answer.relation()).isEqualTo(relation);
    assertThat(answer.confirmed()).isFalse();
    return answer;
  }

  @Test
  void harmlessChangesAreNoFault() {
    Trial trial = new Trial().add(DECOYS).deploy(Release.V1_1).down("leaf-0", "spine-0");
    trial.up("leaf-0", "spine-0").down("leaf-3", "spine-1").deploy(Release.V1_4);

    assertThat(trial.why(0, 3).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 300, 10_000})
  void anAddedBlockAmongDecoys(long millis) {
    Trial trial = new Trial().everyMillis(millis).down("leaf-0", "spine-0").deploy(Release.V1_1);
    trial.add(DECOYS[0], BLOCK, DECOYS[1]).add(DECOYS[2]).deploy(Release.V1_4);

    assertLikely(trial, Outcome.ACL_DENY, SINGLE, "line 6 added");
  }

  @Test
  void aDeployThatReplacesTheGuiltyEntryIsInnocent() {
    assertLikely(
        new Trial().add(BLOCK).deploy(Release.V1_1), Outcome.ACL_DENY, SINGLE, "line 5 added");
  }

  @Test
  void aBlockThatWasRepaired() {
    Trial trial = new Trial().add(BLOCK).add(DECOYS).remove(5).deploy(Release.V1_1);

    assertThat(assertLikely(trial, Outcome.ACL_DENY, SINGLE, "line 5 added").loss().ended())
        .isNotNull();
  }

  @Test
  void aBlockThatAnEditWidened() {
    Trial trial = new Trial(BLOCK.replace("10.0.0.0/16", "10.0.2.0/24")).edit(5, BLOCK);

    assertLikely(trial, Outcome.ACL_DENY, SINGLE, "line 5 added");
  }

  @Test
  void aBlockFromTheStartNeverWorked() {
    Answer answer = new Trial(BLOCK).deploy(Release.V1_1).why(0, 3);

    assertThat(Trial.causes(answer)).containsExactly("line 5 added");
    assertThat(answer.verdict()).isEqualTo(Verdict.NEVER_WORKED);
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 10_000})
  void aRemovedAnnouncementAmongDecoys(long millis) {
    Trial trial = new Trial().add(DECOYS).everyMillis(millis).remove(3).deploy(Release.V1_1);
    trial.remove(4).remove(5).deploy(Release.V1_4).down("leaf-1", "spine-0");

    assertLikely(trial, Outcome.NO_ROUTE, SINGLE, "line 4 removed");
  }

  @Test
  void aRemovedAnnouncementAndThenALinkOnOneOfItsPaths() {
    Trial trial = new Trial().remove(4).down("leaf-3", "spine-0");

    assertLikely(trial, Outcome.NO_ROUTE, SINGLE, "line 4 removed");
  }

  @Test
  void aRemovedAnnouncementThatWasPutBack() {
    Trial trial = new Trial().remove(4).add(DECOYS).edit(4, "announce 10.0.3.0/24 at leaf-3");

    assertLikely(trial, Outcome.NO_ROUTE, SINGLE, "line 4 removed");
  }

  @Test
  void anAnnouncementAtTheWrongLeaf() {
    Trial trial = new Trial().edit(4, "announce 10.0.3.0/24 at leaf-2");

    assertLikely(trial, Outcome.WRONG_RACK, SINGLE, "line 4 added");
  }

  @Test
  void aRemovedAllowAndTheBlockUnderIt() {
    Trial trial = new Trial().add(ALLOW).add(BLOCK).remove(5);

    assertLikely(trial, Outcome.ACL_DENY, JOINT, "line 6 added", "line 5 removed");
  }

  /** No record says which priority 1.1 would have given the allow. */
  @Test
  void aRemovedAllowIsInDoubtOnceADeployHasRenumberedTheFilters() {
    Answer answer = new Trial().add(ALLOW).add(BLOCK).remove(5).deploy(Release.V1_1).why(0, 3);
    assertThat(Trial.causes(answer)).containsExactly("line 6 added");
    assertThat(answer.missing()).containsExactly(new Missing("trellis", Reason.UNRECORDED));
  }

  @Test
  void aSteeredPrefixAndTheLinkUnderIt() {
    Trial trial = new Trial().add(STEER).add(DECOYS).down("leaf-0", "spine-1");

    assertLikely(
        trial.deploy(Release.V1_1),
        Outcome.DEAD_NEXT_HOP,
        JOINT,
        "line 5 added",
        "link_down leaf-0 spine-1");
  }

  @Test
  void aSteeredPrefixAndTheLinkBeyondItsSpine() {
    Trial trial = new Trial().add(STEER).down("leaf-3", "spine-1");

    assertLikely(trial, Outcome.NO_ROUTE, JOINT, "line 5 added", "link_down leaf-3 spine-1");
  }

  @Test
  void twoLinksThatLeaveNoSpineInCommon() {
    Trial trial = new Trial().down("leaf-0", "spine-0").down("leaf-1", "spine-1");

    assertLikely(
        trial.down("leaf-3", "spine-1"),
        Outcome.NO_ROUTE,
        JOINT,
        "link_down leaf-0 spine-0",
        "link_down leaf-3 spine-1");
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 10_000})
  void aVersionWithAWrongNextHop(long millis) {
    Trial trial = new Trial().deploy(Release.V1_1).everyMillis(millis).add(DECOYS);

    assertLikely(
        trial.deploy(Release.V1_2).remove(5), Outcome.LOOP, SINGLE, "trellis 1.2 spine_route");
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 10_000})
  void aVersionThatOmitsARoute(long millis) {
    Trial trial = new Trial().deploy(Release.V1_1).everyMillis(millis).add(DECOYS);

    assertLikely(
        trial.deploy(Release.V1_3).remove(5), Outcome.NO_ROUTE, SINGLE, "trellis 1.3 leaf_route");
  }

  @Test
  void aBugThatALaterVersionFixed() {
    Trial trial = new Trial().deploy(Release.V1_2).deploy(Release.V1_4);

    assertLikely(trial, Outcome.LOOP, SINGLE, "trellis 1.2 spine_route");
  }

  @Test
  void aBugWhoseEntriesALinkFlapRewrote() {
    Trial trial = new Trial().deploy(Release.V1_2);
    trial.down("leaf-3", "spine-0").up("leaf-3", "spine-0");

    assertLikely(trial, Outcome.LOOP, SINGLE, "trellis 1.2 spine_route");
  }

  @Test
  void aBugThatReplacedAnother() {
    Trial trial = new Trial().deploy(Release.V1_2).deploy(Release.V1_4).deploy(Release.V1_3);

    assertLikely(trial, Outcome.NO_ROUTE, SINGLE, "trellis 1.3 leaf_route");
  }

  @Test
  void aBugThatHidesABlock() {
    Trial trial = new Trial().add(BLOCK).deploy(Release.V1_3);

    assertLikely(
        trial, Outcome.NO_ROUTE, EACH_SUFFICIENT, "line 5 added", "trellis 1.3 leaf_route");
  }

  @Test
  void aRestartDoesNotHideABlock() {
    Trial trial = new Trial().add(BLOCK).restart(Release.V1_1);

    assertLikely(trial, Outcome.ACL_DENY, SINGLE, "line 5 added");
  }

  @Test
  void aWrongNextHopThatCameWithARestart() {
    Trial trial = new Trial().add(DECOYS).restart(Release.V1_2);

    assertLikely(trial, Outcome.LOOP, SINGLE, "trellis 1.2 spine_route");
  }

  /** The switch began again too, so no record says that its route went. */
  @Test
  void anOmissionThatCameWithARestart() {
    Trial trial = new Trial().add(DECOYS).restart(Release.V1_3);
    assertLikely(trial, Outcome.NO_ROUTE, SINGLE, "trellis 1.3 leaf_route");
  }
}
