package io.fabricwise.diagnosis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Evidence from a node of a later release, which has added fields. */
class LaterEvidenceTest {
  private static final Question WHY = Question.of("0", "2");

  private final ObjectNode file =
      (ObjectNode) Json.tree(Evidence.gather(new TinyFabric().through(10), WHY));
  private final Answer answer = repeat().answer();

  @Test
  void aNewFieldOfTheAnswerIsPassedOver() {
    saveAsTheAnswer(Json.write(answer).replace("\"window\":{", "\"window\":{\"later\":1,"));

    assertThat(repeat()).isEqualTo(new Evidence.Outcome(WHY, answer, true, answer));
  }

  @Test
  void withANewFieldElsewhereTheSavedAnswerStands() {
    file.withObject("/question").put("later", 1);

    assertThat(repeat()).isEqualTo(new Evidence.Outcome(WHY, answer, false, answer));
  }

  /** C1445. */
  @Test
  void theFieldsInWhichAnotherReleasesAnswerDiffersAreNamed() {
    assertThat(repeat().differingFields()).isEmpty();
    ObjectNode saved = Json.MAPPER.valueToTree(answer);
    saved.withObject("/context").put("only", "port 22");
    saved.putArray("missing").addObject().put("device", "tor-2").put("reason", "unrecorded");
    saveAsTheAnswer(Json.write(saved.put("verdict", "unknown")));

    assertThat(repeat().differingFields())
        .containsExactly("verdict", "complete", "missing", "context.only");
  }

  private void saveAsTheAnswer(String json) {
    CRC32C crc = new CRC32C();
    crc.update(json.getBytes(UTF_8));
    file.putObject("answer").put("json", json).put("crc", crc.getValue());
  }

  private Evidence.Outcome repeat() {
    return Evidence.repeat(Json.write(file).getBytes(UTF_8));
  }
}
