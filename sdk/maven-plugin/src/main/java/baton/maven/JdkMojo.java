package baton.maven;

import java.io.File;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.maven.plugin.AbstractMojo;
import org.apache.maven.plugin.MojoFailureException;

/**
 * Has javac and the tests run on JDK 25 where Maven itself runs on an older one, which could
 * neither read nor load the testkit. What the project has chosen for itself stands.
 */
public final class JdkMojo extends AbstractMojo {
  private File javaHome;
  private Properties properties;

  @Override
  public void execute() throws MojoFailureException {
    Path jdk = Jdks.require(javaHome);
    if (!jdk.equals(Path.of(System.getProperty("java.home")))) {
      getLog().info("Compiling and testing on " + jdk);
      properties.putIfAbsent("maven.compiler.fork", "true");
      properties.putIfAbsent("maven.compiler.executable", Jdks.tool(jdk, "javac"));
      properties.putIfAbsent("jvm", Jdks.tool(jdk, "java"));
    }
  }
}
