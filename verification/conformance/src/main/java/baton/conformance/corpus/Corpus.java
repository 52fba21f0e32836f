package baton.conformance.corpus;

import baton.testkit.Call;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The hand-written applications. Each is one file, {@code corpus/GROUP/NAME.java}, with a class
 * {@code Main}, and is compiled together with {@code corpus/Box.java}. Its requests are, in order:
 *
 * <ul>
 *   <li>{@code Box.open};
 *   <li>each static workflow without parameters, and each comment such as {@code // > Shelf/s.add
 *       [3]}, as they come in the file. The word {@code aborts}, {@code shares}, {@code forbidden},
 *       {@code exceeds} or {@code open} after the arrow is an {@link Expectation}, for the next
 *       workflow if it is alone;
 *   <li>most of those again, on the state that they left.
 * </ul>
 *
 * <p>A file that begins with {@code // ! may be refused} may also be a compile error. Since one
 * refused workflow would hide the others, each is also an application by itself.
 */
public final class Corpus {
  private static final Pattern ITEM =
      Pattern.compile(
          "// > (?<word>aborts|shares|forbidden|exceeds|open)? ?(?<call>.*(\\n *// [^>].*)*)"
              + "|@Workflow\\s+public static [^(]*\\s(?<workflow>\\w+)\\(\\)");

  private static final String MAY_BE_REFUSED = "// ! may be refused";
  private static final Pattern SHARING_WORKFLOW =
      Pattern.compile("(?s)  // > (?:shares|forbidden)\n  @[^{]*\\s(\\w+)\\(\\) \\{.*?\n  }\n");

  /** Several tests and campaigns of one process need it, and javac is most of its cost. */
  private static final class Compiled {
    static final List<CorpusApplication> APPLICATIONS =
        SourceApplication.compileTogether(sources());
  }

  private Corpus() {}

  public static List<CorpusApplication> load() {
    return Compiled.APPLICATIONS;
  }

  public static List<SourceApplication> sources() {
    try {
      Path classes =
          Path.of(Corpus.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      if (Files.isDirectory(classes)) {
        return sourcesIn(classes.resolve("corpus"));
      }
      try (FileSystem jar = FileSystems.newFileSystem(classes)) {
        return sourcesIn(jar.getPath("/corpus"));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }

  private static List<SourceApplication> sourcesIn(Path root) throws IOException {
    String box = Files.readString(root.resolve("Box.java"));
    List<SourceApplication> sources = new ArrayList<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file :
          files.filter(path -> root.relativize(path).getNameCount() == 2).sorted().toList()) {
        String name =
            file.getParent().getFileName()
                + "/"
                + file.getFileName().toString().replace(".java", "");
        String text = Files.readString(file);
        sources.add(source(name, box, text));
        List<MatchResult> workflows = SHARING_WORKFLOW.matcher(text).results().toList();
        for (MatchResult kept : workflows.size() > 1 ? workflows : List.<MatchResult>of()) {
          sources.add(source(name + "." + kept.group(1), box, withOnly(kept, text)));
        }
      }
    }
    sources.add(source("control/large-methods", box, LargeMethods.text()));
    return sources;
  }

  private static SourceApplication source(String name, String box, String text) {
    return new SourceApplication(
        name, Map.of("Box", box, "Main", text), requests(text), text.startsWith(MAY_BE_REFUSED));
  }

  /** Blanks the other workflows, and keeps the line numbers. */
  private static String withOnly(MatchResult kept, String text) {
    return SHARING_WORKFLOW
        .matcher(text)
        .replaceAll(
            found -> found.start() == kept.start() ? "$0" : found.group().replaceAll(".", ""));
  }

  private static List<TestRequest> requests(String text) {
    List<TestRequest> written = new ArrayList<>();
    Expectation expectation = Expectation.COMMITS;
    for (Matcher item = ITEM.matcher(text); item.find(); ) {
      if (item.group("word") != null) {
        expectation = Expectation.valueOf(item.group("word").toUpperCase(Locale.ROOT));
      }
      String call =
          item.group("workflow") != null ? "Main." + item.group("workflow") : item.group("call");
      if (!call.isBlank()) {
        written.add(new TestRequest(Call.parse(call.replaceAll("\n *//", "")), expectation));
        expectation = Expectation.COMMITS;
      }
    }
    List<TestRequest> requests =
        new ArrayList<>(List.of(new TestRequest(Call.of("Box", "open"), Expectation.COMMITS)));
    requests.addAll(written);
    for (TestRequest request : written) {
      if (request.expectation() != Expectation.EXCEEDS) {
        requests.add(
            request.expectation().equalsThePlainRun()
                ? new TestRequest(request.call(), Expectation.AGREES)
                : request);
      }
    }
    return List.copyOf(requests);
  }
}
