package baton.compiler.application;

import baton.Entity;
import baton.compiler.diagnostics.CompileFailed;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.Diagnostic;
import javax.tools.DiagnosticCollector;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.StandardJavaFileManager;
import javax.tools.StandardLocation;
import javax.tools.ToolProvider;

/** Runs javac in this process and in memory, against Baton's API and the given dependencies. */
final class Javac {
  private static final List<String> OPTIONS = List.of("-parameters", "-g", "-proc:none", "-nowarn");

  private Javac() {}

  static List<byte[]> compile(Map<String, String> sources, List<Path> dependencies) {
    JavaCompiler javac = ToolProvider.getSystemJavaCompiler();
    if (javac == null) {
      throw new CompileFailed("Compiling sources needs a JDK, and this Java has no javac.");
    }
    List<Source> units = new ArrayList<>();
    new TreeMap<>(sources).forEach((name, text) -> units.add(new Source(name, text)));
    DiagnosticCollector<JavaFileObject> problems = new DiagnosticCollector<>();
    try (StandardJavaFileManager files =
        javac.getStandardFileManager(problems, Locale.ROOT, StandardCharsets.UTF_8)) {
      files.setLocationFromPaths(
          StandardLocation.CLASS_PATH,
          Stream.concat(Stream.of(apiLocation()), dependencies.stream()).toList());
      Outputs outputs = new Outputs(files);
      if (!javac.getTask(null, outputs, problems, OPTIONS, null, units).call()) {
        throw new CompileFailed(
            problems.getDiagnostics().stream()
                .filter(problem -> problem.getKind() == Diagnostic.Kind.ERROR)
                .map(Object::toString)
                .collect(Collectors.joining("\n")));
      }
      return outputs.classFiles.stream().map(ByteArrayOutputStream::toByteArray).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path apiLocation() {
    try {
      return Path.of(Entity.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IllegalStateException("cannot locate Baton's API", e);
    }
  }

  private static URI uriOf(String name) {
    try {
      return new URI("memory", null, "/" + name, null);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(name, e);
    }
  }

  private static final class Source extends SimpleJavaFileObject {
    private final String name;
    private final String text;

    Source(String name, String text) {
      super(uriOf(name), Kind.SOURCE);
      this.name = name;
      this.text = text;
    }

    @Override
    public String getName() {
      return name;
    }

    @Override
    public CharSequence getCharContent(boolean ignoreEncodingErrors) {
      return text;
    }
  }

  private static final class Outputs extends ForwardingJavaFileManager<JavaFileManager> {
    private final List<ByteArrayOutputStream> classFiles = new ArrayList<>();

    Outputs(JavaFileManager files) {
      super(files);
    }

    @Override
    public JavaFileObject getJavaFileForOutput(
        Location location, String className, JavaFileObject.Kind kind, FileObject sibling) {
      return new SimpleJavaFileObject(uriOf(className + kind.extension), kind) {
        @Override
        public OutputStream openOutputStream() {
          classFiles.add(new ByteArrayOutputStream());
          return classFiles.getLast();
        }
      };
    }
  }
}
