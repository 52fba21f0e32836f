package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A refusal prints a migration in Kotlin, which needs only its values to carry the old ones. */
class KotlinMigrationsTest {
  private static final String SOURCE =
      """
      @JvmInline value class Cents(val value: Long)
      data class Line(val sku: String, val cents: Long«¦, val quantity: Int») {
        LINE
      }
      class Account(key: String, val owner: String, opening: Long) : Entity(key) {
        val opened = Request.time()
        var balance = «opening¦Cents(opening)»
        var note: String«?¦» = «null¦""»
        val lines = mutableListOf<Line>()
        «¦var tags = mutableListOf<String>().apply { for (each in 1..2) add("t$each") }»
        init { lines.add(Line("tea", 400«¦, 1»)) }
        ACCOUNT
        fun buy() { lines.add(Line("jam", 5«¦, 1»)) }
        fun show() = "$owner $balance $note $lines"«¦ + tags»
      }
      object Main {
        @JvmStatic @Workflow fun open() { Account("a", "ann", 5000).buy() }
        @JvmStatic @Workflow fun show() = Entity.get(Account::class.java, "a").show()
      }
      """;

  @TempDir Path folder;

  private byte[] jarOf(String side, String line, String account) throws IOException {
    return jarOf(
        SOURCE.replaceAll(EditMatrix.EDIT, side).replace("LINE", line).replace("ACCOUNT", account));
  }

  private byte[] jarOf(String source) throws IOException {
    return new KotlinBuild(
            folder.resolve(Integer.toHexString(source.hashCode())), Map.of("shop", source))
        .jarOf("shop");
  }

  private static String printedFor(String className, List<String> refusal) {
    String advice =
        refusal.stream()
            .filter(each -> each.contains("put it in " + className))
            .findAny()
            .orElseThrow();
    return advice.substring(advice.indexOf("@Migration"));
  }

  @Test
  void aDefaultReplacesNoStoredValueAndWhatIsPassedStands() throws IOException {
    String source =
        """
        data class Range(val on: Boolean, val low: Long, val high: Long = low«¦, val width: Long») {
          «¦@Migration(2) private constructor(on: Boolean, low: Long, high: Long) : this(ARGUMENTS, width = high - low)»
        }
        class Account(key: String) : Entity(key) { val range = Range(true, 5, 9«¦, 4») }
        object Main {
          @JvmStatic @Workflow fun open() { Account("a") }
          @JvmStatic @Workflow fun show() = "" + Entity.get(Account::class.java, "a").range
        }
        """;
    Deploys deploys = new Deploys(jarOf(source.replaceAll(EditMatrix.EDIT, "$1")));
    assertThat(deploys.write("open", "[]")).isEqualTo("null");
    String next = source.replaceAll(EditMatrix.EDIT, "$2");

    byte[] leftOut =
        jarOf(
            next.replace(", high: Long) :", ") :")
                .replace("ARGUMENTS, width = high - low", "!on, low, width = 0"));
    assertThat(deploys.deploy(() -> leftOut))
        .anyMatch(each -> each.contains("Range.high would lose"));

    byte[] passed = jarOf(next.replace("ARGUMENTS", "!on, low, high"));
    assertThat(deploys.deploy(() -> passed)).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo("Range(on=false, low=5, high=9, width=4)");
  }

  @Test
  void thePrintedMigrationsCarryTheValuesOver() throws IOException {
    Deploys deploys = new Deploys(jarOf("$1", "", ""));
    assertThat(deploys.write("open", "[]")).isEqualTo("null");
    byte[] without = jarOf("$2", "", "");
    List<String> refusal = deploys.deploy(() -> without);
    String line = printedFor("Line", refusal);
    String account = printedFor("Account", refusal);

    assertThatThrownBy(() -> jarOf("$2", line, account)).hasMessageContaining("never uses");
    String filled =
        account
            .replace("tags = TODO()", "tags = mutableListOf(\"t1\", \"t2\")")
            .replace("balance = TODO()", "balance = Cents(balance)")
            .replace("note = TODO()", "note = note ?: \"none\"");

    byte[] unfinished = jarOf("$2", line, filled);
    assertThat(deploys.deploy(() -> unfinished))
        .singleElement()
        .asString()
        .contains("cannot be migrated", "NotImplementedError");

    byte[] unchecked = jarOf("$2", line, filled.replace("String?", "String"));
    assertThat(deploys.deploy(() -> unchecked))
        .singleElement()
        .asString()
        .contains("takes note as String, but it is stored as String?");

    byte[] completed = jarOf("$2", line.replace("TODO()", "1"), filled);
    assertThat(deploys.deploy(() -> completed)).isEmpty();
    assertThat(deploys.read("show", "[]"))
        .isEqualTo(
            "ann Cents(value=5000) none [Line(sku=tea, cents=400, quantity=1), Line(sku=jam, cents=5, quantity=1)][t1, t2]");
  }
}
