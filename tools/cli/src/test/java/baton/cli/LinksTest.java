package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the repository's pages. {@link ReleaseTest} checks those of the archive likewise. */
class LinksTest {
  @Test
  void everyLinkLeadsToAFileAndEveryAnchorToAHeading() throws IOException {
    assertThat(DeadLinks.in(Path.of(System.getProperty("baton.home")))).isEmpty();
  }

  @Test
  void aMissingFileImageOrHeadingIsFound(@TempDir Path parent) throws IOException {
    Path folder = Files.createDirectories(parent.resolve("release/docs")).getParent();
    Files.writeString(parent.resolve("outside.md"), "");
    Files.writeString(folder.resolve("README.md"), "# B023: `==` on strings");
    Files.writeString(
        folder.resolve("docs/page.md"),
        """
        # Here
        [a](../README.md#b023--on-strings) [b](#here) [c](https://example.org) `[d](code.md)`
        [e](gone.md) ![f](gone.png) [g](#there) [h](../../outside.md)

        | table |
        | --- |
        | [i](../README.md#gone) |
        """);

    assertThat(DeadLinks.in(folder))
        .containsExactly(
            "docs/page.md: gone.md",
            "docs/page.md: gone.png",
            "docs/page.md: #there",
            "docs/page.md: ../../outside.md",
            "docs/page.md: ../README.md#gone");
  }
}
