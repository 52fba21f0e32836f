package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration keeps what was one object as one, or its deploy is refused. */
class MigratedIdentitiesTest {
  private static final String INVOICES =
      """
      public class Main {
        @Workflow public static void bill(String key, int number, boolean isInBoth) {
          Account account = Entity.find(Account.class, key).orElseGet(() -> new Account(key));
          account.bill(number, isInBoth);
        }
      }
      class Plain {}
      final class Amount { final int n; Amount(int n) { this.n = n; } public boolean equals(Object o) { return o instanceof Amount a && a.n == n; } public int hashCode() { return n; } }
      record Invoice(int number«¦, Object part») {
        «¦@Migration(2) Invoice(int number) { this(number, %s); }»
      }
      class Account extends Entity {
        final List<Invoice> all = new ArrayList<>();
        Invoice latest;
        Account(String key) { super(key); }
        void bill(int number, boolean isInBoth) {
          all.add(new Invoice(number«¦, null»));
          latest = isInBoth ? all.getLast() : null;
        }
      }
      """;

  private static final String PLANS =
      """
      public class Main {
        @Workflow public static void open() { Plan plan = new Plan(); new Holder("a", plan); new Holder("b", plan); }
        @Workflow public static void touch(Holder holder) { holder.touches++; }
        «¦¦@Workflow public static boolean isOne(Holder a, Holder b) { return a.plan().quota() == b.plan().quota(); }»
        «¦¦@Workflow public static boolean isOther(Holder a, Holder b) { return a.plan().quota() == b.plan().other(); }»
      }
      final class Quota { final long seats; Quota(long seats) { this.seats = seats; } }
      class Holder extends Entity {
        final Plan plan;
        int touches;
        Holder(String key, Plan plan) { super(key); this.plan = plan; }
        Plan plan() { return plan; }
      }
      """;

  private static final String CONSTANTS =
      """
      public class Main {
        @Workflow public static void pro() { new Sale("pro", Plan.PRO); }
        @Workflow public static void custom() { new Sale("custom", new Plan(40)); }
        @Workflow public static long cents(Sale sale) { return sale.cents(); }
      }
      class Sale extends Entity {
        final Plan plan;
        Sale(String key, Plan plan) { super(key); this.plan = plan; }
        long cents() { return plan.cents(); }
      }
      record Terms(int days) {}
      final class Plan {
        static final Plan PRO = new Plan(«25¦PRICE»);
        final Terms terms = new Terms(30);
        %s
      }
      """;

  private Deploys deploys;
  private String source;

  @ParameterizedTest
  @ValueSource(strings = {"new ArrayList<Long>()", "new long[1]", "List.of(new Plain())"})
  void aRecordInTwoPlacesGetsNoPartWithAnIdentity(String part) {
    begin(INVOICES.formatted(part));
    deploys.write("bill", "[\"a\", 1, true]");

    assertThat(deploy(1))
        .singleElement()
        .asString()
        .contains("Account/a", "--drop Invoice.objectIdentity");

    assertThat(deploy(1, "Invoice.objectIdentity")).isEmpty();
  }

  @Test
  void norDoesOneThatTwoEntitiesMayHold() {
    begin(INVOICES.formatted("new ArrayList<Long>()"));
    deploys.write("bill", "[\"a\", 1, false]");
    deploys.write("bill", "[\"b\", 1, false]");

    assertThat(deploy(1)).singleElement().asString().contains("Account/b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"List.of()", "\"text\"", "new Amount(1)", "java.math.BigDecimal.TEN"})
  void aRecordInTwoPlacesMayGetAPlainValue(String part) {
    begin(INVOICES.formatted(part));
    deploys.write("bill", "[\"a\", 1, true]");

    assertThat(deploy(1)).isEmpty();
  }

  @Test
  void recordsThatDifferMayGetAnyPart() {
    begin(INVOICES.formatted("new ArrayList<Long>()"));
    deploys.write("bill", "[\"a\", 1, false]");
    deploys.write("bill", "[\"a\", 2, false]");
    deploys.write("bill", "[\"b\", 3, false]");

    assertThat(deploy(1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "«long seats = 5;¦long seats = 5; String note;¦String note; Quota quota, other; @Migration(2) void migrate(long seats) { quota = new Quota(seats); other = new Quota(seats); } Quota quota() { return quota; } Quota other() { return other; }»",
        "Seats most = new Seats(«5¦5¦5, null»), rest = new Seats(«6¦6¦6, null»); «¦Note first = new Note(1);» record Note(int n) {} record Seats(long n«¦¦, Quota quota») { «¦¦@Migration(2) Seats(long n) { this(n, new Quota(n)); }» } «¦¦Quota quota() { return most.quota(); } Quota other() { return rest.quota(); }»"
      })
  void copiesOfASharedObjectThatDifferentReleasesStoredGetTheSameParts(String members) {
    begin(PLANS + "final class Plan { " + members + " }");
    deploys.write("open", "[]");
    assertThat(deploy(1)).isEmpty();
    deploys.write("touch", "[\"a\"]");
    assertThat(deploy(2)).isEmpty();

    assertThat(deploys.read("isOne", "[\"a\", \"b\"]")).isEqualTo("true");
    assertThat(deploys.read("isOther", "[\"a\", \"b\"]")).isEqualTo("false");
  }

  @Test
  void soDoThoseOfAnInitialValueWhoseFieldWasRenamed() {
    begin(
        PLANS.replace("«¦¦", "«¦¦¦")
            + """
            final class Plan {
              int seats;
              «¦Quota first = new Quota(1);¦@Renamed("first") Quota quota = new Quota(1);»
              «¦¦¦@Migration(2) void migrate() { seats = 1; } Quota quota() { return quota; } Quota other() { return null; }»
            }
            """);
    deploys.write("open", "[]");
    assertThat(deploy(1)).isEmpty();
    deploys.write("touch", "[\"a\"]");
    assertThat(deploy(2)).isEmpty();

    assertThat(deploy(3)).isEmpty();

    assertThat(deploys.read("isOne", "[\"a\", \"b\"]")).isEqualTo("true");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          true  ~ long «dollars¦cents»; Plan(long price) { «dollars¦cents» = price; } «¦@Migration(2) Plan(long dollars, Terms terms) { this(100 * dollars); }» long cents() { return «100 * dollars¦cents»; }
          false ~ long «dollars¦cents»; Plan(long price) { «dollars¦cents» = price; } «¦@Migration(2) void migrate(long dollars) { cents = 100 * dollars; }» long cents() { return «100 * dollars¦cents»; }
          true  ~ long price; Plan(long price) { this.price = price; } «¦@Migration(2) void migrate() { price *= 100; }» long cents() { return «100 * ¦»price; }
          """)
  void aStoredConstantMustBeWhatTheMigrationMakesOfIt(boolean hasOtherPlans, String members) {
    begin(
        CONSTANTS
            .formatted(members)
            .replace("this(100 * dollars);", "this(100 * dollars + terms.days() - 30);"));
    deploys.write("pro", "[]");
    if (hasOtherPlans) {
      deploys.write("custom", "[]");
    }
    String next = Releases.of(source, 1);

    for (String price : List.of("2_900", "25")) {
      assertThat(deploys.deploy(next.replace("PRICE", price)))
          .singleElement()
          .asString()
          .contains("Plan.PRO is not what its class's migration makes");
    }

    assertThat(deploys.deploy(next.replace("PRICE", "2_500"))).isEmpty();
    assertThat(deploys.read("cents", "[\"pro\"]")).isEqualTo("2500");
  }

  @Test
  void thatHoldsForAFieldThatTheMigrationOnlyAdds() {
    begin(
        CONSTANTS
            .replace("PRICE", "25")
            .formatted(
                "long price; «¦boolean isCheap;» Plan(long price) { this.price = price; «¦isCheap = price < 30;» } «¦@Migration(2) void migrate() { isCheap = false; }» long cents() { return price; }"));
    deploys.write("pro", "[]");
    deploys.write("custom", "[]");

    assertThat(deploy(1)).singleElement().asString().contains("Plan.PRO is not what");

    source = source.replace("isCheap = false", "isCheap = price < 30");
    assertThat(deploy(1)).isEmpty();
    assertThat(deploys.read("cents", "[\"pro\"]")).isEqualTo("25");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "«Terms price¦long cents»; Plan(int n) { «price = new Terms(n)¦cents = n»; } «¦@Migration(2) void migrate(Terms price) { cents = 100 * price.days(); }» long cents() { return «0¦cents»; }",
        "«List<Terms> all¦long cents»; Plan(int n) { «all = List.of(new Terms(n))¦cents = n»; } «¦@Migration(2) void migrate(List<Terms> all) { cents = 100 * all.getFirst().days(); }» long cents() { return «0¦cents»; }",
        "enum Tier { GOLD } «Set<Tier> all¦long cents»; Plan(int n) { «all = Set.of(Tier.GOLD)¦cents = n»; } «¦@Migration(2) void migrate(Set<Tier> all) { cents = all.contains(Tier.GOLD) ? 2_500 : 0; }» long cents() { return «0¦cents»; }",
        "long[] all; Plan(int n) { all = new long[] {n}; } «¦@Migration(2) void migrate() { all[0] *= 100; }» long cents() { return all[0]; }",
        "List<Long> all; Plan(long n) { all = List.of(n); } «¦@Migration(2) void migrate() { all = all.stream().map(n -> 100 * n).toList(); }» long cents() { return all.getFirst(); }"
      })
  void aConstantIsJudgedByItsValueWhateverItsParts(String members) {
    begin(CONSTANTS.formatted(members));
    deploys.write("pro", "[]");
    String next = Releases.of(source, 1);

    assertThat(deploys.deploy(next.replace("PRICE", "2_900")))
        .singleElement()
        .asString()
        .contains("Plan.PRO is not what");

    assertThat(deploys.deploy(next.replace("PRICE", "2_500"))).isEmpty();
    assertThat(deploys.read("cents", "[\"pro\"]")).isEqualTo("2500");
  }

  private void begin(String releases) {
    source = releases;
    deploys = new Deploys(Releases.of(source, 0));
  }

  private List<String> deploy(int release, String... dropped) {
    return deploys.deploy(Releases.of(source, release), dropped);
  }
}
