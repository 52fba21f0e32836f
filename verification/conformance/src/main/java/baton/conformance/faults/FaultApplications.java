package baton.conformance.faults;

import baton.compiler.application.ApplicationReader;
import baton.conformance.corpus.Resources;
import baton.conformance.schedule.PlainAndCompiled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The applications that faults are tried on, each in releases that differ in one workflow. */
final class FaultApplications {
  private static final int RELEASE_COUNT = 2;

  static final List<PlainAndCompiled> TICKETS = of(example("kestrel"));
  static final List<PlainAndCompiled> TANGLE = of(List.of(Resources.text("schedule/Tangle.java")));

  static final List<PlainAndCompiled> AUCTION =
      of(List.of(Resources.text("schedule/Auction.java")));

  static final List<PlainAndCompiled> ERRANDS =
      of(List.of(Resources.text("schedule/Errands.java")));

  static final List<PlainAndCompiled> REGISTRY =
      of(List.of(Resources.text("schedule/Registry.java")));

  static final List<PlainAndCompiled> RACES = of(List.of(Resources.text("schedule/Races.java")));

  static final List<PlainAndCompiled> CENSUS = of(List.of(Resources.text("schedule/Census.java")));

  static final List<PlainAndCompiled> EXCHANGE =
      of(List.of(Resources.text("schedule/Exchange.java")));

  static final List<PlainAndCompiled> ARCHIVE =
      of(List.of(Resources.text("schedule/Archive.java")));

  private FaultApplications() {}

  private static List<PlainAndCompiled> of(List<String> sources) {
    return IntStream.range(0, RELEASE_COUNT)
        .mapToObj(release -> compile(sources, release))
        .toList();
  }

  private static PlainAndCompiled compile(List<String> sources, int release) {
    List<String> all = new ArrayList<>(sources);
    all.add(Resources.text("faults/Edition.java").replace("RELEASE_NUMBER", "" + release));
    return PlainAndCompiled.of(ApplicationReader.fromSources(all.toArray(String[]::new)));
  }

  private static List<String> example(String name) {
    Path folder =
        Path.of(System.getProperty("baton.home"), "examples", name, "src/main/java", name);
    try (Stream<Path> files = Files.list(folder)) {
      List<String> sources = new ArrayList<>();
      for (Path file :
          files.sorted().filter(file -> !file.endsWith("package-info.java")).toList()) {
        sources.add(Files.readString(file));
      }
      return sources;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
