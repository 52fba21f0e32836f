package baton.compiler.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.Entity;
import baton.compiler.Compiler;
import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.compiler.application.ClassPath;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jetbrains.kotlin.cli.common.ExitCode;
import org.jetbrains.kotlin.cli.jvm.K2JVMCompiler;

/** Many small applications, each in a package of its own, from one run of Kotlin's compiler. */
final class KotlinBuild {
  private static final Path LIBRARY = locationOf(kotlin.Unit.class);

  private final Path classes;
  private final SortedMap<String, byte[]> classFiles;

  KotlinBuild(Path folder, Map<String, String> sourcesByPackage) throws IOException {
    classes = folder.resolve("classes");
    Path sources = Files.createDirectories(folder.resolve("sources"));
    for (Map.Entry<String, String> source : sourcesByPackage.entrySet()) {
      Files.writeString(
          sources.resolve(source.getKey() + ".kt"),
          "@file:JvmName(\"SourceKt\")\npackage "
              + source.getKey()
              + "\nimport baton.*\n"
              + source.getValue());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    ExitCode exit =
        new K2JVMCompiler()
            .exec(
                new PrintStream(errors, true, UTF_8),
                "-no-stdlib",
                "-no-reflect",
                "-nowarn",
                "-java-parameters",
                "-jvm-target",
                "17",
                "-cp",
                LIBRARY + File.pathSeparator + locationOf(Entity.class),
                "-d",
                classes.toString(),
                sources.toString());
    assertThat(exit).withFailMessage(() -> errors.toString(UTF_8)).isEqualTo(ExitCode.OK);
    classFiles = ApplicationReader.read(List.of(classes, LIBRARY), List.of()).originalBytes();
  }

  private static Path locationOf(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }

  byte[] jarOf(String packageName) {
    SortedMap<String, byte[]> own = classesIn(packageName);
    SortedMap<String, byte[]> all = new TreeMap<>(own);
    all.putAll(classesIn("kotlin"));
    int digest = Arrays.deepHashCode(own.values().toArray());
    return Compiler.compile(
        new Application(new ClassPath(all, own.keySet(), _ -> List.of(), digest), Map.of()));
  }

  private SortedMap<String, byte[]> classesIn(String packageName) {
    return classFiles.subMap(packageName + "/", packageName + "/" + Character.MAX_VALUE);
  }

  /** Calls a static method of that class, as Kotlin compiled it. */
  Object runPlainly(String className, String method)
      throws IOException, ReflectiveOperationException {
    try (URLClassLoader loader =
        new URLClassLoader(new URL[] {classes.toUri().toURL()}, getClass().getClassLoader())) {
      return loader.loadClass(className).getMethod(method).invoke(null);
    }
  }
}
