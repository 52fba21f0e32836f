package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.jar.CompilerVersion;
import baton.abi.jar.JarLoader;
import baton.review.upgrade.AcceptedLosses;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The name and the place of a stored constant do not depend on which records the code compares. */
class RecordConstantsTest {
  private static final String SOURCE =
      """
      public class Main {
        static final List<Plan> PLANS = List.of(new Plan(1), new Plan(2), new Plan(3));
        static final Offer OFFER = new Offer(new Money(0), new Plan(4), new Plan(5));
        static Customer ann() { return Entity.get(Customer.class, "ann"); }
        @Workflow public static void open() { new Customer("ann"); }
        @Workflow public static String show() { return ann().show(); }
      }
      record Coupon(String code) { static final Coupon NONE = new Coupon("none"); }
      record Money(long cents) {}
      record Offer(Money fee, Plan first, Plan second) {}
      class Plan { final Money price; Plan(long cents) { price = new Money(cents); } }
      class Customer extends Entity {
        int visits;
        Coupon coupon = Coupon.NONE;
        Plan plan = Main.PLANS.get(1);
        Plan offered = Main.OFFER.second();
        Money price = Main.PLANS.get(2).price;
        Customer(String key) { super(key); }
        String show() {
          visits++;
          return coupon.code() + plan.price.cents() + offered.price.cents() + price.cents() + (%s);
        }
      }
      """;
  private static final String NONE_COMPARED = "coupon.equals(Coupon.NONE)";
  private static final String COUPON_COMPARED = "coupon == Coupon.NONE";
  private static final String ALL_COMPARED =
      COUPON_COMPARED + " && price == Main.PLANS.get(2).price && Main.OFFER == Main.OFFER";
  private static final String SHOWN = "none253true";

  private static void assertKeptThrough(Deploys deploys, String... comparisons) {
    deploys.write("open", "[]");
    for (String comparison : comparisons) {
      assertThat(deploys.deploy(SOURCE.formatted(comparison))).as(comparison).isEmpty();
      assertThat(deploys.write("show", "[]")).as(comparison).isEqualTo(SHOWN);
    }
  }

  @Test
  void comparisonsMayGoAndComeBack() {
    Deploys deploys = new Deploys(SOURCE.formatted(ALL_COMPARED));

    assertKeptThrough(deploys, NONE_COMPARED, COUPON_COMPARED, NONE_COMPARED, ALL_COMPARED);
  }

  @Test
  void theFirstComparisonMovesNoPartOfAConstant() {
    Deploys deploys = new Deploys(SOURCE.formatted(NONE_COMPARED));

    assertKeptThrough(deploys, "plan.price != offered.price && Main.OFFER == Main.OFFER");
    assertThat(deploys.lastReview().warnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {NONE_COMPARED, COUPON_COMPARED, ALL_COMPARED})
  void thePlacesThatAnEarlierCompilerCountedKeepTheirMeaning(String comparison) {
    byte[] jar = OneWorker.jarOf(SOURCE.formatted(comparison));
    Deploys deploys =
        new Deploys(new JarLoader(jar).with(Map.of(CompilerVersion.RESOURCE, new byte[] {1})));

    assertKeptThrough(deploys, comparison, "plan.price != offered.price", NONE_COMPARED);
  }

  @Test
  void aValueRecordThatIsAddedOrSharedOrMadeAClassMovesNoOtherPart() {
    String source = SOURCE.formatted("true");
    for (String edited :
        List.of(
            source.replace("class Plan {", "class Plan { final Money fee = new Money(7);"),
            source.replace("new Offer(new Money(0),", "new Offer(null,"),
            source
                .replace("new Money(0)", "Money.ZERO")
                .replace("cents) {}", "cents) { static final Money ZERO = new Money(0); }"),
            source.replace(
                "record Money(long cents) {}",
                "class Money { final long cents; Money(long c) { cents = c; } long cents() { return cents; } }"))) {
      Deploys deploys = new Deploys(source);
      deploys.write("open", "[]");

      assertThat(deploys.deploy(edited)).as(edited).isEmpty();
      assertThat(deploys.write("show", "[]")).isEqualTo(SHOWN);
    }
  }

  @Test
  void aRecordThatAnEarlierVersionNeverMadeHasHadNoIdentity() {
    assertMayBeginToMakeFees(new Deploys(SOURCE.formatted("true") + "record Fee(long cents) {}"));
  }

  @Test
  void aConstantThatWasStoredByNameStaysProtected() {
    Deploys deploys = new Deploys(SOURCE.formatted(ALL_COMPARED));
    assertKeptThrough(deploys, NONE_COMPARED);
    String source = SOURCE.formatted(NONE_COMPARED);

    for (String edited :
        List.of(source.replace("\"none\"", "\"nil\""), source.replace("Plan(3)", "Plan(9)"))) {
      assertThat(deploys.deploy(edited)).singleElement().asString().contains("changed");
    }
  }

  @Test
  void oneThatWasStoredAsACopyMayBeEdited() {
    Deploys deploys = new Deploys(SOURCE.formatted("true"));
    deploys.write("open", "[]");
    String edited =
        SOURCE.formatted("true").replace("\"none\"", "\"nil\"").replace("Plan(3)", "Plan(9)");

    assertThat(deploys.deploy(edited)).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo(SHOWN);
  }

  @Test
  void comparingTheEnumKeysOfAMapComparesNoneOfItsValues() {
    String source =
        SOURCE
                .formatted("is(Tier.LOW) && fee == price")
                .replace(
                    "int visits;",
                    "int visits; static final Map<Tier, Money> FEES = Map.of(Tier.LOW, new Money(70)); Money fee = FEES.get(Tier.LOW); Tier tier; boolean is(Tier other) { return tier == other; }")
            + "enum Tier { LOW, TOP }";
    Deploys deploys = new Deploys(source.replace(" && fee == price", ""));
    deploys.write("open", "[]");

    assertThat(deploys.deploy(source.replace("Money(70)", "Money(80)"))).isEmpty();
  }

  /** The compiler of 0.3.0 gave every such record an identity, as containing itself does here. */
  @Test
  void aRecordThatAJarOf030NeverMadeHasHadNoIdentity() {
    String source = SOURCE.formatted("true");
    byte[] jar = OneWorker.jarOf(source + "record Fee(long cents, Fee next) {}");
    Deploys deploys =
        new Deploys(new JarLoader(jar).with(Map.of(CompilerVersion.RESOURCE, new byte[] {1})));
    byte[] recompiled = OneWorker.jarOf(source + "record Fee(long cents) {}");
    assertThat(deploys.deploy(() -> recompiled, new AcceptedLosses(Set.of(), true))).isEmpty();
    assertMayBeginToMakeFees(deploys);
  }

  private static void assertMayBeginToMakeFees(Deploys deploys) {
    String unused = SOURCE.formatted("true") + "record Fee(long cents) {}";
    String used =
        unused
            .replace("class Plan {", "class Plan { final Fee fee = new Fee(7);")
            .replace("int visits;", "int visits; static final Fee FEE = new Fee(8); Fee paid;")
            .replace("visits++;", "paid = FEE;");
    deploys.write("open", "[]");

    assertThat(deploys.deploy(used)).isEmpty();
    assertThat(deploys.write("show", "[]")).isEqualTo(SHOWN);
    assertThat(deploys.deploy(used.replace("Fee(8)", "Fee(9)"))).isEmpty();
  }
}
