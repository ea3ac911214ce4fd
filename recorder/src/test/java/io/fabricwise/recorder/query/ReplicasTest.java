package io.fabricwise.recorder.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.fabricwise.recorder.streams.Streams;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicasTest {
  @Test
  void aNodeThatStandsByIsReadOnlyIfNoOtherIsUp() {
    assertThat(toRead(Set.of("a", "b", "c"))).containsExactly("b", "c");
    assertThat(toRead(Set.of("a", "c"))).containsExactly("c", "b");
    assertThat(toRead(Set.of("a"))).startsWith("a");
  }

  /** As node a sees it, which stands by. */
  private static List<String> toRead(Set<String> up) {
    List<String> names = List.of("a", "b", "c");
    Streams rest = new FakeStreams(names, () -> 0, Set.of());
    Streams streams =
        Reflection.newProxy(
            Streams.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "standingBy" -> Set.of("a");
                  case "nodes" ->
                      names.stream()
                          .map(name -> new Streams.NodeStatus(name, up.contains(name), true))
                          .toList();
                  default -> method.invoke(rest, arguments);
                });
    return new Replicas(streams, _ -> null).toRead().apply("tor-17");
  }
}
