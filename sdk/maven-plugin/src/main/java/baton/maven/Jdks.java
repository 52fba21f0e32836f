package baton.maven;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.maven.plugin.MojoFailureException;

/** Finds a JDK that can run the compiler, in the places where bin/baton looks. */
public final class Jdks {
  private static final int OLDEST_JAVA = 25;
  private static final Pattern VERSION = Pattern.compile("JAVA_VERSION=\"(\\d+)");

  private Jdks() {}

  /** The JDK that the user has named, if that is not null, or else the first that is found. */
  static Path require(File named) throws MojoFailureException {
    Path jdk = named != null ? named.toPath() : find().orElse(null);
    if (jdk == null) {
      throw new MojoFailureException(
          "Baton's compiler needs JDK 25; install one, or name it with -Dbaton.javaHome=FOLDER.");
    }
    return jdk;
  }

  static String tool(Path jdk, String name) {
    return jdk.resolve("bin").resolve(name).toString();
  }

  private static Optional<Path> find() {
    List<Path> homes = new ArrayList<>(List.of(Path.of(System.getProperty("java.home"))));
    Optional.ofNullable(System.getenv("JAVA_HOME")).map(Path::of).ifPresent(homes::add);
    homes.addAll(within("/usr/lib/jvm", ""));
    homes.addAll(within(System.getProperty("user.home") + "/.sdkman/candidates/java", ""));
    homes.addAll(within("/Library/Java/JavaVirtualMachines", "Contents/Home"));
    return homes.stream().filter(home -> versionOf(home) >= OLDEST_JAVA).findFirst();
  }

  private static List<Path> within(String folder, String below) {
    File[] children = new File(folder).listFiles();
    return children == null
        ? List.of()
        : Arrays.stream(children).sorted().map(child -> child.toPath().resolve(below)).toList();
  }

  private static int versionOf(Path home) {
    try {
      Matcher version = VERSION.matcher(Files.readString(home.resolve("release")));
      return version.find() ? Integer.parseInt(version.group(1)) : 0;
    } catch (IOException notAJdk) {
      return 0;
    }
  }
}
