package baton.compiler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.V1_8;

import baton.compiler.application.ApplicationReader;
import baton.compiler.diagnostics.CompileFailed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassWriter;

/** Whatever the compiler is given, it either compiles it or fails with a report. */
class DamagedInputTest {
  private static final String SOURCE =
      """
      import baton.*;
      import java.util.*;
      public class Till extends Entity {
        enum Coin { SMALL, LARGE }
        record Sale(Coin coin, long cents) {}
        static final List<String> NAMES = List.of("a");
        final List<Sale> sales = new ArrayList<>();
        Till(String key) { super(key); }
        @Workflow public String sell(Till other, Sale sale) {
          try {
            other.sales.forEach(each -> sales.add(each));
          } finally {
            sales.add(sale);
          }
          return NAMES + " " + sales;
        }
      }
      """;
  private static final SortedMap<String, byte[]> CLASSES =
      ApplicationReader.fromSources(SOURCE).originalBytes();

  @TempDir Path folder;

  @Test
  void classFilesWithAChangedByteOrCutShort() throws IOException {
    Random random = new Random(1);
    int refusals = 0;
    for (int i = 0; i < Integer.getInteger("baton.damagedInputs", 150); i++) {
      Map<String, byte[]> damaged = new TreeMap<>(CLASSES);
      String name = List.copyOf(CLASSES.keySet()).get(random.nextInt(CLASSES.size()));
      byte[] bytes = CLASSES.get(name).clone();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      damaged.put(name, i % 10 == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes);
      try {
        Compiler.compile(write(damaged));
      } catch (CompileFailed report) {
        assertThat(report.getMessage()).doesNotContain("\tat ");
        refusals++;
      }
    }
    assertThat(refusals).isGreaterThan(50);
  }

  @Test
  void aClassThatExtendsItself() {
    ClassWriter writer = new ClassWriter(0);
    writer.visit(V1_8, ACC_PUBLIC, "Loop", null, "Loop", null);
    assertThatThrownBy(() -> Compiler.compile(write(Map.of("Loop", writer.toByteArray()))))
        .isInstanceOf(CompileFailed.class)
        .hasMessageContaining("Loop is its own superclass");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 / (Integer.parseInt(\"0\"))", "down()", "new int[-1].length"})
  void anInitialiserThatFails(String value) {
    String source =
        """
        public class Main {
          static final int N = %s;
          static int down() { return down() + 1; }
          @baton.Workflow public static int run() { return N; }
        }
        """;
    assertThatThrownBy(
            () -> Compiler.compile(ApplicationReader.fromSources(source.formatted(value))))
        .isInstanceOf(CompileFailed.class)
        .hasMessageContaining("Main cannot be initialised");
  }

  private Path write(Map<String, byte[]> classes) throws IOException {
    for (Map.Entry<String, byte[]> type : classes.entrySet()) {
      Files.write(folder.resolve(type.getKey() + ".class"), type.getValue());
    }
    return folder;
  }
}
