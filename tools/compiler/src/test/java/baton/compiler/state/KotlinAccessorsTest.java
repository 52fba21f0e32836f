package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.steps.run.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** JSON reaches a property's accessors with the types that Kotlin declares. */
@Tag("campaign")
class KotlinAccessorsTest {
  private static final String CENTS =
      "@JvmInline value class Cents(val v: Long) { init { require(v >= 0) } }\n";

  private static final String ORDERS =
      """
      @JvmInline value class Sku(val text: String)
      class Count { var n = 0u; set(value) { require(value != 7u) { "not seven" }; field = value } }
      class Order {
        var note = ""
        var sku = Sku("")
        var price = Cents(0)
        var version = 0u; private set
      }
      object Main {
        @JvmStatic @Workflow fun count(c: Count) = "${c.n}"
        @JvmStatic @Workflow fun order(o: Order) = o.sku.text
      }
      """;

  private static final String RECEIVER =
      """
      object Main { @JvmStatic @get:JvmName("twice") @get:Workflow val UInt.twice get() = toLong() * 2 }
      """;

  private static final String UNCHECKED =
      """
      class Main(key: String) : Entity(key) { @set:JvmName("reprice") @set:Workflow var price = Cents(0) }
      """;

  private static KotlinBuild build;

  @BeforeAll
  static void compile(@TempDir Path folder) throws IOException {
    build =
        new KotlinBuild(
            folder,
            Map.of("orders", CENTS + ORDERS, "receiver", RECEIVER, "unchecked", CENTS + UNCHECKED));
  }

  private static OneWorker workerOf(String packageName) {
    return new OneWorker(Programs.load(build.jarOf(packageName)), Map.of());
  }

  @Test
  void aVarOfAValueClassIsSetByItsSetter() {
    OneWorker worker = workerOf("orders");

    assertThat(worker.run("count", "[{\"n\":3000000000}]")).isEqualTo("\"3000000000\"");
    assertThat(worker.run("count", "[{\"n\":7}]")).contains("not seven");
    assertThat(worker.run("count", "[{\"n\":-1}]")).contains("from 0 to 4294967295");
    assertThat(worker.run("order", "[{\"sku\":\"a\"}]")).isEqualTo("\"a\"");
    assertThat(worker.run("order", "[{\"version\":1}]")).contains("cannot be given");
    assertThat(worker.run("order", "[{\"price\":-1}]")).contains("IllegalArgumentException");
  }

  /** The call should commit. */
  @Test
  void knownIssueAVarOfAValueClassWithChecksCannotBeSet() {
    assertThat(workerOf("orders").run("order", "[{\"price\":5}]"))
        .contains("Order.price cannot be given");
  }

  @Test
  void anUnsignedReceiverIsUnsigned() {
    OneWorker worker = workerOf("receiver");

    assertThat(worker.run("twice", "[-1]")).contains("from 0 to 4294967295");
    assertThat(worker.run("twice", "[3000000000]")).isEqualTo("6000000000");
  }

  @Test
  void aSetterThatIsAWorkflowMayNotPassByTheChecksOfAValueClass() {
    assertThatThrownBy(() -> build.jarOf("unchecked")).hasMessageContaining("B014");
  }
}
