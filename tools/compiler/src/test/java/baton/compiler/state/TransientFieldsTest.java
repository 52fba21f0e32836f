package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a feed and an export show of an entity. */
class TransientFieldsTest {
  /** The bag is like Guava's multimaps, whose superclass has the field. */
  private static final String LIBRARY =
      """
      package lib;
      import java.io.*;
      public class Lib {
        public static class Base implements Serializable { public transient String contents; }
        public static class Bag extends Base {
          private void writeObject(ObjectOutputStream out) {}
          public java.util.List<String> asList() { return java.util.List.of(contents); }
        }
        public static class Vault implements Serializable {
          public transient String password = "secret";
          private void writeObject(ObjectOutputStream out) {}
        }
        public static class User implements Serializable { public transient String password = "secret"; }
      }
      """;

  private static final String APPLICATION =
      """
      package shop;
      import baton.*;
      import java.time.*;
      import java.util.*;
      import lib.Lib.*;
      public class Main extends Entity {
        static class Login implements java.io.Serializable {
          transient String password = "secret";
          String name = "ann";
          private void writeObject(java.io.ObjectOutputStream out) {}
        }
        static class OwnBag extends Bag { transient String password = "secret"; }
        transient String password = "secret";
        final Bag bag = new OwnBag();
        final List<Object> nested = new ArrayList<>(List.of(new Login(), new User(), new Vault()));
        final OffsetDateTime when = OffsetDateTime.parse("2031-05-06T09:30+02:00");
        Main(String key) { super(key); bag.contents = "goods"; }
        @Workflow public static void open() { new Main("a"); }
      }
      """;

  @TempDir Path folder;

  @Test
  void transientFieldsStayOutAndALibrarysContainerShowsItsContents() throws IOException {
    Program program = compile();
    OneWorker worker = new OneWorker(program, Map.of());
    assertThat(worker.run("open", "[]")).isEqualTo("null");
    byte[] state = worker.store().values().iterator().next();

    assertThat(program.newStateWriter().json(program.entityTypes().getFirst(), "a", state))
        .contains("\"ann\"", "\"$contents\":[\"goods\"]", "\"2031-05-06T09:30:00+02:00\"")
        .contains("{\"@type\":\"Vault\",\"$partial\":true}")
        .doesNotContain("password", "secret");
    assertThat(program.stateJson(program.entityTypes().getFirst(), "a", state)).contains("secret");
  }

  private Program compile() throws IOException {
    Path main = Files.writeString(folder.resolve("Main.java"), APPLICATION);
    Path library = Files.writeString(folder.resolve("Lib.java"), LIBRARY);
    Path classes = folder.resolve("classes");
    ToolProvider javac = ToolProvider.findFirst("javac").orElseThrow();
    assertThat(javac.run(System.out, System.err, "-proc:none", "-d", "" + classes, "" + library))
        .isZero();
    return Programs.load(
        Compiler.compile(ApplicationReader.read(Path.of(main + File.pathSeparator + classes))));
  }
}
