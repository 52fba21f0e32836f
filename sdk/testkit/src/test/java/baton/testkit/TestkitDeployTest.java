package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TestkitDeployTest {
  @TempDir Path folder;

  private Path version(String members) throws IOException {
    Path app = Files.createTempDirectory(folder, "app");
    Files.writeString(
        Files.createDirectory(app.resolve("shop")).resolve("Account.java"),
        """
        package shop;
        import baton.*;
        public class Account extends Entity {
          Account(String key) { super(key); }
          @Workflow public static void open(String key) { new Account(key); }
          %s
        }
        """
            .formatted(members));
    return app;
  }

  @Test
  void aDeployIsReviewedAndItsMigrationTriedAndRun() throws IOException {
    Testkit kit = Testkit.compiled(version("long cents = 5012;"));
    assertThat(kit.run(new Call("Account", null, "open", "[\"a\"]")).committed()).isTrue();
    String migration = "long euros; @Migration(2) void migrate(long cents) { euros = cents / %d; }";

    assertThatThrownBy(() -> kit.deploy(version("long euros;")))
        .isInstanceOf(DeployRefused.class)
        .hasMessageContaining("private void migrateTo2(long cents)");
    assertThatThrownBy(() -> kit.deploy(version(migration.formatted(0))))
        .hasMessageContaining("Account/a cannot be migrated");
    assertThat(kit.state().get("Account/a")).contains("5012");

    assertThat(kit.deploy(version(migration.formatted(100))))
        .contains("Migrates each stored Account to version 2.");
    String migrated = kit.state().get("Account/a");
    assertThat(migrated).contains("euros", "50").doesNotContain("5012");

    assertThatThrownBy(() -> kit.deploy(version(migration.formatted(10))))
        .hasMessageContaining("would never run");
    kit.deploy(version(migration.formatted(100) + " void later() {}"));
    assertThat(kit.state().get("Account/a")).isEqualTo(migrated);
  }
}
