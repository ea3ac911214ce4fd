package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Every command line that the docs' blocks or the help show is one that the command accepts. */
class DocumentedCommandsTest {
  private static final Pattern BLOCK = Pattern.compile("(?ms)^```(sh|text)\\b.*?^```$");
  private static final Pattern COMMAND =
      Pattern.compile("(?m)(?:^|^\\$ |Example: |sudo )(?:\\./)?fabricwise ([^|&>#\\n]+)");
  private static final Pattern WORD = Pattern.compile("'[^']*'|\"[^\"]*\"|\\S+");

  @Test
  void allOfThemParse() throws IOException {
    List<String> texts = new ArrayList<>();
    List<Path> pages = new ArrayList<>(MoreFiles.listFiles(Path.of("../docs")));
    pages.add(Path.of("../README.md"));
    for (Path page : pages) {
      if (page.toString().endsWith(".md")) {
        BLOCK.matcher(Files.readString(page)).results().forEach(block -> texts.add(block.group()));
      }
    }
    addFooters(Main.parser(""), texts);
    List<String> commands =
        COMMAND
            .matcher(String.join("\n", texts).replace("\\\n", " ").replace("%n", "\n"))
            .results()
            .map(command -> command.group(1))
            .toList();

    assertThat(commands)
        .hasSizeGreaterThan(30)
        .allSatisfy(command -> Main.parser("").parseArgs(words(command)));
  }

  private static void addFooters(CommandLine command, List<String> texts) {
    texts.addAll(List.of(command.getCommandSpec().usageMessage().footer()));
    command.getSubcommands().values().forEach(each -> addFooters(each, texts));
  }

  private static String[] words(String command) {
    return WORD.matcher(command)
        .results()
        .map(MatchResult::group)
        .map(word -> word.replaceAll("['\"]", ""))
        .toArray(String[]::new);
  }
}
