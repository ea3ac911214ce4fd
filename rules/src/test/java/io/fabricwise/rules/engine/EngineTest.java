package io.fabricwise.rules.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.rules.lang.Declaration;
import io.fabricwise.rules.lang.Program;
import io.fabricwise.rules.lang.RuleException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Every relation here holds numbers on one device. A handle reads {@code +edge 1 2}. */
class EngineTest implements Listener<String> {
  private static final Map<String, Declaration> DECLARED =
      Program.parse(
              "declared",
              """
              relation edge(a: int, b: int). relation node(k: int). relation off(k: int).
              relation line(k: int | v: int). relation reach(k: int). relation cost(k: int | v: int).
              relation name(n: text).
              output group(k: int). output route(k: int | v: int).
              """)
          .declarations();

  private final List<String> heard = new ArrayList<>();
  private final Set<Tuple> instances = Collections.newSetFromMap(new IdentityHashMap<>());
  private Engine<String> engine = new Engine<>(this);
  private int version;

  @Test
  void aRouteCitesItsTriggerThenTheRestThenTheRule() {
    deploy("r: route(@L, K, V) :- line(@L, K, V), node(@L, K), not off(@L, K).");
    assertThat(commit("+line 1 5")).isEmpty();

    assertThat(commit("+node 1")).containsExactly("+route 1 5 [+node 1, +line 1 5, r v1]");
    assertThat(commit("+line 1 6")).containsExactly("+route 1 6 [+line 1 6, +node 1, r v1]");
    assertThat(commit("+off 1")).containsExactly("-route 1 6 [+off 1, r v1]");
    assertThat(commit("-off 1")).containsExactly("+route 1 6 [-off 1, +line 1 6, +node 1, r v1]");
    assertThat(commit("-node 1", "+node 1")).isEmpty();
  }

  @Test
  void anOutputStaysUntilItsLastDerivationGoesAndTheLeastValueWins() {
    deploy("r: route(@L, K, V) :- edge(@L, K, V). s: route(@L, K, V) :- line(@L, K, V).");

    assertThat(commit("+edge 1 7", "+edge 1 3", "+line 1 3"))
        .containsExactly("+route 1 3 [+edge 1 3, r v1]");
    assertThat(commit("-edge 1 3")).isEmpty();
    assertThat(commit("-line 1 3")).containsExactly("+route 1 7 [-line 1 3, +edge 1 7, r v1]");
    assertThat(commit("-edge 1 7")).containsExactly("-route 1 7 [-edge 1 7, r v1]");
  }

  @Test
  void aFanOutGivesItsDevicesOneTuple() {
    deploy("r: route(@S, K, V) :- line(@\"d\", K, V), S in [\"a\", \"b\", \"c\"].");

    assertThat(commit("+line 1 5")).hasSize(3);
    assertThat(commit("+line 2 5")).hasSize(3);

    assertThat(instances).hasSize(2);
  }

  @Test
  void newOutputsComeBeforeLostOnes() {
    deploy("r: route(@L, K, K) :- node(@L, K). g: group(@L, K) :- node(@L, K).");
    commit("+node 1");

    assertThat(commit("-node 1", "+node 2"))
        .map(change -> change.substring(0, 8))
        .containsExactly("+group 2", "+route 2", "-route 1", "-group 1");
  }

  @Test
  void aDeployReportsOnlyWhatDiffers() {
    String reach = "all: reach(@L, K) :- node(@L, K)";
    deploy(reach + ". r: route(@L, K, 0) :- reach(@L, K).");
    commit("+node 1", "+node 2", "+node 3");

    deploy(reach + ", K > 0. r: route(@L, K, if(K == 3, 9, 0)) :- reach(@L, K), K != 2.");
    assertThat(commit()).containsExactly("+route 3 9 [+reach 3, r v2]", "-route 2 0 [r v2, r v1]");

    deploy(reach + ", K > 0.");
    assertThat(commit()).containsExactly("-route 1 0 [v3, r v2]", "-route 3 9 [v3, r v2]");
  }

  @Test
  void aCycleDoesNotKeepItselfAliveAndADetourDisturbsNoRoute() {
    deploy(
        """
        start: reach(@L, K) :- node(@L, K).
        step: reach(@L, B) :- reach(@L, A), edge(@L, A, B).
        r: group(@L, K) :- reach(@L, K).
        """);
    commit("+node 0", "+edge 0 1", "+edge 1 2", "+edge 2 1", "+edge 0 3");

    assertThat(commit("-edge 0 1", "+edge 3 1"))
        .containsExactly("+reach 1 [+edge 3 1, +reach 3, step v1]");
    assertThat(commit("-edge 3 1"))
        .containsExactly(
            "-reach 1 [-edge 3 1, step v1]",
            "-reach 2 [-reach 1, step v1]",
            "-group 1 [-reach 1, r v1]",
            "-group 2 [-reach 2, r v1]");
  }

  @Test
  void aLongChainIsDerivedAndRemovedWithoutDeepRecursion() {
    deploy("a: reach(@L, K) :- node(@L, K). b: reach(@L, K + 1) :- reach(@L, K), K < 50000.");

    assertThat(commit("+node 1")).hasSize(50_000);
    assertThat(commit("-node 1")).hasSize(50_000);
  }

  @Test
  void aMinimumCitesOneWitnessAndACountAll() {
    deploy(
        """
        least: cost(@L, 0, min<B>) :- edge(@L, _, B).
        many: cost(@L, 1, count<B>) :- edge(@L, _, B).
        """);

    assertThat(commit("+edge 2 4", "+edge 1 4", "+edge 1 9"))
        .containsExactly(
            "+cost 0 4 [+edge 1 4, least v1]", "+cost 1 2 [+edge 1 4, +edge 1 9, many v1]");
  }

  @Test
  void whatIsKeptOutlivesItsLineButNotItsRule() {
    deploy("keep save: cost(@L, K, V) :- line(@L, K, V).");
    commit("+line 1 5");

    assertThat(commit("-line 1 5")).isEmpty();
    assertThat(commit("+line 1 8")).containsExactly("+cost 1 8 [+line 1 8, save v1]");
    deploy("");
    assertThat(commit()).containsExactly("-cost 1 8 [v2, save v1]");
  }

  @Test
  void aComputedKeyIsFoundWithoutAScan() {
    engine = new Engine<>(this, new Limits(20_000, 0));
    deploy("r: name(@L, concat(\"line-\", K)) :- node(@L, K).");
    for (int k = 0; k < 5_000; k++) {
      change("+node " + k);
    }

    assertThat(commit()).hasSize(5_000);
  }

  @Test
  void aProgramThatNeverEndsFailsAndNamesItsRule() {
    engine = new Engine<>(this, new Limits(Long.MAX_VALUE, 1_000));
    deploy("a: reach(@L, K) :- node(@L, K).\ngrow: reach(@L, K + 1) :- reach(@L, K).");

    assertThatThrownBy(() -> commit("+node 1"))
        .isInstanceOf(RuleException.class)
        .hasMessageStartingWith("app.rules:2:1: rule grow of app may never end");
    assertThatThrownBy(engine::commit).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aHugeJoinOrValueFails() {
    engine = new Engine<>(this, new Limits(10_000, 1_000));
    deploy("r: group(@L, K) :- node(@L, K), A in range(0, 999), B in range(0, 999), A + B < 0.");
    assertThatThrownBy(() -> commit("+node 1")).hasMessageContaining("more than 10000 rows");

    engine = new Engine<>(this);
    deploy("a: name(@L, \"x\") :- node(@L, _). b: name(@L, concat(N, N)) :- name(@L, N).");
    assertThatThrownBy(() -> commit("+node 1"))
        .hasMessageContaining("concat makes a value of more");
  }

  @Test
  void aRefusedCallChangesNothing() {
    deploy("r: reach(@L, K) :- node(@L, K), not off(@L, K).");
    Program cycle = Program.parse("other", "r: off(@L, K) :- reach(@L, K).", DECLARED);
    commit("+line 1 1");

    assertThatThrownBy(() -> engine.deploy("other", cycle, "v", _ -> "r"))
        .hasMessageContaining("depends on itself");
    assertThatThrownBy(
            () -> engine.deploy("other", Program.parse("o", "relation off()."), "v", _ -> "r"))
        .hasMessageContaining("already has relation off(k: int)");
    assertThatThrownBy(() -> deploy("r: line(@L, K, K) :- node(@L, K)."))
        .hasMessageContaining("holds base tuples");
    assertThatThrownBy(() -> change("+reach 1")).hasMessageContaining("is derived");
    assertThatThrownBy(() -> engine.insert("d", Tuple.of("node", Map.of("k", "x"), Map.of()), "h"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("does not fit");

    assertThat(commit("+node 1")).containsExactly("+reach 1 [+node 1, r v1]");
    List<String> stored = new ArrayList<>();
    engine.forEach("reach", (device, tuple) -> stored.add(device + " " + tuple));
    assertThat(stored).containsExactly("d reach(k=1)");
  }

  private void deploy(String rules) {
    String deploy = "v" + ++version;
    engine.deploy(
        "app",
        Program.parse("app.rules", rules, DECLARED),
        deploy,
        rule -> rule.name() + " " + deploy);
  }

  private void change(String change) {
    String[] words = change.substring(1).split(" ");
    Value[] row = new Value[words.length];
    for (int i = 1; i < row.length; i++) {
      row[i] = Value.of(Long.parseLong(words[i]));
    }
    Tuple tuple = DECLARED.get(words[0]).tuple(row);
    if (change.startsWith("+")) {
      engine.insert("d", tuple, change);
    } else {
      engine.delete("d", tuple, change);
    }
  }

  private List<String> commit(String... changes) {
    List.of(changes).forEach(this::change);
    heard.clear();
    engine.commit();
    return heard;
  }

  @Override
  public String derived(String owner, String rule, String at, Tuple tuple, List<String> causes) {
    return hear("+", tuple, causes);
  }

  @Override
  public String underived(String owner, String rule, String at, Tuple tuple, List<String> causes) {
    return hear("-", tuple, causes);
  }

  private String hear(String sign, Tuple tuple, List<String> causes) {
    instances.add(tuple);
    StringBuilder handle = new StringBuilder(sign + tuple.relation());
    for (int i = 0; i < tuple.shape().size(); i++) {
      handle.append(' ').append(tuple.get(i));
    }
    heard.add(handle + " " + causes);
    return handle.toString();
  }
}
