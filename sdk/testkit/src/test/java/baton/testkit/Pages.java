package baton.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Takes the examples out of the documents. */
final class Pages {
  private Pages() {}

  /** All the Java on a page under {@code docs}, as the members of one class of that name. */
  static String examplesIn(String page, String className) throws IOException {
    return Pattern.compile("(?s)```java\n(.*?)```")
        .matcher(Files.readString(Path.of("../../docs", page)))
        .results()
        .map(block -> block.group(1))
        .collect(
            Collectors.joining(
                "",
                "import baton.*; import java.time.*; import java.util.*; public class "
                    + className
                    + " {",
                "}"));
  }
}
