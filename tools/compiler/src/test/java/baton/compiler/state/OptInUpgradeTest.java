package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.review.Compatibility;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.Review;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OptInUpgradeTest {
  private static final String OPTED_IN = "implements Timed, Sender, Deletable";
  private static final String MAIL = "record Mail(String to) implements Effect<Void> {}";

  private static String source(String interfaces, String stored, String effects) {
    return """
        public class Main {
          @Workflow public static void open() { new Shelf("s", new Cart("c")); }
          @Workflow public static int total() { return Entity.get(Cart.class, "c").total; }
        }
        class Shelf extends Entity {
          Object held;
          Shelf(String key, Cart cart) { super(key); held = %s; }
        }
        class Cart extends Entity %s {
          int total = 7;
          Cart(String key) { super(key); }
          public void wake() {}
        }
        %s
        """
        .formatted(stored, interfaces, effects);
  }

  @Test
  void aClassWithStoredEntitiesMayOptIn() {
    byte[] first = OneWorker.jarOf(source("", "cart.key()", ""));
    Program old = Programs.load(first);
    OneWorker before = new OneWorker(old, Map.of());
    before.run("open", "[]");
    Map<String, byte[]> stored = before.store();

    Review review =
        Compatibility.review(
            first,
            OneWorker.jarOf(source(OPTED_IN, "cart.key()", MAIL)),
            old.storedKinds(),
            new AcceptedLosses(Set.of(), false));

    assertThat(review.obstacles()).isEmpty();
    assertThat(new OneWorker(Programs.load(review.code()), stored).run("total", "[]"))
        .isEqualTo("7");
  }

  @Test
  void aClassCannotBecomeDeletableOnceAReferenceToItHasBeenStored() {
    assertThat(obstacles(source("", "cart", ""), source(OPTED_IN, "cart.key()", "")))
        .singleElement()
        .asString()
        .contains("Cart cannot become Deletable");
  }

  @Test
  void onlySenderAndAnEffectThatWasNeverSentMayBeDropped() {
    assertThat(String.join("\n", obstacles(source(OPTED_IN, "null", MAIL), source("", "null", ""))))
        .contains("implements Timed", "implements Deletable")
        .doesNotContain("Sender", "Mail");
    assertThat(
            String.join(
                "\n",
                obstacles(source(OPTED_IN, "new Mail(\"a\")", MAIL), source(OPTED_IN, "null", ""))))
        .contains("The effect Mail is gone");
  }

  private static List<String> obstacles(String present, String next) {
    Program old = OneWorker.compile(present);
    OneWorker worker = new OneWorker(old, Map.of());
    worker.run("open", "[]");
    worker.store();
    return Compatibility.check(old, OneWorker.compile(next), old.storedKinds());
  }
}
