package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stored map's keys are hashed again after any deploy, which must not show in an outcome. */
class RehashTest {
  private static final String SOURCE =
      """
      public class Main {
        static Store store() { return Entity.get(Store.class, "s"); }
        @Workflow public static String greet() { return "Hello"; }
        @Workflow public static void open() { new Store("s"); }
        @Workflow public static long bill() {
          long total = 0;
          for (int size = 0; size < 1000; size++) total += store().prices().get(new Article("screw", size));
          return total;
        }
        @Workflow(readOnly = true) public static boolean takeInARead() { return store().take(7); }
        @Workflow public static void takeAndAbort() { store().take(7); throw new IllegalStateException("undone"); }
      }
      record Article(String name, int size) { public int hashCode() { return Objects.hash(name, size); } }
      class Store extends Entity {
        final Map<Article, Integer> prices = new HashMap<>();
        Store(String key) { super(key); for (int size = 0; size < 3000; size++) prices.put(new Article("screw", size), 1); }
        Map<Article, Integer> prices() { return prices; }
        boolean take(int size) { return prices.remove(new Article("screw", size)) != null; }
      }
      """;

  private final Deploys deploys = new Deploys(SOURCE);

  @BeforeEach
  void storeAndDeploy() {
    deploys.write("open", "[]");
    assertThat(deploys.deploy(SOURCE.replace("Hello", "Welcome"))).isEmpty();
  }

  @Test
  void theRequestDoesNotPayForIt() {
    assertThat(deploys.read("bill", "[]")).isEqualTo("1000");
  }

  @Test
  void aReadThatWritesStillAborts() {
    assertThat(deploys.read("takeInARead", "[]")).contains("Unsupported");
  }

  @Test
  void anAbortLeavesTheStoredBytesAsTheyWere() {
    assertThat(deploys.deploy(SOURCE.replace("(name, size)", "(size, name)"))).isEmpty();
    OneWorker untouched = deploys.newWorker();
    OneWorker worker = deploys.newWorker();

    assertThat(worker.run("takeAndAbort", "[]")).contains("undone");

    assertThat(worker.store().get("Store/s")).isEqualTo(untouched.store().get("Store/s"));
  }

  @Test
  void aHashCodeThatNeverEndsStillAborts() {
    String endless = SOURCE.replace("return Objects", "while (size == 99) {} return Objects");
    deploys.force(endless);
    assertThat(deploys.read("bill", "[]")).contains("LimitExceeded");
  }
}
