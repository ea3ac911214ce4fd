package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.ClusterMap.Shard;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.cluster.Membership;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Refusal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Maps that the keepers never agreed on, and nodes that have lost theirs. */
class WrongMapTest extends Story {
  private final List<Machine> founders = List.of(a, b, c);

  @Test
  void aMapAloneDeletesNothing() {
    save(a, entries(1, 3));
    List<Machine> added = addThree();
    cluster.checkers.forgetWhatWasTold();

    spread(allShardsOn(added));
    time.runFor(2 * MINUTE);
    assertThat(List.of(a, b, c)).allMatch(old -> shown(old).size() == 3);

    spread(allShardsOn(List.of(a, b, c)));
    settle();
    assertThat(isCertain(a)).isTrue();
    assertThat(shown(a)).containsExactly(entry(1), entry(2), entry(3));
  }

  @ParameterizedTest
  @CsvSource({"3, true", "2, false"})
  void anIncarnationThatTheNewHoldersLackGoesOnlyIfItEndedBelowTheirFloor(int floor, boolean goes) {
    for (int incarnation = 1; incarnation <= 3; incarnation++) {
      save(a, Batches.batch(DEVICE, 1, entry(incarnation)).setIncarnation(incarnation));
    }
    settle();
    addThree();
    a.pause();
    cluster.changes.start();
    cluster.changes.drain(a);
    assertThat(
            time.runUntil(
                () ->
                    !cluster.map.shardOf(DEVICE).involves(a.name)
                        && cluster.map.shardOf(DEVICE).move() == null,
                10 * MINUTE,
                SECOND))
        .isTrue();
    cluster.checkers.forgetWhatWasTold();
    StreamId spent = new StreamId(DEVICE, 2, StreamKind.STATE);
    for (Machine holder : cluster.machines) {
      if (holder != a && holder.log(spent) != null) {
        holder.log(STREAM).floor = T + floor * SECOND;
        holder.log(spent).floor = T + floor * SECOND;
        holder.node().free(Map.of(spent, 1L));
      }
    }
    time.runFor(SECOND);

    a.resume();
    time.runFor(2 * MINUTE);

    assertThat(a.log(STREAM) == null).isEqualTo(goes);
  }

  @Test
  void aShardThatHasLeftLosesItsUnconfirmedTail() {
    save(a, entries(1, 1));
    List<Machine> added = addThree();
    leaveSoleCopy(a, entries(2, 2));
    cluster.checkers.forgetWhatWasTold();

    spread(allShardsOn(added));

    assertThat(a.log(STREAM).entries).containsExactly(entry(1));
  }

  @Test
  void emptiedFoundersDoNotFoundTheClusterAgain() {
    List<Machine> added = drainTheFounders();

    added.forEach(Machine::pause);
    founders.forEach(Machine::wipe);
    founders.forEach(Machine::start);
    time.runFor(10 * SECOND);
    assertThat(isBusy(insist(a, Batches.batch("tor-2", 1, entry(1))))).isTrue();
    assertThat(founders).noneMatch(founder -> founder.node().isReady());

    added.forEach(Machine::resume);
    settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1000, 1500})
  void norDoTheyFromFoldersThatPredateTheGrowthWhileAMemberCanReachThem(int millis) {
    drainTheFounders();
    time.runFor(millis * MILLISECOND);

    setUpTheFoundersAgain();
    time.runFor(10 * MILLISECOND);
    save(a, Batches.batch("tor-2", 1, entry(1)));

    settle();
  }

  @Test
  void norIfOneOfTheirFoldersKnowsOfIt() {
    List<Machine> added = drainTheFounders();
    added.forEach(Machine::pause);

    founders.forEach(Machine::wipe);
    List.of(a, b).forEach(founder -> founder.folderMap = cluster.firstMap);
    founders.forEach(Machine::start);
    time.runFor(10 * SECOND);
    assertThat(founders).noneMatch(founder -> founder.node().isReady());

    added.forEach(Machine::resume);
    settle();
  }

  /** Their files and all that other nodes tell them are those of a new cluster. */
  @Test
  void norWhileNoneCan() {
    drainTheFounders().forEach(Machine::pause);

    setUpTheFoundersAgain();
    time.runFor(10 * SECOND);

    assertThat(founders).noneMatch(founder -> founder.node().isReady());
  }

  @Test
  void norFromFoldersThatKnowOnlyPartOfTheGrowth() {
    List<Machine> early = Stream.concat(founders.stream(), addThree().stream()).toList();
    ClusterMap between = cluster.map;
    addThree().forEach(Machine::pause);

    early.forEach(Machine::wipe);
    early.forEach(machine -> machine.folderMap = between);
    early.forEach(Machine::start);
    time.runFor(10 * SECOND);

    assertThat(early).noneMatch(machine -> machine.node().isReady());
  }

  @Test
  void emptyDisksWaitForTheGrant() {
    cluster.grantsFounding = false;
    setUpTheFoundersAgain();
    time.runFor(10 * SECOND);
    assertThat(founders).noneMatch(founder -> founder.node().isReady());

    for (Machine founder : founders) {
      assertThat(outcome(founder.node().grantFounding(cluster.map.names()))).isTrue();
    }

    settle();
    save(a, entries(1, 1));
  }

  @Test
  void aClusterWithDataNeedsNoGrantEvenForAnEmptiedNode() {
    save(a, entries(1, 1));
    cluster.grantsFounding = false;

    founders.forEach(Machine::cutPower);
    c.wipe();
    founders.forEach(Machine::start);

    settle();
    save(c, entries(2, 2));
  }

  @Test
  void whileNoneCanTheyTakeNothingFromAnAgentThatKnowsOfTheGrowth() {
    List<Machine> added = drainTheFounders();
    added.forEach(Machine::pause);
    setUpTheFoundersAgain();
    time.runFor(10 * SECOND);
    Frame frame =
        Batches.frame(List.of(Batches.batch("tor-2", 1, entry(1)).build())).toBuilder()
            .setMapVersion(cluster.map.version())
            .build();
    Function<Machine, List<Refusal>> refusalsOf =
        machine -> {
          CompletableFuture<FrameReply> reply = new CompletableFuture<>();
          cluster.send(machine.name, this, frame, reply::complete);
          return outcome(reply).getRefusalsList();
        };

    for (Machine founder : founders) {
      assertThat(refusalsOf.apply(founder))
          .singleElement()
          .matches(refusal -> refusal.getWhy() == Refusal.Why.WHY_BUSY);
    }

    added.forEach(Machine::resume);
    settle();
    assertThat(refusalsOf.apply(a)).isEmpty();
  }

  @Test
  void aClusterWhoseDisksAreAllEmptiedStartsAgain() {
    addThree();

    cluster.machines.forEach(Machine::wipe);
    cluster.machines.forEach(Machine::start);

    settle();
    save(a, entries(1, 1));
  }

  @Test
  void twoMapsOfOneVersionAreNoticed() {
    ClusterMap one = Membership.add(cluster.map, cluster.map.members().getFirst().inZone("east"));
    ClusterMap other = Membership.add(cluster.map, cluster.map.members().getFirst().inZone("west"));
    Runnable heal = cluster.isolate(c);
    a.inProcess(node -> node.learn(one));
    c.inProcess(node -> node.learn(other));
    time.runFor(SECOND);
    assertThat(a.node().isContested(one)).isFalse();

    heal.run();
    time.runFor(SECOND);

    assertThat(cluster.machines).allMatch(machine -> machine.node().isContested(one));
  }

  private List<Machine> drainTheFounders() {
    save(a, entries(1, 1));
    List<Machine> added = addThree();
    founders.forEach(cluster.changes::drain);
    cluster.changes.start();
    assertThat(time.runUntil(cluster.changes::isAtRest, MINUTE, SECOND)).isTrue();
    cluster.changes.led = false;
    return added;
  }

  private void setUpTheFoundersAgain() {
    for (Machine founder : founders) {
      founder.wipe();
      founder.folderMap = cluster.firstMap;
    }
    time.runFor(SECOND);
    founders.forEach(Machine::start);
  }

  private List<Machine> addThree() {
    List<Machine> added = Stream.generate(cluster.changes::add).limit(3).toList();
    added.forEach(Machine::start);
    settle();
    return added;
  }

  private ClusterMap allShardsOn(List<Machine> machines) {
    Shard shard =
        new Shard(cluster.map.version() + 1, machines.stream().map(m -> m.name).toList(), null);
    return cluster.map.next(
        cluster.map.members(), Collections.nCopies(cluster.map.shards().size(), shard));
  }

  private void spread(ClusterMap map) {
    cluster.map = map;
    a.inProcess(node -> node.learn(map));
    time.runFor(SECOND);
  }
}
