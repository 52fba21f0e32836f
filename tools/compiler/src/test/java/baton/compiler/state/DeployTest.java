package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.review.Compatibility;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.Review;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Deploys one version after another over stored state, as a cluster does. */
class DeployTest {
  private static final String SHOP =
      """
      public class Main {
        static String tagged() { return "tag-" + Request.id(); }
        static Buyer first() { return Entity.get(Buyer.class, "ann"); }
        @Workflow public static void open(String key) { new Buyer(key); }
        @Workflow public static String show(String key) { return Entity.get(Buyer.class, key).show(); }
      }
      enum Tier { BASIC, GOLD }
      class Stats { int visits = 1; }
      class Buyer extends Entity {
        FIELDS
        Buyer(String key) { super(key); }
        String show() { return "" + SHOWN; }
      }
      """;

  private final BitSet storedKinds = new BitSet();
  private Map<String, byte[]> state = Map.of();
  private byte[] jar;

  private static String shop(String fields, String shown) {
    return SHOP.replace("FIELDS", fields).replace("SHOWN", shown);
  }

  private void start(String source) {
    jar = OneWorker.jarOf(source);
    write("open", "ann");
    write("open", "bob");
  }

  private Review deploy(String source, AcceptedLosses consent) {
    Review review = Compatibility.review(jar, OneWorker.jarOf(source), storedKinds, consent);
    jar = review.obstacles().isEmpty() ? review.code() : jar;
    return review;
  }

  private Review accept(String source) {
    Review review = deploy(source, AcceptedLosses.NONE);
    assertThat(review.obstacles()).isEmpty();
    return review;
  }

  private String write(String workflow, String key) {
    Program program = Programs.load(jar);
    OneWorker worker = new OneWorker(program, state);
    String result = worker.run(workflow, "[\"" + key + "\"]");
    state = worker.store();
    storedKinds.or(program.storedKinds());
    return result.replace("\"", "");
  }

  private String read(String key) {
    return new OneWorker(Programs.load(jar), state)
        .run("show", "[\"" + key + "\"]")
        .replace("\"", "");
  }

  private static AcceptedLosses dropping(String... fields) {
    return new AcceptedLosses(Set.of(fields), false);
  }

  @Test
  void aStoredFieldIsDroppedOnlyIfItIsNamed() {
    start(shop("String email = key() + \"@x\"; Stats stats = new Stats();", "email"));
    String renamed = shop("String address; Stats stats;", "address").replace("int visits = 1;", "");

    assertThat(deploy(renamed, dropping("Buyer.email")).obstacles())
        .first()
        .asString()
        .contains("--drop Stats.visits");
    assertThat(deploy(renamed, dropping("Stats.visits")).obstacles())
        .first()
        .asString()
        .contains("--drop Buyer.email");
    assertThat(read("ann")).isEqualTo("ann@x");
    assertThat(deploy(renamed, dropping("Buyer.email", "Stats.visits")).changes())
        .containsExactly(
            "Drops Buyer.email, and its value in every stored object.",
            "Adds Buyer.address, which is null in stored objects.",
            "Drops Stats.visits, and its value in every stored object.");
    assertThat(read("ann")).isEqualTo("null");
  }

  @Test
  void changesThatLoseNothingAreListedAndNeedNoConsent() {
    start(shop("String email = key(); int age;", "email"));
    String next =
        shop("@Renamed(\"email\") String address; long age;", "address")
            .replace("int visits = 1;", "")
            .replace("void open(String key)", "void register(String key)")
            .replace("show(String key) {", "show(String key, int page) {");

    assertThat(accept(next).changes())
        .hasSize(5)
        .contains(
            "Removes the workflow Main.open.",
            "Adds the workflow Main.register.",
            "Changes the type of Buyer.age from int to long.",
            "Renames Buyer.email to address.")
        .anyMatch(change -> change.startsWith("Changes the workflow"));
  }

  @Test
  void aStoredEnumConstantMayLoseAFieldAndThatIsListed() {
    String source =
        shop("Tier tier = Tier.GOLD;", "tier")
            .replace("BASIC, GOLD", "BASIC(1), GOLD(2); final int fee; Tier(int n) { fee = n; }");
    start(source);

    assertThat(accept(source.replace("BASIC(1)", "BASIC(5)")).changes()).isEmpty();
    assertThat(
            accept(source.replace("final int fee; Tier(int n) { fee = n; }", "Tier(int n) {}"))
                .changes())
        .containsExactly(
            "Removes shop.Tier.fee, for the stored objects that hold its constants too.");
  }

  @Test
  void aNewOrderOfAStoredEnumIsListed() {
    String source = shop("Tier tier = Tier.GOLD;", "tier");
    start(source);

    assertThat(
            accept(
                    source.replace(
                        "enum Tier { BASIC, GOLD", "@Migration(2) enum Tier { GOLD, BASIC"))
                .changes())
        .containsExactly("Changes the constants of Tier from [BASIC, GOLD] to [GOLD, BASIC].");
  }

  @Test
  void parametersCannotChangePlaces() {
    String source =
        shop("", "0")
            .replace(
                "static String tagged",
                "@Workflow public static void pay(ALL) {} static String tagged");
    start(source.replace("ALL", "Buyer from, Buyer to"));

    assertThat(
            deploy(source.replace("ALL", "Buyer to, Buyer from"), AcceptedLosses.NONE).obstacles())
        .singleElement()
        .asString()
        .contains("Main.pay have changed places");
    accept(source.replace("ALL", "Buyer payer, Buyer to"));
  }

  @Test
  void aWorkflowThatWasOnceLoggedIsRemembered() {
    String logged = shop("", "0");
    String read =
        logged.replace(
            "@Workflow public static String show",
            "@Workflow(readOnly = true) public static void peek() {} @Workflow(readOnly = true) public static String show");
    start(logged);
    accept(read);
    accept(read + "class Added {}");

    Program program = Programs.load(jar);
    assertThat(program.wasOnceLogged(program.catalogue().encode("Main", null, "show", "[\"a\"]")))
        .isTrue();
    assertThat(program.wasOnceLogged(program.catalogue().encode("Main", null, "peek", "[]")))
        .isFalse();
  }

  @Test
  void twoStoredFieldsCannotBecomeOne() {
    start(shop("int a = 1; int b = 2;", "b"));

    assertThat(deploy(shop("@Renamed(\"a\") int b;", "b"), AcceptedLosses.NONE).obstacles())
        .singleElement()
        .asString()
        .startsWith("Buyer.a and Buyer.b would become one field");
  }

  @Test
  void newFieldsGetTheirInitialValuesEachObjectItsOwn() {
    start(shop("", "0"));
    String fields =
        """
        final List<String> tags = new ArrayList<>(List.of("new"));
        int limit = Tier.values().length * 4;
        Tier tier = Tier.GOLD;
        Stats stats = new Stats();
        Map<Tier, Long> spent = new HashMap<>(Map.of(Tier.BASIC, 5L));
        Set<String> sorted = new TreeSet<>((a, b) -> b.compareTo(a));
        Buyer(String key, int unused) { super(key); }
        """;
    accept(
        shop(
            fields,
            "tags.add(key()) + tags + limit + tier + ++stats.visits + spent.get(Tier.BASIC) + sorted.addAll(tags) + sorted"));

    assertThat(write("show", "ann")).isEqualTo("true[new, ann]8GOLD25true[new, ann]");
    assertThat(write("show", "bob")).isEqualTo("true[new, bob]8GOLD25true[new, bob]");
    assertThat(write("show", "ann")).startsWith("true[new, ann, ann]8GOLD3");
  }

  @Test
  void anInitialValueIsTheOneOfItsDeployWhetherOrNotTheObjectIsWrittenMeanwhile() {
    start(shop("", "0"));
    accept(shop("int limit = 8; Tier tier = Tier.GOLD;", "limit"));
    assertThat(
            deploy(
                    shop("int limit; Tier tier;", "limit").replace(", GOLD", ""),
                    AcceptedLosses.NONE)
                .obstacles())
        .anyMatch(obstacle -> obstacle.contains("Tier.GOLD is gone"));
    write("show", "ann");
    accept(shop("@Renamed(\"limit\") long most = 9; Tier tier;", "most + tier"));
    write("open", "eve");

    assertThat(read("ann")).isEqualTo("8GOLD");
    assertThat(read("bob")).isEqualTo("8GOLD");
    assertThat(read("eve")).isEqualTo("9null");
  }

  @Test
  void anInitialiserThatCannotRunNeedsAMigration() {
    start(shop("", "0"));
    String next =
        shop(
            """
            String own = key();
            java.time.Instant since = Request.time();
            String tag = Main.tagged();
            Buyer sponsor = Main.first();
            int broken = Integer.parseInt("x");
            """,
            "own + since + tag + sponsor + broken");

    assertThat(deploy(next, AcceptedLosses.NONE).obstacles())
        .filteredOn(obstacle -> obstacle.endsWith("need a migration."))
        .map(obstacle -> obstacle.split(" ")[0])
        .containsExactlyInAnyOrder(
            "Buyer.own", "Buyer.since", "Buyer.tag", "Buyer.sponsor", "Buyer.broken");
  }

  /** Nothing shows which constructor made a stored object, so the deploy should be refused. */
  @Test
  void twoConstructorsHaveACommonInitialiserOnlyIfTheirLambdasAreAlike() {
    start(shop("", "0"));
    String fields =
        """
        java.util.function.IntSupplier rate;
        Buyer(String key, long n) { super(key); rate = () -> 4; }
        Object twin() { return new Buyer(key(), 0); }
        """;
    String source = shop(fields, "rate.getAsInt()");
    assertThat(
            deploy(
                    source.replace("super(key); }", "super(key); rate = () -> 5; }"),
                    AcceptedLosses.NONE)
                .obstacles())
        .anyMatch(obstacle -> obstacle.contains("need a migration"));
    accept(source.replace("super(key); }", "super(key); rate = () -> 4; }"));

    assertThat(read("ann")).isEqualTo("4");
  }

  @Test
  void goingBackPastWhatWasNeverStoredWorksUntilOneIs() {
    String first = shop("Object extra; Tier tier = Tier.BASIC;", "tier");
    String second =
        first
                .replace("GOLD", "GOLD, VIP")
                .replace(
                    "static String tagged()",
                    """
            @Workflow public static void issue(String key) { new Coupon(key); }
            @Workflow public static void promote(String key) { first().tier = Tier.VIP; }
            @Workflow public static void note(String key) { first().extra = new Note[0]; }
            static String tagged()""")
            + "record Note(String text) {} class Coupon extends Entity { Coupon(String key) { super(key); } }";
    start(first);
    assertThat(accept(second).changes()).contains("Adds the entity class Coupon.");
    write("show", "ann");
    assertThat(deploy(first, AcceptedLosses.NONE).obstacles())
        .singleElement()
        .asString()
        .contains("@Migration(2) on the enum");
    assertThat(accept(first.replace("enum Tier", "@Migration(2) enum Tier")).changes())
        .contains("Removes the entity class Coupon.");
    assertThat(read("ann")).isEqualTo("BASIC");

    accept(second);
    write("issue", "c");
    write("promote", "");
    write("note", "");
    assertThat(deploy(first, AcceptedLosses.NONE).obstacles())
        .anyMatch(obstacle -> obstacle.startsWith("The class Coupon is gone"))
        .anyMatch(obstacle -> obstacle.startsWith("The class Note is gone"))
        .anyMatch(obstacle -> obstacle.startsWith("The constant shop.Tier.VIP is gone"));
  }

  private static String withPlans(String plans) {
    return shop("Plan plan = Plans.ALL.get(1);", "plan.name")
        + """
        class Plan {
          final String name; final int[] prices;
          Plan(String name, int price) { this.name = name; prices = new int[] {price}; }
        }
        class Plans { static final java.util.List<Plan> ALL = java.util.List.of(%s); }
        """
            .formatted(plans.replaceAll("(\\w+):(\\d+)", "new Plan(\"$1\", $2)"));
  }

  @Test
  void aStoredReferenceIntoAConstantKeepsItsObject() {
    start(withPlans("free:0, pro:20"));

    for (String edit : new String[] {"free:0, lite:5, pro:20", "pro:20, free:0", "free:0, pro:9"}) {
      Review review = deploy(withPlans(edit), AcceptedLosses.NONE);
      assertThat(read("ann")).isEqualTo("pro");
      assertThat(review.obstacles()).singleElement().asString().contains("Plans.ALL");
    }
    accept(withPlans("trial:1, pro:20, team:90"));
    assertThat(read("ann")).isEqualTo("pro");
  }

  @Test
  void aReadMayUseAMapThatADeployMakesItHashAgain() {
    String source =
        shop(
                    "java.util.Map<Code, String> names = new java.util.HashMap<>(java.util.Map.of(new Code(1), \"one\"));",
                    "names.get(new Code(1))")
                .replace(
                    "@Workflow public static String show",
                    "@Workflow(readOnly = true) public static String show")
            + "record Code(int n) { public int hashCode() { return n + 7; } }";
    start(source);
    accept(source.replace("n + 7", "n + 8"));

    assertThat(read("ann")).isEqualTo("one");
  }
}
