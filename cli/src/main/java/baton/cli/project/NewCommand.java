package baton.cli.project;

import baton.cli.Mistake;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import javax.lang.model.SourceVersion;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "new", description = "Makes a Maven project with an entity, a workflow and a test.")
public final class NewCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Parameters(paramLabel = "DIR", description = "A new or empty folder.")
  private Path folder;

  @Option(
      names = "--package",
      paramLabel = "NAME",
      description = "The Java package. By default it is made from the folder's name.")
  private String javaPackage;

  @Override
  public Integer call() throws IOException {
    requireEmpty();
    String name =
        folder.toAbsolutePath().normalize().getFileName().toString().replaceAll("[^\\w.-]", "-");
    String packageName = javaPackage != null ? javaPackage : packageFor(name);
    if (!isUsable(packageName)) {
      throw new Mistake("--package " + packageName + " cannot be an application's package.");
    }
    String version = new BundledBaton(home()).copyTo(folder.resolve(".baton"));
    Map<String, String> words =
        Map.of("@NAME@", name, "@PACKAGE@", packageName, "@VERSION@", version);
    String packagePath = packageName.replace('.', '/');
    write("pom.xml", "pom.xml", words);
    write("README.md", "README.md", words);
    write("gitignore", ".gitignore", words);
    write("Wallet.java", "src/main/java/" + packagePath + "/Wallet.java", words);
    write("Payments.java", "src/main/java/" + packagePath + "/Payments.java", words);
    write("PaymentsTest.java", "src/test/java/" + packagePath + "/PaymentsTest.java", words);
    command
        .commandLine()
        .getOut()
        .printf(
            """
            Made %1$s. Next:
              mvn -f %1$s package
              bin/baton dev %1$s --dir %1$s/data --port 8080
              curl -d '["ada", "bob", 2500]' localhost:8080/v1/call/Payments/pay
            """,
            folder)
        .flush();
    return 0;
  }

  private void requireEmpty() throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> children = Files.list(folder)) {
        if (children.anyMatch(child -> !child.endsWith(".git"))) {
          throw new Mistake(folder + " is not empty; name a new folder.");
        }
      }
    }
  }

  private static Path home() {
    String home = System.getProperty("baton.home");
    if (home == null) {
      throw new Mistake("Run this through bin/baton, which knows where Baton is.");
    }
    return Path.of(home);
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
      String text = new String(in.readAllBytes(), StandardCharsets.UTF_8);
      for (Map.Entry<String, String> word : words.entrySet()) {
        text = text.replace(word.getKey(), word.getValue());
      }
      Files.createDirectories(folder.resolve(target).getParent());
      Files.writeString(folder.resolve(target), text);
    }
  }
}
