package baton.conformance.corpus;

import baton.compiler.application.ApplicationReader;
import baton.compiler.application.ClassPath;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * An application as text. Its sources, by class name, have no package line and no imports, which
 * are added to their first line so that line numbers stay true.
 */
public record SourceApplication(
    String name, Map<String, String> texts, List<TestRequest> requests, boolean mayBeRefused) {
  private static final String IMPORTS =
      " import baton.*; import java.math.*; import java.time.*; import java.util.*;"
          + " import java.util.function.*; import java.util.random.*; import java.util.stream.*; ";

  /** Runs javac once for them all, which is far quicker than once for each. */
  public static List<CorpusApplication> compileTogether(List<SourceApplication> drafts) {
    if (drafts.isEmpty()) {
      return List.of();
    }
    Map<String, String> sources = new TreeMap<>();
    drafts.forEach(source -> sources.putAll(source.sources()));
    SortedMap<String, byte[]> classFiles = ApplicationReader.fromSources(sources).originalBytes();
    return drafts.stream()
        .map(source -> new CorpusApplication(source, ClassPath.of(source.ownAmong(classFiles))))
        .toList();
  }

  /** Complete source files, by their paths. */
  public Map<String, String> sources() {
    return texts.entrySet().stream()
        .collect(
            Collectors.toMap(
                text -> packageName() + "/" + text.getKey() + ".java",
                text -> "package " + packageName() + ";" + IMPORTS + text.getValue()));
  }

  private String packageName() {
    return name.replaceAll("\\W", "_");
  }

  private List<byte[]> ownAmong(SortedMap<String, byte[]> classFiles) {
    String folder = packageName() + "/";
    return List.copyOf(classFiles.subMap(folder, folder + Character.MAX_VALUE).values());
  }
}
