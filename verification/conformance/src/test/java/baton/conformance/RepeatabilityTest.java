package baton.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.diagnostics.CompileFailed;
import baton.conformance.corpus.Corpus;
import baton.conformance.corpus.CorpusApplication;
import baton.conformance.corpus.Expectation;
import baton.conformance.corpus.TestRequest;
import baton.conformance.random.RandomPrograms;
import baton.conformance.random.SharingPrograms;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.testkit.CompiledTestkit;
import baton.testkit.Mode;
import baton.testkit.Testkit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * The corpus and random programs give the same text in JVMs whose identity hashes and salts differ.
 */
@Tag("campaign")
class RepeatabilityTest {
  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void repliesAndStateAreTheSameInTwoProcesses(@TempDir Path folder) throws Exception {
    Path output = folder.resolve("transcript");
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:hashCode=3", // Identity hashes are then a sequence.
                "-cp",
                System.getProperty("java.class.path"),
                RepeatabilityTest.class.getName(),
                output.toString())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("log").toFile())
            .start();
    try {
      List<String> here = transcript();
      assertThat(other.waitFor()).as(Files.readString(folder.resolve("log"))).isZero();
      List<String> there = Files.readAllLines(output);
      assertThat(there.size()).isEqualTo(here.size()).isGreaterThan(1_000);
      for (int i = 0; i < here.size(); i++) {
        assertThat(there.get(i)).isEqualTo(here.get(i));
      }
    } finally {
      other.destroyForcibly();
    }
  }

  public static void main(String[] arguments) throws IOException {
    Files.write(Path.of(arguments[0]), transcript());
  }

  private static List<String> transcript() {
    return Stream.of(Corpus.load(), RandomPrograms.generate(1, 10), SharingPrograms.generate(1, 10))
        .flatMap(List::stream)
        .flatMap(application -> transcript(application).stream())
        .map(line -> line.replaceAll("[^ -~]", "?"))
        .toList();
  }

  private static List<String> transcript(CorpusApplication application) {
    Testkit testkit;
    try {
      testkit = new CompiledTestkit(Testkit.compile(application.application()), Mode.LOCAL);
    } catch (CompileFailed refused) {
      return List.of(application.name() + " is refused");
    }
    List<String> lines = new ArrayList<>();
    for (TestRequest request : application.source().requests()) {
      if (request.expectation() != Expectation.EXCEEDS) {
        Facts facts = new Facts(lines.size(), 1_800_000_000_000L, 11, 13, Limits.DEFAULT);
        String reply = testkit.run("request-" + lines.size(), facts, request.call()).toString();
        lines.add(
            "%s %s: %.200s %x"
                .formatted(application.name(), request.call(), reply, reply.hashCode()));
      }
    }
    lines.add(application.name() + " leaves " + testkit.state().hashCode());
    return lines;
  }
}
