package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ClonedCachesTest {
  private static final String SOURCE =
      """
      public class Main {
        static class Quote implements Cloneable {
          int price = 1;
          private transient int first;
          private transient Quote doubled;
          int first() { if (first == 0) first = price; return first; }
          Quote doubled() { if (doubled == null) doubled = times(2); return doubled; }
          Quote times(int factor) {
            try { Quote made = (Quote) clone(); made.price *= factor; return made; }
            catch (CloneNotSupportedException e) { throw new IllegalStateException(e); }
          }
        }
        static class Shop extends Entity {
          final Quote quote = new Quote();
          Shop(String key) { super(key); }
        }
        static final Quote STANDARD = new Quote();
        @Workflow public static int ofAConstant() { return STANDARD.first() + STANDARD.times(5).first(); }
        @Workflow public static int ofTwoCopies() {
          Shop shop = new Shop("s");
          Quote other = shop.quote;
          return shop.quote.doubled().price + other.doubled().price;
        }
      }
      """;

  private final OneWorker worker = new OneWorker(OneWorker.compile(SOURCE), Map.of());

  @Test
  void aChangedCloneOfAConstantCannotReadACacheThatItMayHaveInherited() {
    assertThat(worker.run("ofAConstant", "[]"))
        .contains("baton.Unsupported", "Clear the cache in clone()");
  }

  @Test
  void aStoredCloneKeepsItsDoubtAcrossDeploysThatNameNoHiddenField() {
    String source =
        SOURCE
            .replace("final Quote quote = new Quote();", "final Quote quote = STANDARD.times(5);")
            .replace(
                "static final Quote STANDARD",
                "@Workflow public static void open() { new Shop(\"s\"); } @Workflow public static int first() { return Entity.get(Shop.class, \"s\").quote.first(); } static final Quote STANDARD");
    Deploys deploys = new Deploys(source);
    deploys.write("open", "[]");

    assertThat(deploys.deploy(source.replace("int price = 1;", "int price = 1; int more;")))
        .isEmpty();
    assertThat(deploys.write("first", "[]")).contains("Clear the cache in clone()");
    assertThat(deploys.deploy(source.replace("int price = 1;", "int price = 2; int more;")))
        .isEmpty();
    assertThat(deploys.write("first", "[]")).contains("Clear the cache in clone()");
  }

  @Test
  void knownIssueACacheThatClonesItsObjectAbortsOnASecondCopy() {
    String reply = worker.run("ofTwoCopies", "[]");

    assertThatThrownBy(() -> assertThat(reply).isEqualTo("4")).isInstanceOf(AssertionError.class);
    assertThat(reply).contains("baton.Unsupported");
  }
}
