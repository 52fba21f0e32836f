package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cache of a {@code long} or a {@code double} works as one of an {@code int} does. */
class WideCachesTest {
  private static final String SOURCE =
      """
      public class Main {
        static class Quote %2$s {
          int price = 3;
          private transient %1$s total;
          %1$s total() { %3$s }
          /*reader*/
        }
        static final Quote STANDARD = new Quote();
        static class Shop extends Entity {
          final Quote quote = new Quote();
          Shop(String key) { super(key); }
          Quote quote() { return quote; }
          long raised() { quote.price++; return (long) quote.total(); }
        }
        @Workflow public static long open() { new Shop("t"); return new Shop("s").raised(); }
        @Workflow public static long raised(String key) { return Entity.get(Shop.class, key).raised(); }
        /*more*/
      }
      """;

  private static final String MORE =
      """
      @Workflow public static long ofAConstant() { return (long) STANDARD.total(); }
      @Workflow public static long ofACopy() { return (long) Entity.get(Shop.class, "t").quote().total(); }
      @Workflow(readOnly = true) public static long inARead() { return ofACopy(); }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long   | ''                   | if (total == 0) total = price * 2; return total;
          long   | implements Cloneable | var sum = total; if (sum != 0) return sum; return total = price * 2;
          double | implements Cloneable | if (total == 0) total = price * 2; return total;
          """)
  void itWorksIfFrozenAndKeepsItsFirstValue(String type, String supertypes, String body) {
    String source = SOURCE.formatted(type, supertypes, body);
    // A second reader makes an ordinary field of it, as 0.3.0 did.
    Deploys deploys = new Deploys(source.replace("/*reader*/", "Object peek() { return total; }"));
    assertThat(deploys.write("open", "[]")).isEqualTo("8");

    assertThat(deploys.deploy(source.replace("/*more*/", MORE))).isEmpty();

    assertThat(deploys.write("raised", "[\"s\"]")).isEqualTo("8");
    assertThat(deploys.write("ofAConstant", "[]")).isEqualTo("6");
    assertThat(deploys.read("inARead", "[]")).isEqualTo("6");
    assertThat(deploys.write("ofACopy", "[]")).isEqualTo("6");
    assertThat(deploys.write("raised", "[\"t\"]")).isEqualTo("6");
  }

  @ParameterizedTest
  @CsvSource({"long", "double"})
  void aCloneOfAConstantAbortsOnlyIfItsValueIsInDoubt(String type) {
    String body =
        "if (total == 0) total = price * 2; return total; }"
            + " Quote at(int price) throws Exception { Quote q = (Quote) clone(); q.price = price; return q;";
    Deploys deploys =
        new Deploys(
            SOURCE
                .formatted(type, "implements Cloneable", body)
                .replace(
                    "/*more*/",
                    "@Workflow public static long at(int price) throws Exception { return (long) STANDARD.at(price).total(); }"));

    assertThat(deploys.write("at", "[3]")).isEqualTo("6");
    assertThat(deploys.write("at", "[4]")).contains("baton.Unsupported");
  }
}
