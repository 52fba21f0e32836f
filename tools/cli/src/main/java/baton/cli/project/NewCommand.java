package baton.cli.project;

import baton.command.UsageException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.lang.model.SourceVersion;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "new", description = "Makes a Maven project with an entity, a workflow and a test.")
public final class NewCommand implements Callable<Integer> {
  /** A line of a template that only a Kotlin project gets. */
  private static final Pattern KOTLIN_LINE = Pattern.compile("(?m)^#kotlin(.*\n)");

  @Spec private CommandSpec command;

  @Parameters(paramLabel = "DIR", description = "A new or empty folder.")
  private Path folder;

  @Option(
      names = "--package",
      paramLabel = "NAME",
      description = "The Java package. By default it is made from the folder's name.")
  private String javaPackage;

  @Option(names = "--kotlin", description = "Writes it in Kotlin instead of Java.")
  private boolean isKotlin;

  @Override
  public Integer call() throws IOException {
    requireEmpty();
    String name =
        folder.toAbsolutePath().normalize().getFileName().toString().replaceAll("[^\\w.-]", "-");
    String packageName = javaPackage != null ? javaPackage : packageFor(name);
    if (!isUsable(packageName)) {
      throw new UsageException("--package " + packageName + " cannot be an application's package.");
    }
    String version = new BundledBaton(home()).copyTo(folder.resolve(".baton"));
    Map<String, String> words =
        Map.of("@NAME@", name, "@PACKAGE@", packageName, "@VERSION@", version);
    String packagePath = packageName.replace('.', '/');
    write("pom.xml", "pom.xml", words);
    write("README.md", "README.md", words);
    write("gitignore", ".gitignore", words);
    String language = isKotlin ? "kotlin" : "java";
    for (String type : List.of("Wallet", "Payments", "PaymentsTest")) {
      String file = type + (isKotlin ? ".kt" : ".java");
      String root = type.endsWith("Test") ? "src/test" : "src/main";
      write(language + "/" + file, String.join("/", root, language, packagePath, file), words);
    }
    command
        .commandLine()
        .getOut()
        .printf(
            """
            Made %1$s. Next:
              mvn -f %3$s package
              %2$s dev %3$s --dir %3$s/data --port 8080
              curl -d '["ada", "bob", 2500]' localhost:8080/v1/call/Payments/pay
            """,
            folder, commandName(), forShell(folder))
        .flush();
    return 0;
  }

  private static String forShell(Path path) {
    String text = path.toString();
    return text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }

  private void requireEmpty() throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> children = Files.list(folder)) {
        if (children.anyMatch(child -> !child.endsWith(".git"))) {
          throw new UsageException(folder + " is not empty; name a new folder.");
        }
      }
    }
  }

  private static Path home() {
    String home = System.getProperty("baton.home");
    if (home == null) {
      throw new UsageException("Run this through bin/baton, which knows where Baton is.");
    }
    return Path.of(home);
  }

  /** How to run this Baton from any folder. */
  private static String commandName() {
    Path bin = home().resolve("bin");
    List<String> path = List.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator));
    return path.contains(bin.toString()) ? "baton" : bin.resolve("baton").toString();
  }

  private static String packageFor(String name) {
    String letters = name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "");
    return isUsable(letters) ? letters : "app";
  }

  private static boolean isUsable(String packageName) {
    return SourceVersion.isName(packageName) && !packageName.matches("(baton|java)(\\..*)?");
  }

  private void write(String template, String target, Map<String, String> words) throws IOException {
    try (InputStream in = NewCommand.class.getResourceAsStream(template + ".template")) {
      String text =
          KOTLIN_LINE
              .matcher(new String(in.readAllBytes(), StandardCharsets.UTF_8))
              .replaceAll(isKotlin ? "$1" : "");
      for (Map.Entry<String, String> word : words.entrySet()) {
        text = text.replace(word.getKey(), word.getValue());
      }
      Files.createDirectories(folder.resolve(target).getParent());
      Files.writeString(folder.resolve(target), text);
    }
  }
}
