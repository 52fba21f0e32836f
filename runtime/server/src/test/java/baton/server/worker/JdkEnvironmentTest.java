package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JdkEnvironmentTest {
  @TempDir private Path folder;

  @Test
  void neitherTheFolderNorTheMachinesZoneCounts() throws IOException {
    assertThat(nameOf("zones", "user.timezone", "UTC"))
        .isEqualTo(nameOf("zones", "user.timezone", "Asia/Tokyo"));
  }

  @Test
  void theReleaseTheDataAndTheOptionsDo() throws IOException {
    Path currencies = Files.writeString(folder.resolve("currencies"), "JP=JPZ,999,0");
    assertThat(
            List.of(
                nameOf("zones", "user.timezone", "UTC"),
                nameOf("other zones", "user.timezone", "UTC"),
                nameOf("zones", "java.version", "25.0.2"),
                nameOf("zones", "java.locale.providers", "HOST"),
                nameOf("zones", "java.util.currency.data", currencies.toString())))
        .doesNotHaveDuplicates();
  }

  private String nameOf(String zoneRules, String property, String value) throws IOException {
    Path home = Files.createTempDirectory(folder, "jdk");
    Files.writeString(Files.createDirectory(home.resolve("lib")).resolve("tzdb.dat"), zoneRules);
    Properties system = new Properties();
    system.setProperty("java.home", home.toString());
    system.setProperty("java.version", "25.0.1");
    system.setProperty(property, value);
    return JdkEnvironment.of(system);
  }
}
