package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A migration runs only once, so its number cannot come back with another body. */
class MigrationHistoryTest {
  private static final String SOURCE =
      """
      public class Main {
        @Workflow public static void open() { new Account("a").price = new Price(3); }
        @Workflow public static long balance() { return Entity.get(Account.class, "a").balance; }
      }
      record Price(long cents) {}
      %s class Account extends Entity {
        long balance = 100;
        Price price;
        Account(String key) { super(key); }
        %s
      }
      """;
  private static final String BONUS = "@Migration(2) void migrate() { balance += 1; }";
  private static final String TO_CENTS = "@Migration(2) void migrate() { balance *= 100; }";

  private final Deploys deploys = new Deploys(SOURCE.formatted("", ""));

  @BeforeEach
  void migrate() {
    deploys.write("open", "[]");
    assertThat(deploy("", BONUS)).isEmpty();
  }

  @Test
  void aMergedBranchsMigrationIsRefusedUntilItHasTheNextNumber() {
    assertThat(deploy("@Migration(2)", "")).isEmpty();

    assertThat(deploy("@Migration(2)", TO_CENTS))
        .singleElement()
        .asString()
        .contains("would never run", "give it the number 3");

    assertThat(deploy("@Migration(2)", TO_CENTS.replace("(2)", "(3)"))).isEmpty();
    assertThat(deploys.read("balance", "[]")).isEqualTo("10100");
  }

  @Test
  void oneBeneathTheLatestNumberIsRefusedToo() {
    assertThat(deploy("", BONUS.replace("(2)", "(3)"))).isEmpty();

    assertThat(deploy("@Migration(3)", TO_CENTS)).singleElement().asString().contains("number 4");
  }

  @Test
  void aCorrectionOfOneThatHasRunIsRefused() {
    assertThat(deploy("", BONUS.replace("+= 1", "+= 2"))).hasSize(1);
    assertThat(deploy("", TO_CENTS + "String currency;")).hasSize(1);
  }

  @Test
  void aConstructorMayGainAnInitialiserAndAMethodMayFollowARenaming() {
    String remake =
        "\n@Migration(3) Account(String key, long balance, Price price) {\nsuper(key); this.balance = balance; this.price = price; }\n";
    assertThat(deploy("", BONUS + remake)).isEmpty();
    String next = SOURCE.formatted("", BONUS + remake + "List<String> notes = new ArrayList<>();");
    assertThat(deploys.deploy(next)).isEmpty();

    assertThat(
            deploys.deploy(
                next.replace("long balance = 100", "@Renamed(\"balance\") long cents = 100")
                    .replace(".balance", ".cents")
                    .replace("balance +=", "cents +=")))
        .isEmpty();
  }

  @Test
  void theSameOneMayComeBackAndMoveInItsFile() {
    assertThat(deploy("@Migration(2)", "")).isEmpty();

    assertThat(deploy("", "void other() { Runnable r = () -> {}; }\n\n" + BONUS)).isEmpty();

    assertThat(deploys.read("balance", "[]")).isEqualTo("101");
  }

  @Test
  void oneThatIsLeftInPlaceFollowsItsClassesFields() {
    String second =
        "record Price(long cents, int tax) { Price(int cents) { this(cents, 1); } @Migration(2) Price(long cents) { this(cents, 7); } }";
    String third =
        "record Price(long cents, int tax, int fee) { Price(int cents) { this(cents, 1, 1); } @Migration(2) Price(long cents) { this(cents, 7, 0); } @Migration(3) Price(long cents, int tax) { this(cents, tax, 0); } }";

    for (String price : List.of(second, third, third + " class Later {}")) {
      String source = SOURCE.formatted("", BONUS).replace("record Price(long cents) {}", price);
      assertThat(deploys.deploy(source)).isEmpty();
    }
  }

  @Test
  void aWidenedFieldExcusesOnlyTheSameWork() {
    String narrow = "int points; @Migration(3) void grant() { if (points <= 0) points += 5; }";
    assertThat(deploy("", "int points;" + BONUS)).isEmpty();
    assertThat(deploy("", narrow)).isEmpty();
    String wide = narrow.replace("int ", "long ");

    assertThat(deploy("", wide.replace("+= 5", "*= 100")))
        .singleElement()
        .asString()
        .contains("would never run");

    assertThat(deploy("", wide)).isEmpty();
  }

  @Test
  void aLaterMigrationExcusesNoOtherWorkInAConstructor() {
    String source = SOURCE.formatted("", BONUS);
    String second =
        "record Price(long cents, int tax) { Price(int cents) { this(cents, 1); } @Migration(2) Price(long cents) { this(cents, 7); } }";
    String third =
        "record Price(long cents, int tax, int fee) { Price(int cents) { this(cents, 1, 1); } @Migration(2) Price(long cents) { this(100 * cents, 7, 0); } @Migration(3) Price(long cents, int tax) { this(cents, tax, 0); } }";
    assertThat(deploys.deploy(source.replace("record Price(long cents) {}", second))).isEmpty();

    assertThat(deploys.deploy(source.replace("record Price(long cents) {}", third)))
        .singleElement()
        .asString()
        .contains("would never run");
  }

  @Test
  void anotherSwitchInItsFileLeavesItTheSame() {
    String weekly =
        "@Migration(3) void weekly() { switch (java.time.DayOfWeek.of(1)) { case MONDAY -> balance += 1; case FRIDAY -> balance += 5; default -> {} } }";
    String other =
        "int other(java.time.DayOfWeek day) { return switch (day) { case SUNDAY -> 1; default -> 0; }; }";
    assertThat(deploy("", weekly)).isEmpty();

    assertThat(deploy("", other + weekly)).isEmpty();

    assertThat(deploy("", other + weekly.replace("FRIDAY", "TUESDAY"))).hasSize(1);
  }

  private List<String> deploy(String mark, String members) {
    return deploys.deploy(SOURCE.formatted(mark, members));
  }
}
