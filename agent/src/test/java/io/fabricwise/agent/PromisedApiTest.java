package io.fabricwise.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.io.Resources;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Users' programs link these members. A release may add to the list, and never takes from it. */
class PromisedApiTest {
  @Test
  void everyPromisedMemberIsStillThere() throws Exception {
    List<String> promised = Resources.readLines(Resources.getResource("promised-api.txt"), UTF_8);
    List<String> present = new ArrayList<>();
    for (String type : promised.stream().filter(line -> !line.contains(" ")).toList()) {
      present.add(type);
      present.addAll(members(Class.forName("io.fabricwise." + type)));
    }

    assertThat(present).isNotEmpty().containsAll(promised);
  }

  private static List<String> members(Class<?> type) {
    return Streams.concat(
            Arrays.stream(type.getFields()).map(Field::toGenericString),
            Arrays.stream(type.getConstructors()).map(Executable::toGenericString),
            Arrays.stream(type.getMethods()).map(Executable::toGenericString))
        .map(member -> member.replaceAll("public |io\\.fabricwise\\.|java\\.[a-z.]+", "").strip())
        .map(member -> "  " + member)
        .toList();
  }
}
