package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.compiler.diagnostics.CompileFailed;
import baton.review.Compatibility;
import baton.review.upgrade.AcceptedLosses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Measures how often the trial of generated calls refuses a small edit to one of the repository's
 * applications, and prints each such edit. It takes minutes, so it runs only when it is named.
 */
class MutatedExamples {
  private static final int MUTANT_COUNT = Integer.getInteger("baton.mutants", 20);

  private static final Map<String, String> MUTATIONS =
      new TreeMap<>(
          Map.of(
              " < ", " <= ",
              " > ", " >= ",
              " [<>]= ", " == ",
              " \\+= ", " += 2 * ",
              "\\b[1-9][0-9]*\\b", "$0$0",
              "\"[^\"\\n]+\"", "($0 + \"!\")",
              "\\.add(Last)?\\(", ".addFirst("));

  private record Mutant(String file, String source, String line) {}

  static Stream<Path> applications() throws IOException {
    Path home = Path.of(System.getProperty("baton.home"));
    try (Stream<Path> mixes = Files.list(home.resolve("benchmarks/mixes"));
        Stream<Path> examples = Files.list(home.resolve("examples"))) {
      return Stream.concat(
          mixes.map(mix -> mix.resolve("app")),
          examples
              .filter(example -> !example.endsWith("workloads"))
              .map(example -> example.resolve("src/main/java")))
          .filter(Files::isDirectory)
          .filter(folder -> !Files.isSymbolicLink(folder))
          .sorted()
          .toList()
          .stream();
    }
  }

  @ParameterizedTest
  @MethodSource("applications")
  void noSmallEditNeedsConsent(Path folder) throws IOException {
    Map<String, String> sources = new TreeMap<>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(each -> each.toString().endsWith(".java")).toList()) {
        sources.put(folder.relativize(file).toString(), Files.readString(file));
      }
    }
    byte[] jar = Compiler.compile(ApplicationReader.fromSources(sources));
    BitSet everything = new BitSet();
    everything.set(0, 1 << 14);
    int reviewed = 0;
    int refused = 0;
    for (Mutant mutant : mutantsOf(sources)) {
      Map<String, String> edited = new TreeMap<>(sources);
      edited.put(mutant.file, mutant.source);
      try {
        byte[] next = Compiler.compile(ApplicationReader.fromSources(edited));
        List<String> obstacles =
            Compatibility.review(jar, next, everything, AcceptedLosses.NONE).obstacles();
        reviewed++;
        if (obstacles.toString().contains(".keyPlacement")) {
          refused++;
          System.out.println(mutant.line + "\n  " + obstacles);
        }
      } catch (CompileFailed illegal) {
        // Such a mutant is no edit that could be deployed.
      }
    }
    System.out.printf("%s: %d of %d refused%n", folder, refused, reviewed);
    assertThat(refused).isZero();
  }

  private static List<Mutant> mutantsOf(Map<String, String> sources) {
    List<Mutant> mutants = new ArrayList<>();
    sources.forEach(
        (file, source) -> {
          for (String line : source.lines().filter(each -> !each.matches(" *[/*].*")).toList()) {
            MUTATIONS.forEach(
                (from, to) -> {
                  Matcher site = Pattern.compile(from).matcher(line);
                  if (site.find()) {
                    String edited = site.replaceFirst(to);
                    mutants.add(new Mutant(file, source.replace(line, edited), edited));
                  }
                });
          }
        });
    Collections.shuffle(mutants, new Random(1));
    return mutants.subList(0, Math.min(MUTANT_COUNT, mutants.size()));
  }
}
