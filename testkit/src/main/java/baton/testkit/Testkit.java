package baton.testkit;

import baton.compiler.Compiler;
import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.Program;
import baton.steps.run.Programs;
import baton.testkit.compiled.CompiledTestkit;
import baton.testkit.compiled.Mode;
import baton.testkit.plain.PlainApplication;
import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * One application's entities, and a way to run transactions on them one at a time. It starts empty.
 * Request IDs are not remembered: a repeated ID runs again.
 */
public abstract class Testkit {
  private long position;
  private Instant time = Instant.EPOCH;

  /** Runs the uncompiled classes in a folder of sources, a folder of classes or a jar. */
  public static Testkit plain(Path application) {
    return new PlainApplication(ApplicationReader.read(application)).newTestkit();
  }

  /** Compiles the application, and runs it with every entity on a worker of its own. */
  public static Testkit compiled(Path application) {
    return new CompiledTestkit(compile(ApplicationReader.read(application)), Mode.REMOTE);
  }

  /** Runs the uncompiled application that this class belongs to, with the test's class path. */
  public static Testkit plain(Class<?> anyOfItsClasses) {
    return new PlainApplication(applicationOf(anyOfItsClasses)).newTestkit();
  }

  /** Compiles and runs the application that this class belongs to, with the test's class path. */
  public static Testkit compiled(Class<?> anyOfItsClasses) {
    return new CompiledTestkit(compile(applicationOf(anyOfItsClasses)), Mode.REMOTE);
  }

  private static Application applicationOf(Class<?> type) {
    Path own =
        Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
    Stream<Path> others =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(Path::of)
            .filter(entry -> Files.exists(entry) && !entry.endsWith("test-classes"));
    return ApplicationReader.read(
        Stream.concat(Stream.of(own), others).distinct().toList(), List.of());
  }

  /** Compiles and loads. It uses the application up. */
  public static Program compile(Application application) {
    return Programs.load(Compiler.compile(application));
  }

  /** Runs a transaction under exactly these facts. */
  public abstract Reply run(String requestId, Facts facts, Call call);

  /** Every entity's fields as text, by its name. Equal states give equal text, compiled or not. */
  public abstract SortedMap<String, String> state();

  /** Runs a transaction at the next position, under the default limits and a fixed seed. */
  public final Reply run(String requestId, Instant time, Call call) {
    if (time.isBefore(this.time)) {
      throw new IllegalArgumentException("time never goes back, and it is already " + this.time);
    }
    this.time = time;
    return run(requestId, new Facts(++position, time.toEpochMilli(), 1, 2, Limits.DEFAULT), call);
  }

  /** Lets a client make the calls, until the server is closed. */
  public final TestServer serve() {
    return new TestServer(this);
  }

  final long position() {
    return position;
  }

  final Instant time() {
    return time;
  }

  /** Runs a transaction with an ID of its own, at the same time as the last. */
  public final Reply run(Call call) {
    return run("request-" + (position + 1), time, call);
  }
}
