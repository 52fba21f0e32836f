package baton.cli.compile;

import baton.command.UsageException;
import baton.compiler.Compiler;
import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.compiler.application.CarriedInput;
import baton.compiler.application.ClassPath;
import baton.compiler.diagnostics.CompileFailed;
import baton.server.files.DurableFiles;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** An application's compiled jar, kept beside the data so that a restart need not compile again. */
public record CompiledApplication(Path jar, String fingerprint) {
  private static final String PREFIX = "application-";
  private static final String OWN_FILES = PREFIX + "[0-9a-f]{24}\\.jar(\\.draft)?";
  private static final String SOURCES = ".*\\.(java|kt|class)";
  private static final int MAX_ATTEMPTS = 10;

  interface Compilation {
    byte[] of(Path application) throws IOException;
  }

  public static CompiledApplication in(Path folder, Path application) throws IOException {
    return in(folder, application, CompiledApplication::compile);
  }

  /**
   * For a cluster that resumes with the code in its log. A jar that an earlier Baton compiled must
   * not keep it from starting, even if this compiler refuses its classes.
   */
  public static Path jarToResume(Path folder, Path application) throws IOException {
    try {
      return in(folder, application).jar();
    } catch (CompileFailed refusal) {
      if (!isCompiled(application)) {
        throw refusal;
      }
      System.err.printf("Mend this before the next deploy:%n%s%n", refusal.getMessage());
      return application;
    }
  }

  /** The compiler reads the files itself, so its work counts only if nobody wrote to them. */
  static CompiledApplication in(Path folder, Path application, Compilation compilation)
      throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      List<String> before = writeStamps(application);
      String fingerprint = fingerprint(application);
      Path jar = folder.resolve(PREFIX + fingerprint + ".jar");
      if (Files.exists(jar)) {
        return new CompiledApplication(jar, fingerprint);
      }
      byte[] code;
      try {
        code = compilation.of(application);
      } catch (CompileFailed failure) {
        if (before.equals(writeStamps(application))) {
          throw failure;
        }
        continue;
      }
      if (fingerprint.equals(fingerprint(application)) && before.equals(writeStamps(application))) {
        replaceEarlier(jar, code);
        return new CompiledApplication(jar, fingerprint);
      }
    }
    throw new UsageException(application + " keeps changing while it is being compiled.");
  }

  private static void replaceEarlier(Path jar, byte[] code) throws IOException {
    try (Stream<Path> files = Files.list(jar.toAbsolutePath().getParent())) {
      for (Path old : files.filter(f -> f.getFileName().toString().matches(OWN_FILES)).toList()) {
        Files.delete(old);
      }
    }
    DurableFiles.publish(Files.write(jar.resolveSibling(jar.getFileName() + ".draft"), code), jar);
  }

  /** Unlike the fingerprint, these show an edit that has been undone. */
  public static List<String> writeStamps(Path application) throws IOException {
    List<String> stamps = new ArrayList<>();
    Set<Path> watched = new TreeSet<>(filesIn(application));
    // Only its folder shows a source that came and went, or a folder that was away.
    for (Path file : List.copyOf(watched)) {
      if (file.toString().matches(SOURCES) && !file.equals(application)) {
        watched.add(file.toAbsolutePath().getParent());
      }
    }
    for (Path file : watched) {
      boolean isUnix = file.getFileSystem().supportedFileAttributeViews().contains("unix");
      stamps.add(file + " " + Files.getAttribute(file, isUnix ? "unix:ctime" : "lastModifiedTime"));
    }
    return stamps;
  }

  /** Takes sources, classes, a plain jar, or a compiled one. An outdated jar is compiled again. */
  public static byte[] compile(Path application) throws IOException {
    byte[] jar =
        isCompiled(application)
            ? Files.readAllBytes(application)
            : Compiler.compileAloud(() -> ApplicationReader.read(application), System.err).jar();
    return load(jar, application).isOfEarlierCompiler() ? recompile(jar, application) : jar;
  }

  private static byte[] recompile(byte[] outdated, Path application) {
    ClassPath input =
        CarriedInput.in(outdated)
            .orElseThrow(
                () ->
                    new UsageException(
                        application
                            + " was compiled by an earlier version of Baton. Give its sources or classes instead, or build it again with this version."));
    return Compiler.recompileAloud(() -> new Application(input, Map.of()), System.err).jar();
  }

  /** A static initialiser that throws should stop us here, not a worker. */
  private static Program load(byte[] jar, Path application) {
    try {
      return Programs.load(jar);
    } catch (IllegalArgumentException problem) {
      throw new UsageException(problem.getMessage());
    } catch (RuntimeException | LinkageError problem) {
      throw new UsageException(application + " cannot be loaded: " + problem);
    }
  }

  static boolean isCompiled(Path application) throws IOException {
    try {
      return Files.isRegularFile(application)
          && Programs.isCompiled(Files.readAllBytes(application));
    } catch (IllegalArgumentException | OutOfMemoryError damaged) {
      throw new UsageException(application + " is not a readable jar.");
    }
  }

  /** Changes when the application's files do, or Baton itself. */
  public static String fingerprint(Path application) throws IOException {
    MessageDigest digest = sha256();
    for (Path file : filesIn(application)) {
      boolean isWithin = file.startsWith(application);
      digest.update(
          (isWithin ? application.relativize(file) : file)
              .toString()
              .getBytes(StandardCharsets.UTF_8));
      // This runs several times a second under dev, and a class path's jars may be large.
      boolean isDependency = !isWithin && file.toString().endsWith(".jar");
      digest.update(
          isDependency
              ? (Files.size(file) + " " + Files.getLastModifiedTime(file))
                  .getBytes(StandardCharsets.UTF_8)
              : sha256().digest(Files.readAllBytes(file)));
    }
    String versions =
        builtAt(Compiler.class) + " " + builtAt(Program.class) + " " + Runtime.version();
    digest.update(versions.getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().formatHex(digest.digest(), 0, 12);
  }

  private static FileTime builtAt(Class<?> type) throws IOException {
    URL jar = type.getProtectionDomain().getCodeSource().getLocation();
    return Files.getLastModifiedTime(Path.of(URI.create(jar.toString())));
  }

  private static List<Path> filesIn(Path application) throws IOException {
    boolean isClassPath =
        !Files.exists(application) && application.toString().contains(File.pathSeparator);
    List<Path> files = new ArrayList<>();
    for (Path entry :
        isClassPath ? ApplicationReader.entriesOf(application) : List.of(application)) {
      // Compiling a Maven project writes to its target, which must not look like a change.
      boolean isProject =
          Files.exists(entry.resolve("pom.xml")) && Files.exists(entry.resolve("src/main"));
      files.addAll(isProject ? List.of(entry.resolve("pom.xml")) : List.of());
      files.addAll(filesOf(isProject ? entry.resolve("src/main") : entry));
    }
    return files;
  }

  private static List<Path> filesOf(Path application) throws IOException {
    if (Files.isRegularFile(application)) {
      return List.of(application);
    }
    try (Stream<Path> files = Files.walk(application, FileVisitOption.FOLLOW_LINKS)) {
      return files
          .filter(file -> file.toString().matches(SOURCES))
          .filter(Files::isRegularFile)
          .sorted()
          .toList();
    }
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException("Every JDK has SHA-256", impossible);
    }
  }
}
