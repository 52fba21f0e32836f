package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.state.BillingService.Holder;
import baton.review.upgrade.DeclaredMigration;
import baton.review.upgrade.MigrationHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes a billing service through random releases, while its runs wait and its effects are pending.
 * No deploy has a flag, so each is refused, or every customer pays just what was agreed.
 */
@Tag("campaign")
class ReleaseStoriesTest {
  private static final int SEEDS =
      Integer.getInteger("baton.seeds", Boolean.getBoolean("baton.long") ? 16 : 4);
  private static final int RELEASES = 16;

  /** For each customer whose run has not ended, how many signals it has had. */
  private final Map<String, Integer> signals = new TreeMap<>();

  private final List<String> customers = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private Random random;
  private BillingService running;
  private Deploys deploys;

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCustomerPaysWhatWasAgreed(int seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    running = BillingService.first(Holder.values()[seed % Holder.values().length]);
    deploys = new Deploys(running.source());
    for (int release = 0; release < RELEASES; release++) {
      serve("c" + release);
      if (release == RELEASES / 2) {
        upgradeBaton();
      }
      switch (random.nextInt(7)) {
        case 0, 1 -> changeTheUnit();
        case 2 -> deploy("tidy", running.tidied());
        case 3 -> deploy("edit run()", running.withEdition(random.nextInt(3)));
        case 4 -> deploy("rename parameters", running.withNewNames());
        case 5 -> deploy("swap parameters", running.swapped());
        default -> migrateInvoices();
      }
    }
    List.copyOf(signals.keySet()).forEach(this::finish);
    customers.forEach(this::check);
  }

  private void serve(String newcomer) {
    if (customers.isEmpty() || random.nextInt(3) > 0) {
      assertThat(deploys.write("open", argumentsFor(newcomer))).isEqualTo("null");
      customers.add(newcomer);
      signals.put(newcomer, 0);
    }
    List.copyOf(signals.keySet()).stream()
        .filter(_ -> random.nextInt(4) == 0)
        .forEach(this::signal);
  }

  private void signal(String customer) {
    deploys.write("signal", argumentsFor(customer));
    deploys.wake("Renewal", customer);
    if (signals.merge(customer, 1, Integer::sum) == 2) {
      signals.remove(customer);
      deploys.answerEffects("Renewal", customer, "null");
      check(customer);
    }
  }

  private void finish(String customer) {
    while (signals.containsKey(customer)) {
      signal(customer);
    }
  }

  private void check(String customer) {
    assertThat(deploys.read("statement", argumentsFor(customer)))
        .as("%s of %s after %s", customer, running.holder(), story)
        .isEqualTo("75 dollars, one invoice");
  }

  /** Its refusal may depend neither on an edit of {@code run()}, nor on the number of deploys. */
  private void changeTheUnit() {
    boolean holdsOldValues =
        switch (running.holder()) {
          case NOTHING -> false;
          case LITERAL -> !signals.isEmpty();
          case VARIABLE, EFFECT -> signals.containsValue(1);
        };
    if (holdsOldValues) {
      BillingService edited = running.withEdition(running.edition() + 1);
      assertThat(deploy("unit", running.inSmallerUnit())).as("%s", story).isFalse();
      assertThat(deploy("unit and run()", edited.inSmallerUnit())).as("%s", story).isFalse();
      deploy("run() first", edited);
      assertThat(deploy("unit next", running.inSmallerUnit())).as("%s", story).isFalse();
    } else if (deploy("unit", running.inSmallerUnit())) {
      return;
    }
    assertThat(running.holder()).as("%s", story).isNotEqualTo(Holder.NOTHING);
    BillingService converting = running.inSmallerUnit().converting();
    assertThat(
            deploy("move from the last wait", converting.moving(List.of("due")))
                || deploy("move from both waits", converting.moving(List.of("trial", "due"))))
        .as("%s", story)
        .isTrue();
  }

  private void migrateInvoices() {
    assertThat(deploy("invoices get lists", running.withInvoices("new ArrayList<>(payments)")))
        .as("%s", story)
        .isFalse();
    assertThat(deploy("invoices get copies", running.withInvoices("List.copyOf(payments)")))
        .as("%s", story)
        .isTrue();
  }

  /** The running jar becomes one that 0.4.0 could have logged. */
  private void upgradeBaton() {
    deploys.sweep();
    deploys.forget(DeclaredMigration.RESOURCE);
    deploys.forget(MigrationHistory.RESOURCE);
    deploys.backdateTo(3);
    assertThat(deploy("upgrade", running)).as("%s", story).isTrue();
  }

  private boolean deploy(String what, BillingService next) {
    List<String> obstacles = deploys.deploy(next.source());
    story.add("%n%s %s".formatted(what, obstacles));
    assertThat(obstacles).as("%s", story).noneMatch(each -> each.contains("error"));
    running = obstacles.isEmpty() ? next : running;
    return obstacles.isEmpty();
  }

  private static String argumentsFor(String customer) {
    return "[\"" + customer + "\"]";
  }
}
