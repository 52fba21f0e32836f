package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.review.upgrade.AcceptedLosses;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** {@code 0.2.1/clones.jar} is what {@code baton compile} of 0.2.1 made of this. */
  private static final String STORED =
      """
      public class Main {
        static class Quote implements Cloneable {
          int price = 1;
          private transient int first;
          int first() { if (first == 0) first = price; return first; }
          Quote copy() {
            try { return (Quote) clone(); }
            catch (CloneNotSupportedException e) { throw new IllegalStateException(e); }
          }
        }
        static class Shop extends Entity {
          final Quote quote;
          Shop(String key, boolean clones) { super(key); quote = clones ? STANDARD.copy() : new Quote(); quote.price = 5; }
          int read() { return quote.first(); }
        }
        static final Quote STANDARD = new Quote();
        @Workflow public static void open(boolean clones) { List.of(STANDARD).forEach(Quote::first); new Shop("s", clones); }
        @Workflow public static int read() { return Entity.get(Shop.class, "s").read(); }
      }
      """;

  private static final String CODES =
      """
      public class Main {
        static class Quote implements Cloneable {
          private transient byte[] code;
          byte[] bytes() { if (code == null) code = new byte[] {'C', 'O', 'D', 'E', '!'}; return code; }
          Quote copy() {
            try { return (Quote) clone(); }
            catch (CloneNotSupportedException e) { throw new IllegalStateException(e); }
          }
        }
        static class Shop extends Entity {
          final List<byte[]> values = new ArrayList<>();
          Shop(String key, int count) { super(key); while (values.size() < count) values.add(STANDARD.copy().bytes()); }
          byte[] at(int index) { return index < 0 ? STANDARD.bytes() : values.get(index); }
        }
        static final Quote STANDARD = new Quote();
        @Workflow public static void open(int count) { new Shop("s", count); }
        @Workflow public static boolean same(int a, int b) { Shop shop = Entity.get(Shop.class, "s"); return shop.at(a) == shop.at(b); }
      }
      """;

  private static final String REMEDY = "Clear the cache in clone()";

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

  @ParameterizedTest
  @CsvSource({"true, .*Clear the cache in clone.*", "false, 5"})
  void aRenamedCacheKeepsItsDoubt(boolean clones, String reply) {
    Deploys deploys = new Deploys(STORED);
    deploys.write("open", "[" + clones + "]");

    String renamed =
        STORED
            .replaceAll("first(?![()])", "earliest")
            .replace("private transient", "@Renamed(\"first\") private transient");
    assertThat(deploys.deploy(renamed)).isEmpty();
    assertThat(deploys.write("read", "[]")).matches(reply);
  }

  @ParameterizedTest
  @CsvSource({
    "private transient, private",
    "implements Cloneable, ''",
    "Quote copy() {, Quote copy() { if (first < 0) return null;"
  })
  void aCacheMustStayOneOnlyWhileAStoredCloneIsInDoubt(String text, String edit) {
    Deploys cloned = new Deploys(STORED);
    cloned.write("open", "[true]");
    Deploys constructed = new Deploys(STORED);
    constructed.write("open", "[false]");

    assertThat(cloned.deploy(STORED.replace(text, edit)).toString())
        .contains("Shop/s", "Quote.first", "clone");
    assertThat(constructed.deploy(STORED.replace(text, edit))).isEmpty();
    assertThat(constructed.write("read", "[]")).isEqualTo("5");

    String replaced = STORED.replace(text, edit).replaceAll("first(?![()])", "earliest");
    assertThat(cloned.deploy(replaced, "Main.Quote.first")).isEmpty();
    assertThat(cloned.write("read", "[]")).isEqualTo("5");
  }

  /** Objects of one name are stored once, and {@code ==} takes them for one. */
  @Test
  void theValuesOfManyClonesStayApart() {
    Deploys deploys = new Deploys(CODES);
    deploys.write("open", "[6000]");

    assertThat(deploys.purged("Shop", "s").split("CODE!", -1).length - 1).isEqualTo(6000);
    assertThat(deploys.write("same", "[7, 7]")).isEqualTo("true");
    assertThat(deploys.write("same", "[7, 8]")).contains(REMEDY);
    assertThat(deploys.write("same", "[7, -1]")).contains(REMEDY);
  }

  @Test
  void aStoredValueMayStillBeItsSourcesAfterTheCacheIsRenamed() {
    Deploys deploys = new Deploys(CODES);
    deploys.write("open", "[1]");

    String renamed =
        CODES
            .replace("code", "label")
            .replace("private transient", "@Renamed(\"code\") private transient");
    assertThat(deploys.deploy(renamed)).isEmpty();
    assertThat(deploys.write("same", "[0, -1]")).contains(REMEDY);
  }

  /**
   * A stated limit. Java gives 1 for the clone and 5 for the other, but 0.2 stored the same bytes
   * for both.
   */
  @Test
  void aCloneThat021StoredCountsAsNew() throws IOException {
    byte[] jar;
    try (InputStream resource = ClonedCachesTest.class.getResourceAsStream("0.2.1/clones.jar")) {
      jar = resource.readAllBytes();
    }
    Deploys cloned = new Deploys(jar);
    cloned.write("open", "[true]");
    Deploys constructed = new Deploys(jar);
    constructed.write("open", "[false]");
    assertThat(cloned.purged("Shop", "s")).isEqualTo(constructed.purged("Shop", "s"));
    assertThat(cloned.read("read", "[]")).isEqualTo("5");

    AcceptedLosses edited = new AcceptedLosses(Set.of(), true);
    assertThat(cloned.deploy(() -> OneWorker.jarOf(STORED), edited)).isEmpty();
    assertThat(cloned.write("read", "[]")).isEqualTo("5");
  }

  @Test
  void knownIssueACacheThatClonesItsObjectAbortsOnASecondCopy() {
    String reply = worker.run("ofTwoCopies", "[]");

    assertThatThrownBy(() -> assertThat(reply).isEqualTo("4")).isInstanceOf(AssertionError.class);
    assertThat(reply).contains("baton.Unsupported");
  }
}
