package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** Both cases are in the known issues. */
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
  void knownIssueTheCloneOfAnObjectThatIsFrozenForGoodLacksItsCache() {
    String reply = worker.run("ofAConstant", "[]");

    assertThatThrownBy(() -> assertThat(reply).isEqualTo("2")).isInstanceOf(AssertionError.class);
    assertThat(reply).isEqualTo("6");
  }

  @Test
  void knownIssueACacheThatClonesItsObjectAbortsOnASecondCopy() {
    String reply = worker.run("ofTwoCopies", "[]");

    assertThatThrownBy(() -> assertThat(reply).isEqualTo("4")).isInstanceOf(AssertionError.class);
    assertThat(reply).contains("baton.Unsupported");
  }
}
