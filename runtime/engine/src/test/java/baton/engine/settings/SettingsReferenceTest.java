package baton.engine.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** {@code bin/test engine -Dbaton.settings.write=true} writes the page's table anew. */
class SettingsReferenceTest {
  private static final Path PAGE = Path.of(System.getProperty("baton.home"), "docs/settings.md");

  @Test
  void thePageEndsWithTheTableThatTheCodeGives() throws IOException {
    String table = SettingsReference.markdown(Settings.DEFAULT);
    if (Boolean.getBoolean("baton.settings.write")) {
      String page = Files.readString(PAGE);
      Files.writeString(PAGE, page.substring(0, page.indexOf("| name |")) + table);
    }

    assertThat(Files.readString(PAGE))
        .endsWith(table)
        .contains("`silenceMillis`")
        .doesNotContain("hedgeMillis");
  }

  @Test
  void aMistypedNameListsOnlyTheOperatorsSettings() {
    assertThatThrownBy(() -> Settings.DEFAULT.with("silence", 1))
        .hasMessageContaining("silenceMillis")
        .hasMessageNotContaining("hedgeMillis");
  }
}
