package baton.benchmarks.compiler;

import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.testkit.Call;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The example's sources, with the workflows of {@code Probe} beside them. */
final class Kestrel {
  private static final int SECTIONS_PER_CALL = 1_000;

  private Kestrel() {}

  static Application application() {
    Path folder =
        Path.of(System.getProperty("baton.home"), "examples/kestrel/src/main/java/kestrel");
    Map<String, String> sources = new TreeMap<>();
    try (Stream<Path> files = Files.list(folder);
        InputStream probe = Kestrel.class.getResourceAsStream("/compiler/Probe.java")) {
      for (Path file : files.toList()) {
        sources.put("kestrel/" + file.getFileName(), Files.readString(file));
      }
      sources.put("kestrel/Probe.java", new String(probe.readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ApplicationReader.fromSources(sources);
  }

  /** Opens an event, and the first {@code opened} of its sections. */
  static List<Call> event(String id, int sections, int opened) {
    List<Call> calls = new ArrayList<>(List.of(Call.of("Setup", "event", id, sections)));
    for (int from = 0; from < opened; from += SECTIONS_PER_CALL) {
      calls.add(Call.of("Setup", "sections", id, from, Math.min(opened, from + SECTIONS_PER_CALL)));
    }
    return calls;
  }

  /** Opens a buyer whose wallet 0 is never short, and whose wallet 1 is empty. */
  static Call buyer(String id, int ticketLimit) {
    return Call.of("Setup", "buyer", id, List.of(1L << 40, 0L), ticketLimit);
  }
}
