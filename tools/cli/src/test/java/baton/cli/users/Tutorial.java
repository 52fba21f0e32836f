package baton.cli.users;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The files and commands that docs/tutorial.md shows, in order. */
final class Tutorial {
  private static final Pattern BLOCK = Pattern.compile("(?ms)^```(java|ts|console)\n(.*?)^```$");

  sealed interface Step {}

  /** A block of Java or TypeScript, whose first line is a comment with its path. */
  record Source(String path, String text) implements Step {
    void writeUnder(Path folder) throws IOException {
      Files.createDirectories(folder.resolve(path).getParent());
      Files.writeString(folder.resolve(path), text);
    }
  }

  /** A line after "$ ", and the output below it, where "..." is any text. */
  record Command(String line, String output) implements Step {
    String outputPattern() {
      return Arrays.stream(output.split("\\.\\.\\.", -1))
          .map(Pattern::quote)
          .collect(Collectors.joining(".*", "(?s)", ""));
    }
  }

  private Tutorial() {}

  static String text() throws IOException {
    return Files.readString(Terminal.HOME.resolve("docs/tutorial.md"));
  }

  static List<Step> stepsOf(String markdown) {
    List<Step> steps = new ArrayList<>();
    for (Matcher block = BLOCK.matcher(markdown); block.find(); ) {
      String body = block.group(2);
      if (!block.group(1).equals("console")) {
        steps.add(new Source(body.substring("// ".length(), body.indexOf('\n')), body));
        continue;
      }
      for (String part : body.substring("$ ".length()).split("(?m)^\\$ ", -1)) {
        String[] lineAndOutput = part.split("\n", 2);
        steps.add(new Command(lineAndOutput[0], lineAndOutput[1].strip()));
      }
    }
    return steps;
  }
}
