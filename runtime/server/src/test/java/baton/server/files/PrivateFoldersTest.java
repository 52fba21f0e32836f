package baton.server.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrivateFoldersTest {
  @ParameterizedTest
  @CsvSource({", 700", "755, 700", "1777, 1777"})
  void aDataFolderIsItsOwnersAloneUnlessItIsSticky(String before, String after, @TempDir Path root)
      throws IOException {
    Path folder = root.resolve("data");
    if (before != null) {
      Files.setAttribute(Files.createDirectory(folder), "unix:mode", Integer.parseInt(before, 8));
    }
    FolderLock.take(folder).close();

    int mode = (Integer) Files.getAttribute(folder, "unix:mode");
    assertThat(Integer.toOctalString(mode & 01777)).isEqualTo(after);
  }
}
