package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.review.upgrade.Review;
import baton.steps.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored objects go on through the migrations that their author wrote. */
class MigrationsTest {
  private static final String MAIN =
      """
      public class Main {
        @Workflow public static void open(String key) { new Account(key); }
        @Workflow public static String show(String key) { return Entity.get(Account.class, key).show(); }
      }
      """;

  private Deploys deploys;

  private static String version(String source, int number) {
    return MAIN + source.replaceAll(EditMatrix.EDIT, "$" + number);
  }

  private void begin(String source) {
    deploys = new Deploys(version(source, 1));
    assertThat(deploys.write("open", "[\"a\"]")).isEqualTo("null");
  }

  private String refusalOf(String source, String... dropped) {
    begin(source);
    return String.join("\n", deploys.deploy(version(source, 2), dropped));
  }

  private String show() {
    return deploys.read("show", "[\"a\"]");
  }

  /** It must read alike at first use, after the sweep, and once the migration's code is gone. */
  private void assertMigrates(String source, String expected) {
    assertThat(refusalOf(source)).isEmpty();
    assertThat(show()).isEqualTo(expected);
    assertThat(deploys.holdsDroppedValues("Account", "a")).isTrue();
    deploys.sweep();
    assertThat(deploys.holdsDroppedValues("Account", "a")).isFalse();
    assertThat(show()).isEqualTo(expected);
    assertThat(deploys.deploy(version(source, 2) + " class Later {}")).isEmpty();
    assertThat(show()).isEqualTo(expected);
  }

  private static final String RETYPED =
      """
      record Money(long euros, int cents) {}
      class Account extends Entity {
        «long balance;¦Money balance;»
        String owner = "nobody";
        final java.time.Instant opened = Request.time();
        Account(String key) { super(key); owner = "ann"; balance = «5012¦new Money(0, 0)»; }
        «¦@Migration(2) private void migrate(long balance) { this.balance = new Money(balance / 100, (int) (balance % 100)); }»
        String show() { return balance + owner + opened; }
      }
      """;

  @Test
  void aFieldIsRetypedAndTheOthersKeepTheirValues() {
    assertMigrates(RETYPED, "Money[euros=50, cents=12]ann1970-01-01T00:00:00Z");
  }

  @Test
  void aFieldIsSplitAndTheBodySeesTheFieldsThatStay() {
    assertMigrates(
        """
        class Account extends Entity {
          «String name;¦String first; String last; long total; int bonus = 7;»
          final List<Long> paid = new ArrayList<>();
          Account(String key) { super(key); «name = "Ann Lee";¦» paid.add(3L); paid.add(4L); }
          «¦@Migration(2) private void migrate(String name) {
            first = name.split(" ")[0];
            last = name.split(" ")[1];
            paid.forEach(each -> total += each);
          }»
          String show() { return «name¦last + first + total + bonus + paid»; }
        }
        """,
        "LeeAnn77[3, 4]");
  }

  @Test
  void aMethodRunsNoConstructor() {
    assertMigrates(
        """
        class Account extends Entity {
          «¦long limit;»
          long count;
          final int[] seats = new int[2];
          Account(String key) { super(key); count = «5¦0»; Arrays.fill(seats, «9¦-1»); «¦prepare(this);» }
          «¦static void prepare(Account account) { account.limit = 500; }
          @Migration(2) private void migrate() { prepare(this); limit += count; }»
          String show() { return Arrays.toString(seats) + count«¦ + " " + limit»; }
        }
        """,
        "[9, 9]5 505");
  }

  @Test
  void aHolderFindsTheKeysThatWereMigrated() {
    assertMigrates(
        """
        record Line(long cents«¦, int quantity») {
          «¦@Migration(2) Line(long cents) { this(cents * 2, 1); }»
        }
        class Account extends Entity {
          final Map<Line, String> notes = new HashMap<>(Map.of(new Line(1), "a", new Line(2), "b"));
          final Set<Line> lines = Set.of(new Line(3), new Line(4), new Line(5));
          «¦String found;»
          Account(String key) { super(key); }
          «¦@Migration(2) void migrate() { found = notes.get(new Line(4, 1)) + lines.contains(new Line(10, 1)); }»
          String show() { return «""¦found»; }
        }
        """,
        "btrue");
  }

  @Test
  void recordsAreMigratedWhereverTheyLieAndStayKeys() {
    assertMigrates(
        """
        record Line(String sku, long cents«¦, int quantity») {
          «¦@Migration(2) Line(String sku, long cents) { this(sku, cents * 2, 1); }»
        }
        class Account extends Entity {
          final List<Line> lines = List.of(new Line("tea", 4));
          final Map<Line, Optional<Line>> byLine = new HashMap<>(Map.of(new Line("jam", 1), Optional.of(new Line("egg", 3))));
          Account(String key) { super(key); }
          String show() { return lines + " " + byLine.get(new Line("jam", 1)); }
        }
        """,
        "[Line[sku=tea, cents=8, quantity=1]] Optional[Line[sku=egg, cents=6, quantity=1]]");
  }

  @Test
  void partsComeFirstHoweverDeepAndSharingAndCyclesSurvive() {
    assertMigrates(
        """
        class Link {
          Link next;
          Link head;
          «¦int length; Link self;»
          Link(Link next) { this.next = next; }
          «¦@Migration(2) private void migrate() { length = next == null ? 1 : next.length + 1; self = this; }»
        }
        class Account extends Entity {
          Link first;
          Link same;
          «¦int count;»
          Account(String key) { super(key); for (int i = 0; i < 500; i++) first = new Link(first); same = first; first.head = first; }
          «¦@Migration(2) private void migrate() { count = first.length; }»
          String show() { return «""¦count + " " + (first == same && first.head == first && first.self == first)»; }
        }
        """,
        "500 true");
  }

  @Test
  void anObjectThatEntitiesShareStaysOneAndFrozen() {
    String source =
        """
        class Terms {
          int days = 30;
          «¦final List<Integer> notices = new ArrayList<>();»
          «¦@Migration(2) private void migrate() { notices.add(days); }»
        }
        class Copy extends Entity {
          Terms terms;
          Copy(String key, Terms terms) { super(key); this.terms = terms; }
          Terms terms() { return terms; }
        }
        class Account extends Entity {
          Terms terms = new Terms();
          Account(String key) { super(key); new Copy(key, terms); }
          String show() {
            Terms other = Entity.get(Copy.class, key()).terms();
            return «""¦(other == terms) + " " + (other.notices == terms.notices) + terms.notices»;
          }
        }
        """;
    assertMigrates(source, "true true[30]");
  }

  @Test
  void theValuesOfAnIndexAndTheVariablesOfARunAreMigrated() {
    String source =
        """
        record Line(long cents«¦, int quantity») {
          «¦@Migration(2) Line(long cents) { this(cents, 1); }»
        }
        class Hold extends Run<String> {
          Hold(String key) { super(key); }
          protected String run() { Line held = Account.lineOf(5); sleep("nap", java.time.Duration.ZERO); return "" + held; }
        }
        class Account extends Entity {
          static final Index<Line> LINES = Index.named("lines");
          final Line last = lineOf(4);
          static Line lineOf(long cents) { return new Line(cents); }
          Account(String key) { super(key); LINES.put(List.of("k"), last); new Hold(key).start(); }
          String show() { return "" + LINES.find(List.of("k")); }
        }
        """;
    assertMigrates(source, "Optional[Line[cents=4, quantity=1]]");
    deploys.wake("Hold", "a");
    assertThat(deploys.status("Hold", "a")).contains("Line[cents=5, quantity=1]");
  }

  @Test
  void aPendingEffectKeepsItsBody() {
    String source =
        """
        record Mail(String to«¦, int tries») implements Effect<Void> {
          «¦@Migration(2) Mail(String to) { this(to, 3); }»
        }
        class Account extends Entity implements Sender {
          «¦long copies;»
          Account(String key) { super(key); send(new Mail("ann")); }
          «¦@Migration(2) private void migrate() { copies = 2; }»
          String show() { return ""«¦ + copies»; }
        }
        """;
    assertMigrates(source, "2");
    assertThat(deploys.pendingEffects("Account", "a"))
        .singleElement()
        .satisfies(effect -> assertThat(effect.json()).isEqualTo("{\"to\":\"ann\"}"));
  }

  @Test
  void itTakesFieldsAsTheLastVersionKnewThem() {
    String source =
        """
        class Account extends Entity {
          FIELDS
          Account(String key) { super(key); }
          String show() { return "" + SHOWN; }
        }
        """;
    deploys =
        new Deploys(
            MAIN + source.replace("FIELDS", "int n = 4; int gone = 1;").replace("SHOWN", "n"));
    deploys.write("open", "[\"a\"]");
    String second = "@Renamed(\"n\") long count; String tag = \"x\"; int none;";
    assertThat(
            deploys.deploy(
                MAIN + source.replace("FIELDS", second).replace("SHOWN", "count"), "Account.gone"))
        .isEmpty();
    String third =
        "String all; @Migration(2) void migrate(long count, String tag, int none) { all = count + tag + none; }";

    assertThat(deploys.deploy(MAIN + source.replace("FIELDS", third).replace("SHOWN", "all")))
        .isEmpty();

    assertThat(show()).isEqualTo("4x0");
  }

  private static final String RIGHTS =
      """
      «¦ANNOTATION» enum Right { «¦ADMIN,» READ, WRITE }
      class Account extends Entity {
        int rights;
        Account(String key) { super(key); rights = 1 << Right.READ.ordinal(); }
        «¦@Migration(2) private void migrate(int rights) { this.rights = rights << 1; }»
        String show() { return "" + Right.values()[Integer.numberOfTrailingZeros(rights)]; }
      }
      """;

  @Test
  void anEnumChangesOnlyWithAMigration() {
    assertThat(refusalOf(RIGHTS.replace("ANNOTATION", "")))
        .contains(
            "were [READ, WRITE] and are now [ADMIN, READ, WRITE]", "@Migration(2) on the enum");
    assertMigrates(RIGHTS.replace("ANNOTATION", "@Migration(2)"), "READ");
  }

  @Test
  void aConstantGoesOnlyOnceNothingHoldsIt() {
    String source =
        """
        enum Tier { BASIC, GOLD }
        class Account extends Entity {
          Tier tier = Tier.values()[Tier.values().length - 1];
          Account(String key) { super(key); }
          String show() { return "" + tier; }
        }
        """;
    begin(source);
    String without = "@Migration(2) enum Tier { BASIC }";
    assertThat(deploys.deploy(MAIN + source.replace("enum Tier { BASIC, GOLD }", without)))
        .singleElement()
        .asString()
        .contains("Tier.GOLD", "Account/a");

    String moved =
        source.replace(
            "String show", "@Migration(2) void migrate() { tier = Tier.BASIC; } String show");
    assertThat(deploys.deploy(MAIN + moved)).isEmpty();
    assertThat(deploys.deploy(MAIN + moved.replace("enum Tier { BASIC, GOLD }", without)))
        .isEmpty();
    assertThat(show()).isEqualTo("BASIC");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "throw new IllegalStateException(\"no\"); | IllegalStateException: no",
        "while (n >= 0) { count++; } | loop turns",
        "n = Request.time().getNano(); | cannot use Request",
        "try { Request.id(); } catch (Throwable e) {} | cannot use Request",
        "Entity.find(Account.class, \"b\"); | cannot use another entity",
        "new Account(\"b\"); | cannot use another entity",
        "send(new Ping()); | cannot use an effect",
        "wakeAt(java.time.Instant.EPOCH); | cannot use a timer",
        "cancelWake(); | cannot use a timer",
        "note = \"x\".repeat(20_000_000); | cannot be stored"
      })
  void theTrialRefusesOneThatFails(String body, String reason) {
    String source =
        """
        record Ping() implements Effect<Void> {}
        class Account extends Entity implements Sender, Timed {
          int count; String note;
          Account(String key) { super(key); }
          «¦@Migration(2) private void migrate(int count) { int n = count; BODY }»
          public void wake() {}
          String show() { return "" + count; }
        }
        """;
    assertThat(refusalOf(source.replace("BODY", body)))
        .contains("Account/a cannot be migrated", reason);
    assertThat(show()).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "@Migration(2) void migrate(long euros) { paid.add(euros); } | no such field",
        "@Migration(2) void migrate(int cents) { paid.add(0L + cents); } | takes cents as int, but it is stored as long",
        "@Migration(2) void migrate() { } | Account.cents is gone",
        "@Migration(3) void migrate(long cents) { paid.add(cents); } | one migration at a time",
        "@Migration(1) void migrate(long cents) { paid.add(cents); } | B024",
        "@Migration(2) void migrate(long cents) { } | never uses its parameter cents",
        "@Migration(2) static void migrate() { } | neither a constructor nor a void instance method",
        "@Migration(2) long migrate(long cents) { return cents; } | neither a constructor nor",
        "@Migration(value = 2, from = \"a\") Account(String key, long cents) { super(key); } | only a method can move",
        "@Migration(2) Account(String key, long cents) { super(key); paid.add(cents); } | Account.paid would lose its stored values",
        "int size = paid.size(); @Migration(2) void migrate(long cents) { paid.add(cents); } | the migration must assign it"
      })
  void aMigrationThatDoesNotFitIsRefused(String migration, String reason) {
    String source =
        """
        class Account extends Entity {
          «long cents = 5;¦»
          final List<Long> paid = new ArrayList<>();
          Account(String key) { super(key); }
          «¦MIGRATION»
          String show() { return ""; }
        }
        """;
    assertThat(refusalOf(source.replace("MIGRATION", migration))).contains(reason);
  }

  private static final String COMPUTED =
      """
      class Account extends Entity {
        int a = 5;
        «¦int b = a * 2;»
        Account(String key) { super(key); }
        «¦@Migration(2) void migrate() { BODY }
        private void set() { b = twice(); }
        private void setIfLarge() { if (a > 9) { set(); } }
        private static void give(long value, Account to) { to.b = (int) value; }
        private void add() { b++; }
        private int twice() { return a * 2; }»
        String show() { return "" + «a¦b»; }
      }
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b += 1;",
        "add();",
        "a += b; b = 1;",
        "if (a > 9) { b = 1; }",
        "setIfLarge();",
        "give(1, a > 9 ? this : null);",
        "for (int i = 9; i < a; i++) { b = i; }",
        "try { b = 1 / (a - 5); } catch (ArithmeticException e) { a = 0; }",
        "Runnable bump = () -> b++; bump.run(); b = 1;"
      })
  void aComputedFieldMayNotShowItsZero(String body) {
    assertThat(refusalOf(COMPUTED.replace("BODY", body)))
        .contains("Account.b is new", "on every path");
    assertThat(show()).isEqualTo("5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b = twice(); b += 1;",
        "set(); add();",
        "give(11, this);",
        "if (a > 9) { b = 1; } else { b = 11; }",
        "if (a > 9) { throw new IllegalStateException(); } b = 11;"
      })
  void aComputedFieldMayBeUsedOnceItIsAssigned(String body) {
    assertMigrates(COMPUTED.replace("BODY", body), "11");
  }

  @Test
  void aCollectionOfItsOwnKeepsItsElements() {
    String source =
        """
        class Basket extends ArrayList<String> {
          «¦int count;»
          Basket() { add("gift"); «¦count = 1;» }
          «¦@Migration(2) MEMBER { count = size(); }»
        }
        class Account extends Entity {
          final Basket basket = new Basket();
          Account(String key) { super(key); basket.add("tea"); }
          String show() { return "" + basket«¦ + basket.count»; }
        }
        """;
    assertThat(refusalOf(source.replace("MEMBER", "Basket(Migration marker)")))
        .contains("Write a method instead");
    assertMigrates(source.replace("MEMBER", "void migrate()"), "[gift, tea]2");
  }

  /** The stored part has a balance of -50, a tip of 5, and one item. A refusal begins with "!". */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "balance = opening; items.addAll(all); | this(balance + tip, items); | -45[a]0",
        "balance = opening * 2; | this(0, null); fee = balance + tip + items.size(); | 0[]-44",
        "balance = opening; fee = opening / 10; | this(balance < 0 ? 70 : tip, items); | 70[]7",
        "if (opening > 0) balance = 100; items.addAll(all); | this(tip + balance, items); | 0[a]0",
        "balance++; | this(tip, items); this.balance += balance; | -49[]0",
        "items.add(\"b\"); | this(tip, null); this.items.addAll(items); fee = balance; | 0[b, a]-50",
        "all.add(null); | this(balance + tip, items); | !a constructor that changes a stored object",
        "balance = opening; | this(tip, items); | !never uses its parameter balance"
      })
  void aConstructorGivesWhatItWouldGiveANewObject(
      String constructor, String migration, String result) {
    String source =
        """
        class Part {
          long balance«= -50, tip = 5;¦, fee;»
          final List<String> items = new ArrayList<>(«List.of("a")¦»);
          Part(long opening, List<String> all) { «¦%s» }
          «¦@Migration(2) Part(long balance, long tip, List<String> items) { %s }»
        }
        class Account extends Entity {
          final Part part = new Part(0, null);
          Account(String key) { super(key); }
          String show() { return "" + part.balance + part.items«¦ + part.fee»; }
        }
        """
            .formatted(constructor, migration);
    if (result.startsWith("!")) {
      assertThat(refusalOf(source)).contains(result.substring(1));
    } else {
      assertMigrates(source, result);
    }
  }

  @Test
  void aConstructorKeepsNoFieldThatItDoesNotTake() {
    String source =
        """
        class Account extends Entity {
          final long balance;
          Account(String key) { this(key, 7); }
          Account(String key, long opening) { super(key); balance = opening * 2; }
          «¦@Migration(2) Account(String key, Migration marker) { this(key, 0); }»
          String show() { return "" + balance; }
        }
        """;
    assertThat(refusalOf(source)).contains("Account.balance would lose its stored values");

    assertThat(refusalOf(source, "Account.balance")).isEmpty();
    assertThat(show()).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "!on, level # false 9",
        "!on || level > 5, level > 5 ? 2 : 1 # true 2",
        "on, switch (level) { case 9 -> 3; default -> 4; } # true 3",
        "on && false, level * 0 # false 0"
      })
  void whatARecordIsPassedStands(String arguments, String expected) {
    assertMigrates(
        """
        record Flag(boolean on, int level) {
          «¦@Migration(2) Flag(boolean on, int level, Migration marker) { this(%s); }»
        }
        class Account extends Entity {
          final Flag flag = new Flag(true, 9);
          Account(String key) { super(key); }
          String show() { return flag.on() + " " + flag.level(); }
        }
        """
            .formatted(arguments),
        expected);
  }

  @Test
  void aMigrationMayGoThoughAnInitialiserHasALambda() {
    String source =
        """
        class Account extends Entity {
          «List<String> names = List.of("a", "b");¦final Set<String> sorted = new TreeSet<>((a, b) -> b.compareTo(a));»
          Account(String key) { super(key); }
          «¦@Migration(2) void migrate(List<String> names) { sorted.addAll(names); }»
          String show() { return "" + «names¦sorted»; }
        }
        """;
    assertThat(refusalOf(source)).isEmpty();

    assertThat(
            deploys.deploy(
                version(source, 2)
                    .replaceFirst("@Migration.*", "")
                    .replace("class Account", "@Migration(2) class Account")))
        .isEmpty();
    assertThat(show()).isEqualTo("[b, a]");
  }

  @Test
  void aRunsMigrationSeesItsResultButMayNotAskWhereItWaits() {
    String source =
        """
        class Account extends Run<String> {
          «¦String copy;»
          Account(String key) { super(key); start(); }
          «¦@Migration(2) void migrate() { copy = VALUE; }»
          protected String run() { return "done"; }
          String show() { return «""¦copy»; }
        }
        """;
    assertThat(refusalOf(source.replace("VALUE", "waitingAt()")))
        .contains("cannot use waitingAt()");
    for (String call : List.of("cancel()", "start()", "refuseCancel()")) {
      assertThat(refusalOf(source.replace("VALUE", "null; " + call)))
          .contains("cannot use " + call);
    }
    assertMigrates(source.replace("VALUE", "result().orElseThrow()"), "done");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"Integer n;", "Object n; @Migration(2) void migrate(Integer n) { this.n = n; }"})
  void aFieldThatWasAddedEmptyIsZeroOnceItIsBoxed(String boxed) {
    String source =
        "class Account extends Entity { Account(String key) { super(key); } String show() { return \"\" + n; } %s }";
    begin(source.formatted("static final int n = 0;"));
    assertThat(deploys.deploy(MAIN + source.formatted("int n;"))).isEmpty();

    assertThat(deploys.deploy(MAIN + source.formatted(boxed))).isEmpty();

    assertThat(show()).isEqualTo("0");
  }

  @Test
  void aSortedSetGetsANewOrderByWayOfAList() {
    String first =
        """
        enum Size { S, L }
        class Account extends Entity {
          «Set<Size> sizes = new TreeSet<>(List.of(Size.values()));¦List<Size> list;»
          Account(String key) { super(key); }
          «¦@Migration(2) void migrate(Set<Size> sizes) { list = new ArrayList<>(sizes); }»
          String show() { return "" + «sizes¦list»; }
        }
        """;
    String last =
        """
        @Migration(2) enum Size { L, S }
        class Account extends Entity {
          Set<Size> sorted;
          Account(String key) { super(key); }
          @Migration(3) void migrate(List<Size> list) { sorted = new TreeSet<>(list); }
          String show() { return "" + sorted; }
        }
        """;
    assertMigrates(first, "[S, L]");

    assertThat(deploys.deploy(version(last, 2))).isEmpty();

    assertThat(show()).isEqualTo("[L, S]");
  }

  @Test
  void aSearchOfACollectionWhoseOrderChangesIsRefused() {
    String source =
        """
        «¦@Migration(2)» enum Size { «S, M, L¦L, M, S» }
        class Account extends Entity {
          «Set<Size> sizes = new TreeSet<>(List.of(Size.values()));¦boolean small;»
          Account(String key) { super(key); }
          «¦@Migration(2) void migrate(Set<Size> sizes) { small = sizes.contains(Size.S); }»
          String show() { return ""; }
        }
        """;
    assertThat(refusalOf(source)).contains("no longer in order");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "TreeSet | small = sizes.contains(Size.S); sizes.clear();",
        "TreeSet | small = sizes.contains(Size.S); var all = List.copyOf(sizes); sizes.clear(); sizes.addAll(all);",
        "PriorityQueue | while (!sizes.isEmpty()) small = sizes.poll() == Size.S;"
      })
  void soIsOneThatIsThenEmptiedOrRefilled(String kind, String body) {
    String source =
        """
        «¦@Migration(2)» enum Size { «S, M, L¦L, M, S» }
        class Account extends Entity {
          KIND<Size> sizes = new KIND<>(List.of(Size.values()));
          «¦boolean small;»
          Account(String key) { super(key); }
          «¦@Migration(2) void migrate() { BODY }»
          String show() { return ""; }
        }
        """;
    assertThat(refusalOf(source.replace("KIND", kind).replace("BODY", body)))
        .contains("no longer in order");
  }

  /** The merge misses its key and adds it again, and the copy then keeps only one of the two. */
  @Test
  void soIsAChangeToOneThatIsThenCopied() {
    String source =
        """
        «¦@Migration(2)» enum Size { «S, M, L¦L, M, S» }
        class Account extends Entity {
          «Map<Size, Integer> counts = new TreeMap<>(Map.of(Size.S, 5, Size.M, 6, Size.L, 7));¦Map<Size, Integer> stock;»
          Account(String key) { super(key); }
          «¦@Migration(2) void migrate(Map<Size, Integer> counts) { counts.merge(Size.S, 1, Integer::sum); stock = new HashMap<>(counts); }»
          String show() { return "" + «counts¦stock».get(Size.S); }
        }
        """;
    assertThat(refusalOf(source)).contains("no longer in order");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "total = cart.basis;",
        "total = cart.fee;",
        "total = cart.next.cents();",
        "total = cart.next.hashCode();",
        "cart.basis = 1;",
        "cart.fee = 0;",
        "try { total = cart.fee; } catch (Throwable e) {}"
      })
  void aPartMayNotUseAnObjectThatIsMigratedAfterIt(String body) {
    String source =
        """
        record Price(long cents) {
          «¦@Migration(2) Price(long cents, Migration marker) { this(cents * 10); }»
        }
        class Line {
          Cart cart;
          «¦long total;»
          Line(Cart cart) { this.cart = cart; }
          «¦@Migration(2) void migrate() { BODY }»
        }
        class Cart {
          long fee = 3, basis;
          Line line = new Line(this);
          Price next = new Price(4);
          «¦CART»
        }
        class Account extends Entity {
          final Cart cart = new Cart();
          Account(String key) { super(key); }
          String show() { return ""; }
        }
        """;
    String cart = body.contains("next") ? "" : "@Migration(2) void migrate() { basis = fee *= 2; }";

    assertThat(refusalOf(source.replace("BODY", body).replace("CART", cart)))
        .contains(cart.isEmpty() ? "Price" : "Cart", "that is not migrated yet");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "class Part | void migrate() { n += base; } | 12 0",
        "class Part | Part(long n) { this.n = n + base; } | 12 0",
        "static class Part extends RuntimeException | void migrate() { n++; } | 6 0",
        "static class Part<T> | void migrate(long n) { more.add(n); } | 5 1",
      })
  void otherKindsOfClassAreMigrated(String head, String migration, String expected) {
    assertMigrates(
        """
        class Holder {
          long base = 7;
          final Part part = new Part();
          %s {
            long n = 5;
            «¦final List<Long> more = new ArrayList<>(); @Migration(2) %s»
            Part() {}
            public String toString() { return "" + OUTER; }
          }
        }
        class Account extends Entity {
          final Holder holder = new Holder();
          Account(String key) { super(key); }
          String show() { return holder.part.n + " "«¦ + holder.part.more.size()»; }
        }
        """
            .formatted(head, migration)
            .replace("OUTER", head.startsWith("static") ? "0" : "base"),
        expected);
  }

  @Test
  void aCycleOfOneClassIsMigratedByItsHolder() {
    String source =
        """
        class Link {
          Link other;
          «¦int own; int seen;
          @Migration(2) void migrate() { own = 7; LINK }»
        }
        class Account extends Entity {
          final Link first = new Link();
          Account(String key) { super(key); first.other = new Link(); first.other.other = first; }
          «¦@Migration(2) void migrate() { first.other.seen = first.own; }»
          String show() { return ""«¦ + first.other.seen»; }
        }
        """;
    assertThat(refusalOf(source.replace("LINK", "seen = other.own;")))
        .contains("Link that is not migrated yet");
    assertMigrates(source.replace("LINK", ""), "7");
  }

  @Test
  void aStatementThatConstructorsShareOnOneLineCountsLikeAnyOther() {
    assertMigrates(
        """
        class Account extends Entity {
          int credits«¦, before»;
          Account(String key) { super(key); credits = «1¦10»; } «¦@Migration(2) Account(String key, int credits) { super(key); this.credits = 10; before = credits; }»
          String show() { return credits + " "«¦ + before»; }
        }
        """,
        "10 1");
  }

  @Test
  void aNewSetThatIsOutOfOrderIsRefused() {
    String source =
        """
        class Rank implements Comparable<Rank> {
          int n;
          Rank(int n) { this.n = n; }
          public int compareTo(Rank other) { return n - other.n; }
        }
        class Account extends Entity {
          «List<Rank> ranks = new ArrayList<>(List.of(new Rank(1), new Rank(2)));¦Set<Rank> sorted;»
          Account(String key) { super(key); }
          «¦@Migration(2) void migrate(List<Rank> ranks) { sorted = new TreeSet<>(ranks); ranks.getFirst().n = 3; }»
          String show() { return ""; }
        }
        """;
    assertThat(refusalOf(source)).contains("out of order");
  }

  @Test
  void aSubclassNeedsItsOwnMigration() {
    String source =
        """
        abstract class Customer extends Entity {
          long cents = 5;
          Customer(String key) { super(key); }
          «¦@Migration(2) void scale() { cents *= 10; }»
        }
        class Account extends Customer {
          Account(String key) { super(key); }
          «¦MIGRATION»
          String show() { return "" + cents; }
        }
        """;
    assertThat(refusalOf(source.replace("MIGRATION", "")))
        .contains("subclass Account needs a migration too");
    assertThat(refusalOf(source.replace("MIGRATION", "@Migration(2) void migrate() {}")))
        .contains("that calls the one of Customer");
    assertMigrates(source.replace("MIGRATION", "@Migration(2) void migrate() { scale(); }"), "50");
  }

  @Test
  void aMigrationThatBreaksAStoredOrderIsRefused() {
    String source =
        """
        record Rank(int n) implements Comparable<Rank> {
          «¦@Migration(2) Rank(int n, Migration marker) { this(-n); }»
          public int compareTo(Rank other) { return n - other.n; }
        }
        class Account extends Entity {
          final Set<Rank> ranks = new TreeSet<>(List.of(new Rank(1), new Rank(2)));
          Account(String key) { super(key); }
          String show() { return "" + ranks; }
        }
        """;
    assertThat(refusalOf(source)).contains("no longer in order");
  }

  @Test
  void thePrintedMigrationNeedsOnlyItsValues() {
    String source =
        """
        class Account extends Entity {
          «long cents = 5000;¦java.math.BigDecimal euros;»
          final String owner;
          final java.time.Instant opened = Request.time();
          Account(String key) { super(key); owner = key + "!"; }
          MIGRATION
          String show() { return owner + «cents¦euros»; }
        }
        """;
    String refusal = refusalOf(source.replace("MIGRATION", ""));
    String printed = refusal.substring(refusal.indexOf("@Migration(2)"));
    assertThat(deploys.deploy(version(source.replace("MIGRATION", printed), 2)))
        .singleElement()
        .asString()
        .contains("TODO");

    String completed = printed.replace("TODO", "java.math.BigDecimal.valueOf(cents, 2)");

    assertThat(deploys.deploy(version(source.replace("MIGRATION", completed), 2))).isEmpty();
    assertThat(show()).isEqualTo("a!50.00");
  }

  @Test
  void noDeployPassesWhileObjectsAwaitAMigration() {
    assertThat(refusalOf(RETYPED)).isEmpty();

    assertThat(deploys.obstaclesWithoutSweep(version(RETYPED, 2).replace("/ 100", "/ 10")))
        .isEqualTo(List.of(Review.STILL_MIGRATING));
  }

  @Test
  void aSweepThatHasEndedIsNotBegunAgain() {
    assertThat(refusalOf(RETYPED)).isEmpty();
    assertThat(deploys.awaitsSweep()).isTrue();

    deploys.sweep();

    assertThat(deploys.awaitsSweep()).isFalse();
    assertThat(deploys.deploy(version(RETYPED, 2) + " class Later {}")).isEmpty();
    assertThat(deploys.awaitsSweep()).isFalse();
  }

  @Test
  void aMigrationMayNotTakeAnEntityPastTheClustersOwnLimit() {
    String source =
        """
        class Account extends Entity {
          String note = "x".repeat(60_000);
          Account(String key) { super(key); }
          «¦@Migration(2) void migrate() { note += note; }»
          String show() { return "" + note.length(); }
        }
        """;
    begin(source);
    Limits usual = Limits.DEFAULT;
    deploys.limits =
        new Limits(
            usual.calls(), usual.depth(), usual.loopTurns(), usual.allocatedBytes(), 100_000);

    assertThat(deploys.deploy(version(source, 2)))
        .singleElement()
        .asString()
        .contains("Account/a", "valueBytes is 100000");

    deploys.limits = usual;
    assertThat(deploys.deploy(version(source, 2))).isEmpty();
  }

  @Test
  void goingBackTakesAMigrationOfItsOwn() {
    String source = RIGHTS.replace("ANNOTATION", "@Migration(2)");
    assertThat(refusalOf(source)).isEmpty();
    assertThat(deploys.lastReview().warnings()).anyMatch(line -> line.contains("cannot be undone"));
    String first = version(source, 1);
    assertThat(deploys.deploy(first)).anyMatch(each -> each.contains("is stored at version 2"));

    String back =
        first
            .replace("enum Right", "@Migration(3) enum Right")
            .replace(
                "String show() {",
                "@Migration(3) void migrate(int rights) { this.rights = rights >> 1; } String show() {");

    assertThat(deploys.deploy(back)).isEmpty();
    assertThat(show()).isEqualTo("READ");
  }

  @Test
  void aFinishedMigrationAndTheClassesThatOnlyItTookMayGo() {
    String source =
        """
        record Old(long cents) {}
        class Account extends Entity {
          «Old price = new Old(7);¦long price;»
          Account(String key) { super(key); }
          «¦@Migration(2) void migrate(Old price) { this.price = price.cents(); }»
          String show() { return "" + price; }
        }
        """;
    assertThat(refusalOf(source)).isEmpty();
    String tidied =
        "@Migration(2) class Account extends Entity { long price; Account(String key) { super(key); } String show() { return \"\" + price; } }";

    assertThat(deploys.deploy(MAIN + tidied)).isEmpty();
    assertThat(show()).isEqualTo("7");
  }
}
