package baton.conformance.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.Entity;
import baton.client.BatonClient;
import baton.client.UnreadableResult;
import baton.compiler.application.ApplicationReader;
import baton.steps.program.Program;
import baton.testkit.CompiledTestkit;
import baton.testkit.Mode;
import baton.testkit.PlainApplication;
import baton.testkit.TestServer;
import baton.testkit.Testkit;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.reflect.InvocationTargetException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import org.jetbrains.kotlin.cli.common.ExitCode;
import org.jetbrains.kotlin.cli.jvm.K2JVMCompiler;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Graphs of drawn classes pass between the Java client and each testkit. Each arrives as plain Java
 * has it, or is refused, and only an odd one is refused. Every third application has its classes in
 * Kotlin. {@code -Dbaton.values.seeds=FROM-TO} runs other seeds.
 */
@Tag("campaign")
class DrawnValuesTest {
  private static final int TYPES = 45;
  private static final int GRAPHS_OF_A_TYPE = 4;

  @TempDir Path folder;

  private final List<String> problems = new ArrayList<>();
  private final Map<String, String> detailsByCall = new HashMap<>();
  private int repeats;

  static LongStream seeds() {
    String[] range = System.getProperty("baton.values.seeds", "1-3").split("-");
    return LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1]));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachValueArrivesAsItWasOrIsRefused(long seed) throws Exception {
    boolean isKotlin = seed % 3 == 0;
    DrawnApplication drawn = new DrawnApplication(seed, TYPES, isKotlin);
    Path classes = Files.createDirectory(folder.resolve("classes"));
    Path callers = Files.createDirectory(folder.resolve("callers"));
    if (isKotlin) {
      kotlinc(drawn.kotlinSource(), classes);
    }
    javac("App", drawn.javaSource(), classes, classes);
    javac("Caller", drawn.clientSource(), classes, callers);
    List<Path> path = isKotlin ? List.of(classes, locationOf(kotlin.Unit.class)) : List.of(classes);

    URL[] urls = {classes.toUri().toURL(), callers.toUri().toURL()};
    try (URLClassLoader loader = new URLClassLoader(urls, getClass().getClassLoader())) {
      Class<?> caller = loader.loadClass("drawn.Caller");
      check(
          drawn,
          caller,
          new PlainApplication(ApplicationReader.read(path, List.of())).newTestkit(),
          "plain");
      Program program = Testkit.compile(ApplicationReader.read(path, List.of()));
      for (Mode mode : List.of(Mode.LOCAL, Mode.REMOTE, Mode.MIXED)) {
        check(drawn, caller, new CompiledTestkit(program, mode), mode.name());
      }
    }

    assertThat(problems.stream().limit(12)).as("of %d", problems.size()).isEmpty();
    assertThat(repeats).as("graphs with a repeated object").isGreaterThan(100);
  }

  private void check(DrawnApplication drawn, Class<?> caller, Testkit testkit, String name)
      throws ReflectiveOperationException {
    try (TestServer server = testkit.serve();
        BatonClient client = BatonClient.connect(server.url())) {
      for (DrawnApplication.Type type : drawn.types) {
        for (String way : List.of("argument", "result", "stored")) {
          for (long seed = 0; seed < GRAPHS_OF_A_TYPE; seed++) {
            String call = "%s%d(%d) of %s".formatted(way, type.number(), seed, type.java());
            String[] out = new String[3];
            try {
              caller
                  .getMethod(way + type.number(), BatonClient.class, long.class, String[].class)
                  .invoke(null, client, seed, out);
            } catch (InvocationTargetException e) {
              if (!type.isOdd() || !isRefusal(e.getCause())) {
                problems.add("%s, %s: %s".formatted(name, call, e.getCause()));
              }
              continue;
            }
            repeats += out[0].contains("#") ? 1 : 0;
            if (!out[0].equals(out[1])) {
              problems.add("%s, %s: %s arrived as %s".formatted(name, call, out[0], out[1]));
            } else if (testkit instanceof CompiledTestkit && out[2] != null) {
              String first = detailsByCall.putIfAbsent(call, out[2]);
              if (first != null && !first.equals(out[2])) {
                problems.add(
                    "%s, %s: %s depends on placement: %s".formatted(name, call, out[2], first));
              }
            }
          }
        }
      }
    }
  }

  private static boolean isRefusal(Throwable thrown) {
    return thrown instanceof UnreadableResult
        || thrown.getClass() == IllegalArgumentException.class;
  }

  private void javac(String name, String source, Path classes, Path out) throws IOException {
    Path file = Files.writeString(folder.resolve(name + ".java"), source);
    String path = classes + File.pathSeparator + System.getProperty("java.class.path");
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                errors,
                "-parameters",
                "-g",
                "-proc:none",
                "-cp",
                path,
                "-d",
                "" + out,
                "" + file);
    assertThat(status).withFailMessage(() -> errors.toString(UTF_8)).isZero();
  }

  private void kotlinc(String source, Path out) throws IOException {
    Path file = Files.writeString(folder.resolve("Classes.kt"), source);
    String path = locationOf(kotlin.Unit.class) + File.pathSeparator + locationOf(Entity.class);
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    ExitCode exit =
        new K2JVMCompiler()
            .exec(
                new PrintStream(errors, true, UTF_8),
                "-no-stdlib",
                "-no-reflect",
                "-nowarn",
                "-java-parameters",
                "-cp",
                path,
                "-d",
                "" + out,
                "" + file);
    assertThat(exit).withFailMessage(() -> errors.toString(UTF_8)).isEqualTo(ExitCode.OK);
  }

  private static Path locationOf(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }
}
