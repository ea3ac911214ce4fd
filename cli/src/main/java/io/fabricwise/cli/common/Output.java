package io.fabricwise.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fabricwise.cli.text.AnswerText;
import io.fabricwise.cli.text.Terminal;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.api.Problem;
import io.fabricwise.model.codec.Json;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Standard output: text for people, or with {@code --json} one JSON document and nothing else. */
public final class Output {
  public static final int DONE = 0;
  public static final int FAILED = 1;
  public static final int BAD_INPUT = 2;
  static final int INCOMPLETE = 3;

  private static volatile boolean begun;

  @Option(names = "--json", description = "Print one JSON document.")
  public boolean json;

  public void print(Object document, Supplier<List<String>> text) throws IOException {
    lines(json ? List.of(Json.write(document)) : text.get());
  }

  public int answer(Answer answer, boolean withProof) throws IOException {
    print(answer, () -> AnswerText.of(answer, withProof));
    return exitCode(answer.complete());
  }

  /** With {@code --json}, a command that fails before it has a document prints this one. */
  public static void problem(@Nullable String message, boolean json) throws IOException {
    if (json && !begun) {
      lines(List.of(Json.write(new Problem(String.valueOf(message)))));
    }
  }

  public static int exitCode(boolean complete) {
    return complete ? DONE : INCOMPLETE;
  }

  /** Not through System.out, which would hide a full disk. */
  public static void lines(List<String> lines) throws IOException {
    begun = true;
    Writer out =
        new BufferedWriter(new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8));
    for (String line : lines) {
      out.write(Terminal.inert(line));
      out.write('\n');
    }
    out.flush();
  }

  /** Progress and errors go to standard error. */
  public static void note(String line) {
    System.err.println(Terminal.inert(line));
  }
}
