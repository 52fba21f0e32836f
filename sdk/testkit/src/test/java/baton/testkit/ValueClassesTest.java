package baton.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A client cannot pass by the checks of one of Kotlin's value classes. The Java here stands for
 * what Kotlin 2.4 makes of the following, with the metadata of these signatures:
 *
 * <pre>{@code
 * @JvmInline value class Amount(val cents: Long) { init { require(cents > 0) } }
 * data class Transfer(val amount: Amount, val note: String?)
 * object Bad { @JvmStatic @JvmName("pay") @Workflow fun pay(amount: Amount): Long = amount.cents }
 * }</pre>
 */
class ValueClassesTest {
  private static final String VALUES =
      """
      package shop;
      final class Amount {
        private final long cents;
        private Amount(long cents) { this.cents = cents; }
        public static long constructor_impl(long cents) {
          if (cents <= 0) throw new IllegalArgumentException("not positive");
          return cents;
        }
      }
      @kotlin.Metadata(
          mv = {2, 4, 0},
          d1 = "\\0\\30\\12\\2\\30\\2\\12\\2\\20\\0\\12\\0\\12\\2\\30\\2\\12\\0\\12\\2\\20\\16\\12\\2\\10\\2\\30\\0\\62\\2\\60\\1\\102\\31\\22\\6\\20\\2\\32\\2\\60\\3\\22\\10\\20\\4\\32\\4\\30\\1\\60\\5\\242\\6\\4\\10\\6\\20\\7",
          d2 = {"Lshop/Transfer;", "", "amount", "Lshop/Amount;", "note", "", "<init>",
                "(JLjava/lang/String;Lkotlin/jvm/internal/DefaultConstructorMarker;)V"})
      final class Transfer {
        private final long amount;
        private final String note;
        private Transfer(long amount, String note) { this.amount = amount; this.note = note; }
      }
      """;

  @TempDir Path folder;

  @Test
  void oneInADataClassOrAListIsChecked() throws IOException {
    Path classes =
        compile(
            """
            class Shop {
              @baton.Workflow public static Transfer send(Transfer it) { return it; }
              @baton.Workflow public static Object all(java.util.List<Amount> it) { return it; }
            }
            """);
    for (Testkit testkit : List.of(Testkit.plain(classes), Testkit.compiled(classes))) {
      assertThat(run(testkit, "send [{\"amount\": 5}]")).contains("{\"amount\":5,\"note\":null}");
      assertThat(run(testkit, "send [{\"amount\": -5}]")).contains("not positive");
      assertThat(run(testkit, "all [[{\"cents\": 5}]]")).contains("[{\"cents\":5}]");
      assertThat(run(testkit, "all [[{\"cents\": -5}]]")).contains("not positive");
    }
  }

  @Test
  void oneThatAWorkflowTakesDirectlyIsACompileError() throws IOException {
    Path classes =
        compile(
            """
            @kotlin.Metadata(
                mv = {2, 4, 0},
                d1 = "\\0\\42\\12\\2\\30\\2\\12\\2\\20\\0\\12\\2\\10\\3\\12\\2\\20\\11\\12\\0\\12\\2\\30\\2\\12\\0\\12\\2\\30\\2\\12\\2\\30\\2\\12\\0\\10\\306\\2\\30\\0\\62\\2\\60\\1\\102\\11\\10\\2\\242\\6\\4\\10\\2\\20\\3\\112\\47\\20\\4\\32\\2\\60\\5\\62\\6\\20\\6\\32\\2\\60\\7\\110\\7\\142\\2\\10\\11\\142\\14\\10\\12\\22\\10\\10\\13\\22\\4\\10\\10\\50\\4\\242\\6\\2\\20\\10",
                d2 = {"Lshop/Bad;", "", "<init>", "()V", "pay", "", "amount", "Lshop/Amount;", "(J)J",
                      "Lkotlin/jvm/JvmStatic;", "Lkotlin/jvm/JvmName;", "name"})
            class Bad { @baton.Workflow public static long pay(long amount) { return amount; } }
            """);
    assertThatThrownBy(() -> Testkit.compiled(classes))
        .hasMessageContaining("B014")
        .hasMessageContaining("the value class Amount");
  }

  private static String run(Testkit testkit, String call) {
    return testkit.run(Call.parse("Shop." + call)).toString();
  }

  private Path compile(String workflows) throws IOException {
    Path classes = Files.createDirectory(folder.resolve("classes"));
    Path shop = Files.writeString(folder.resolve("Shop.java"), VALUES + workflows);
    Path metadata =
        Files.writeString(
            folder.resolve("Metadata.java"),
            """
            package kotlin;
            @java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME)
            public @interface Metadata { int[] mv(); String[] d1(); String[] d2(); }
            """);
    String[] arguments = {
      "-cp", System.getProperty("java.class.path"), "-d", "" + classes, "" + shop, "" + metadata
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    // Java cannot spell the name that Kotlin gives it.
    Path amount = classes.resolve("shop/Amount.class");
    String bytes = Files.readString(amount, ISO_8859_1);
    Files.writeString(amount, bytes.replace("constructor_impl", "constructor-impl"), ISO_8859_1);
    return classes;
  }
}
