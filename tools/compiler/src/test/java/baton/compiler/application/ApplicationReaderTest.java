package baton.compiler.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.diagnostics.CompileFailed;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationReaderTest {
  private static final String SOURCE =
      """
      package shop;
      public class Cart extends baton.Entity {
        record Line(int count) {}
        Cart(String key) { super(key); }
      }
      """;

  @TempDir Path folder;

  @Test
  void sourcesClassesAndJarsGiveTheSameClasses() throws IOException {
    Files.writeString(Files.createDirectory(folder.resolve("src")).resolve("Cart.java"), SOURCE);
    Application sources = ApplicationReader.read(folder.resolve("src"));
    writeClasses(sources, folder.resolve("classes"));
    try (FileSystem jar =
        FileSystems.newFileSystem(folder.resolve("app.jar"), Map.of("create", true))) {
      writeClasses(sources, jar.getPath("/"));
    }

    assertThat(sources.sourceLine("shop/Cart.java", 1)).contains("package shop;");
    for (String form : new String[] {"src", "classes", "app.jar"}) {
      Application read = ApplicationReader.read(folder.resolve(form));
      assertThat(read.classes())
          .map(type -> type.name)
          .containsExactly("shop/Cart", "shop/Cart$Line");
      assertThat(read.hierarchy().entityClasses())
          .map(type -> type.name)
          .containsExactly("shop/Cart");
    }
  }

  @Test
  void aSourceThatIsNotUtf8IsRefusedByName() throws IOException {
    Path source = folder.resolve("Cart.java");
    for (String charset : List.of("windows-1252", "UTF-16")) {
      Files.writeString(source, SOURCE + "// Zoë", Charset.forName(charset));

      assertThatThrownBy(() -> ApplicationReader.read(folder))
          .isInstanceOf(CompileFailed.class)
          .hasMessage(source + " is not UTF-8 text; save it with that encoding.");
    }
  }

  @Test
  void soIsOneFromWhichAnotherCompilerMadeTheClasses() throws IOException {
    Path classes = folder.resolve("classes");
    writeClasses(ApplicationReader.fromSources(SOURCE), classes);
    for (String name : List.of("Cart.java", "Cart.kt")) {
      Path source = Files.createTempDirectory(folder, "src").resolve(name);
      Files.writeString(source, "// Zoë", Charset.forName("windows-1252"));

      assertThatThrownBy(
              () -> ApplicationReader.read(List.of(classes), List.of(source.getParent())))
          .hasMessageStartingWith(source + " is not UTF-8");
    }
  }

  @Test
  void aByteOrderMarkAndWindowsLineEndsChangeNothing() throws IOException {
    Files.writeString(folder.resolve("Cart.java"), "\uFEFF" + SOURCE.replace("\n", "\r\n"));

    assertThat(ApplicationReader.read(folder).originalBytes().get("shop/Cart"))
        .isEqualTo(ApplicationReader.fromSources(SOURCE).originalBytes().get("shop/Cart"));
  }

  @Test
  void javacsErrorsNameTheirLine() {
    assertThatThrownBy(() -> ApplicationReader.fromSources(SOURCE.replace("int", "nonsense")))
        .isInstanceOf(CompileFailed.class)
        .hasMessageContaining("Cart.java:3: error");
  }

  @Test
  void aWrongPathGetsOneSentence() throws IOException {
    Path text = Files.writeString(folder.resolve("app.jar"), "not a jar");
    Path damaged = Files.createDirectory(folder.resolve("damaged"));
    Files.writeString(damaged.resolve("A.class"), "not a class file");

    assertThatThrownBy(() -> ApplicationReader.read(folder.resolve("missing")))
        .hasMessageEndingWith("missing does not exist.");
    assertThatThrownBy(() -> ApplicationReader.read(Files.createDirectory(folder.resolve("empty"))))
        .hasMessageEndingWith("empty holds no Java sources or classes.");
    assertThatThrownBy(() -> ApplicationReader.read(text))
        .hasMessageEndingWith("app.jar is not a readable folder or jar.");
    assertThatThrownBy(() -> ApplicationReader.read(damaged))
        .hasMessageEndingWith("A.class is not a class file.");
  }

  private static void writeClasses(Application application, Path root) throws IOException {
    Files.createDirectories(root.resolve("shop"));
    for (Map.Entry<String, byte[]> type : application.originalBytes().entrySet()) {
      Files.write(root.resolve(type.getKey() + ".class"), type.getValue());
    }
  }
}
