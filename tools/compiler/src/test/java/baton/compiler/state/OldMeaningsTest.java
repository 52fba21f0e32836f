package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Waits, kept code and pending effects are judged against all that has changed since their time.
 */
class OldMeaningsTest {
  /** The second release counts in cents, and the third has tidied its migration away. */
  private static final String SOURCE =
      """
      public class Main {
        @Workflow public static void begin(String key) { new Account(key); new Job(key).start(); }
        @Workflow public static void signal(Job job) { job.signals++; }
        @Workflow public static long cents(Account account) { return account.inCents(); }
      }
      «¦¦@Migration(2)» class Account extends Entity {
        long «dollars = 100¦cents = 10_000»;
        Account(String key) { super(key); }
        «¦@Migration(2) void toCents(long dollars) { cents = 100 * dollars; }¦»
        long price() { return «25¦2_500»; }
        void charge(long amount) { «dollars¦cents» -= amount; }
        void renew() { charge(price()); }
        long inCents() { return «100 * dollars¦cents»; }
      }
      class Job extends Run<String> {
        int signals;
        Job(String key) { super(key); }
        protected String run() { Account account = Entity.get(Account.class, key()); %s return "done"; }
        %s
      }
      """;

  private static final String GO = "await(\"go\", () -> signals > 0);";
  private static final String HOLDING = "long due = account.price();" + GO + "account.charge(due);";
  private static final String FEE =
      "record Fee(Account payer, long amount) implements Effect<Void> { %s public void onAnswer(Void none) { payer.charge(amount); } }";

  private Deploys deploys;
  private String source;

  @ParameterizedTest
  @ValueSource(strings = {"", "«¦signals += 0;»"})
  void aVariableFromBeforeAMigrationIsRefusedWhetherOrNotRunWasEdited(String edit) {
    begin(HOLDING + edit, "");

    assertThat(deploy(1))
        .singleElement()
        .asString()
        .contains("Job.go", "--drop Account.oldMeaning", "moveFrom_go(Account account, long due)");

    assertThat(centsAtTheEnd()).isEqualTo("7500");
    assertThat(deploy(1)).isEmpty();
  }

  @Test
  void theMoveThatTheRefusalPrintsConvertsTheVariable() {
    begin(HOLDING, "/*move*/");
    String refusal = deploy(1).getFirst();
    String move =
        refusal
            .substring(refusal.indexOf("@Migration"), refusal.lastIndexOf('}') + 1)
            .replace("void", "Due")
            .replaceFirst("throw .*", "return new Due(account, 100 * due);");
    source = source.replace("/*move*/", "record Due(Account account, long due) {}" + move);

    assertThat(deploy(1)).isEmpty();

    assertThat(centsAtTheEnd()).isEqualTo("7500");
  }

  @Test
  void thePrintedMoveHasANumberThatTheClassHasNotPassed() {
    String move = "@Migration(value = 2, from = \"on\", to = \"on\") void move() {}";
    begin(HOLDING + "await(\"on\", () -> signals < 0);", "/*move*/");
    assertThat(deploys.deploy(Releases.of(source, 0).replace("/*move*/", move))).isEmpty();

    assertThat(deploy(1)).isNotEmpty().allMatch(each -> each.contains("@Migration(value = 3"));
  }

  @Test
  void theAuthorsWordCountsForGood() {
    begin("String note = key();" + GO + "account.renew(); signals += note.length();", "");
    assertThat(deploy(1)).isNotEmpty();

    assertThat(deploy(1, "Account.oldMeaning")).isEmpty();

    assertThat(deploy(2)).isEmpty();
    assertThat(centsAtTheEnd()).isEqualTo("7500");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "«¦key();»"})
  void aWaitWithoutValuesGoesThrough(String edit) {
    begin("boolean isNew = signals == 0;" + GO + "if (isNew) account.renew();" + edit, "");

    assertThat(deploy(1)).isEmpty();

    assertThat(deploy(2)).isEmpty();
    assertThat(centsAtTheEnd()).isEqualTo("7500");
  }

  @Test
  void aVariableThatIsMigratedItselfGoesThrough() {
    begin(
        "List<Bill> bills = List.of(new Bill(account.price()));"
            + GO
            + "account.charge(bills.getFirst().amount());",
        "record Bill(long amount) { «¦@Migration(2) Bill(long amount, Migration m) { this(100 * amount); }» }");

    assertThat(deploy(1)).isEmpty();

    assertThat(centsAtTheEnd()).isEqualTo("7500");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "List<String> notes; @Migration(2) void add() { notes = new ArrayList<>(); }",
        "String currency; @Migration(2) void add() { currency = \"usd\".toUpperCase(Locale.ROOT); }"
      })
  void aMigrationThatOnlyAddsAFieldGoesThrough(String members) {
    begin(HOLDING, "/*new*/");

    assertThat(deploys.deploy(Releases.of(source, 0).replace("/*new*/", members))).isEmpty();

    assertThat(centsAtTheEnd()).isEqualTo("7500");
  }

  @Test
  void theNumberOfAConstantIsAValue() {
    begin(
        "int size = Size.L.ordinal();" + GO + "signals += Size.values()[size].name().length();",
        "/*enum*/ enum Size { S, L }");

    String reordered =
        Releases.of(source, 0).replace("/*enum*/", "@Migration(2)").replace("S, L", "L, S");

    assertThat(deploys.deploy(reordered))
        .singleElement()
        .asString()
        .contains("--drop Job.Size.oldMeaning");
  }

  @Test
  void keptCodeMayNotHandAnOldValueToAnEffect() {
    begin(GO + "send(new Fee(account, «25¦2_500»));", FEE.formatted(""));

    assertThat(deploy(1)).singleElement().asString().contains("Job.go", "new Job.Fee");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"owed = «25¦2_500»; settle();", "if (owed < «25¦2_500») account.renew();"})
  void norToAFieldThatNewerCodeUses(String use) {
    begin(GO + use, "long owed; void settle() { Entity.get(Account.class, key()).charge(owed); }");

    assertThat(deploy(1)).singleElement().asString().contains("exchanges values with Job.owed");
  }

  @Test
  void aPendingEffectNeedsAMigrationOfItsOwn() {
    begin("send(new Fee(account, account.price()));", FEE.formatted("/*migration*/"));
    assertThat(deploy(1))
        .singleElement()
        .asString()
        .contains("Job/a has a pending Job.Fee", "give Job.Fee a @Migration(2)");

    source =
        source.replace(
            "/*migration*/",
            "@Migration(2) Fee(Account payer, long amount, Migration m) { this(payer, 100 * amount); }");
    assertThat(deploy(1)).isEmpty();

    deploys.answerEffects("Job", "a", "null");
    assertThat(deploys.read("cents", "[\"a\"]")).isEqualTo("7500");
  }

  @Test
  void anEffectThatHasItsAnswerOrThatNoCodeSeesAgainGoesThrough() {
    begin(
        "send(new Fee(account, account.price()));" + GO + "await(\"mail\", ask(new Mail(key())));",
        FEE.formatted("") + "record Mail(String to) implements Effect<Void> {}");
    deploys.answerEffects("Job", "a", "null");
    signal();

    assertThat(deploys.pendingEffects("Job", "a")).hasSize(1);
    assertThat(deploy(1)).isEmpty();
  }

  @Test
  void anAwaitedAnswerIsAValue() {
    begin(
        "long due = await(\"go\", ask(new Quote())); account.charge(due);",
        "record Quote() implements Effect<Long> {}");

    assertThat(deploy(1)).singleElement().asString().contains("Job/a waits at Job.go");
  }

  @Test
  void deletingAMoveDoesNotReviveCodeFromBeforeAMigration() {
    begin(
        GO + "await(\"on\", () -> signals > 1); account.charge(«25¦2_500»);",
        "«¦record At(Account account) {} @Migration(value = 2, from = \"on\", to = \"on\") At move(Account account) { return new At(account); }¦»");
    assertThat(deploy(1)).isEmpty();

    assertThat(deploy(2)).singleElement().asString().contains("--drop Account.oldMeaning");

    signal();
    assertThat(deploy(2)).isEmpty();
    assertThat(centsAtTheEnd()).isEqualTo("7500");
  }

  @Test
  void norIfTheMoveWasDeployedWhenNoHistoryWasHandedOn() {
    begin(
        GO + "await(\"on\", () -> signals > 1); account.charge(«25¦2_500»);",
        "«¦record At(Account account) {} @Migration(value = 2, from = \"on\", to = \"on\") At move(Account account) { return new At(account); }¦»");
    assertThat(deploy(1)).isEmpty();
    deploys.forget(resource -> resource.endsWith(".history")); // 0.4.0 wrote none.

    String withTheMove = Releases.of(source, 1);
    assertThat(deploys.deploy(withTheMove.replace("\"done\"", "\"done.\""))).isEmpty();

    assertThat(deploy(2)).singleElement().asString().contains("--drop Account.oldMeaning2");

    signal();
    assertThat(deploy(2)).isEmpty();
    assertThat(centsAtTheEnd()).isEqualTo("7500");
  }

  @Test
  void codeThatWasKeptWithoutAHistoryGoesOnUnlessMoreIsRevived() {
    begin(GO + "account.charge(account.price()); «¦key();»", "");
    assertThat(deploy(1, "Account.oldMeaning")).isEmpty();
    deploys.forget(resource -> resource.endsWith(".history"));

    assertThat(deploy(2)).isEmpty();

    assertThat(centsAtTheEnd()).isEqualTo("7500");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Long | price | | 100 * result",
        "long[] | new long[] {price} | | new long[] {100 * result[0]}",
        "String | \"\" + price | | result + \"00\"",
        "String | \"$\" + price | String read() { return result().orElseThrow(); } | result + \"00\""
      })
  void theResultOfAnEndedRunMustBeConverted(
      String type, String result, String reader, String conversion) {
    endWith(type, result, (reader == null ? "" : reader) + "/*migration*/");

    String refusal = deploy(1).getFirst();
    assertThat(refusal).contains("Job/a has ended", "--drop Account.oldMeaning");
    source =
        source.replace(
            "/*migration*/",
            refusal.substring(refusal.indexOf("@Migration")).replace("TODO", conversion));
    assertThat(deploy(1)).isEmpty();

    deploys.write("begin", "[\"b\"]");
    assertThat(deploys.status("Job", "a")).contains("2500").isEqualTo(deploys.status("Job", "b"));
    assertThat(deploy(2)).isEmpty();
    assertThat(deploys.status("Job", "a")).isEqualTo(deploys.status("Job", "b"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Long | null | /**/",
        "Boolean | price > 0 | /**/",
        "Account | account | /**/",
        "String | \"paid \" + price | /**/",
        "String | \"paid\" | boolean isPaid() { return result().equals(Optional.of(\"paid\")); }",
        "Job.Bill | new Bill(price) | record Bill(long amount) { «¦@Migration(2) Bill(long amount, Migration m) { this(100 * amount); }» }"
      })
  void aResultWithoutAnOldUnitGoesThrough(String type, String result, String members) {
    endWith(type, result, members);

    assertThat(deploy(1)).isEmpty();
  }

  @Test
  void aTextCountsIfItIsReadThroughAnInterface() {
    endWith("String", "\"$\" + price", "");
    source =
        source.replace("Run<String>", "Run<String> implements Priced")
            + "interface Priced { Optional<String> result(); static String of(Priced p) { return p.result().get(); } }";

    assertThat(deploy(1)).singleElement().asString().contains("Job/a has ended");
  }

  /** In docs/known-issues.md. */
  @Test
  void knownIssueANumberInATextGetsItsFirstReaderAfterAMigration() {
    endWith("String", "\"$\" + price", "«¦¦String read() { return result().orElseThrow(); }»");

    boolean areBothAccepted = deploy(1).isEmpty() && deploy(2).isEmpty();

    assertThatThrownBy(() -> assertThat(areBothAccepted).isFalse())
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void onlyAMigrationMayConvertAResult() {
    source =
        SOURCE
            .replace("job.signals++", "job.cheat()")
            .formatted("", "void cheat() { migrateResult(each -> each); }");
    deploys = new Deploys(Releases.of(source, 0));
    deploys.write("begin", "[\"a\"]");

    assertThat(deploys.write("signal", "[\"a\"]")).contains("Unsupported", "migrateResult()");
  }

  private void endWith(String type, String result, String members) {
    source =
        SOURCE
            .replace("Run<String>", "Run<" + type + ">")
            .replace("String run", type + " run")
            .replace("\"done\"", result)
            .formatted("long price = account.price();", members);
    deploys = new Deploys(Releases.of(source, 0));
    deploys.write("begin", "[\"a\"]");
  }

  @Test
  void theFlagOfALaterMigrationDoesNotWaiveAnEarlierOne() {
    begin(
        GO + "await(\"on\", () -> signals > 1); account.charge(«25¦2_500»);",
        "«¦record At(Account account) {} @Migration(value = 2, from = \"on\", to = \"on\") At move(Account account) { return new At(account); }¦»");
    assertThat(deploy(1)).isEmpty();
    String third =
        Releases.of(source, 1)
            .replace(
                "long price()", "@Migration(3) void round() { cents -= cents % 5; } long price()");
    assertThat(deploys.deploy(third, "Account.oldMeaning")).isEmpty();
    String tidied = Releases.of(source, 2).replace("@Migration(2)", "@Migration(3)");

    assertThat(deploys.deploy(tidied, "Account.oldMeaning"))
        .singleElement()
        .asString()
        .contains("--drop Account.oldMeaning2");

    assertThat(deploys.deploy(tidied, "Account.oldMeaning2")).isEmpty();
  }

  @Test
  void anEarlierMoveMustBeBroughtUpToDate() {
    begin(
        GO
            + "long due = signals == 0 ? «10 : 25¦1_000 : 2_500»; await(\"on\", () -> signals > 1); account.charge(due);/*edit*/",
        "/*move*/");
    String move =
        "record At(Account account, long due) {} @Migration(value = %d, from = \"on\", to = \"on\") At move(Account account, long due) { return new At(account, %s); }";
    String releases = source.replace("/*edit*/", "key();");
    source = releases.replace("/*move*/", move.formatted(2, "due"));
    assertThat(deploy(0)).isEmpty();

    assertThat(deploy(1)).singleElement().asString().contains("hands values to Job.move");

    source = releases.replace("/*move*/", move.formatted(3, "100 * due"));
    assertThat(deploy(1)).isEmpty();
    signal();
    assertThat(centsAtTheEnd()).isEqualTo("7500");
  }

  @Test
  void keptCodeMayNotReturnAValueThatOtherCodeAsksFor() {
    begin(
        GO + "if (signals != 0) return «\"25\"¦\"2500\"»;",
        "long quote() { return Long.parseLong(result().orElseThrow()); } /*move*/");

    assertThat(deploy(1)).singleElement().asString().contains("its result may reach Job.quote");

    source =
        source.replace(
            "/*move*/", "@Migration(value = 2, from = \"go\", to = \"go\") void move() {}");
    assertThat(deploy(1)).isEmpty();
    signal();
    assertThat(deploys.status("Job", "a")).contains("2500");
  }

  @Test
  void aMoveFromAWaitThatIsEmptyForNowIsStillTriedAndSwept() {
    source =
        Releases.of(SOURCE, 0)
            .formatted(
                GO + "await(\"on\", () -> signals > 1); signals += «1¦2»;",
                "«¦¦@Migration(value = 2, from = \"on\", to = \"on\") void move() {}»");
    deploys = new Deploys(Releases.of(source, 0));
    deploys.write("begin", "[\"late\"]");
    deploys.write("begin", "[\"a\"]");
    signal();
    assertThat(deploy(1)).isEmpty();
    signal();

    assertThat(deploy(2)).isEmpty();

    assertThat(deploys.hasSearched()).isTrue();
    assertThat(deploys.awaitsSweep()).isTrue();
  }

  @Test
  void aParameterMayNotTakeANameThatAnotherHasHad() {
    source =
        Releases.of(SOURCE, 0)
            .formatted(
                GO + "account.charge(less(«30, 5¦32, 7¦31, 6¦5, 30»));",
                "long less(«long a, long b¦long c, long d¦long e, long f¦long d, long c») { return «a - b¦c - d¦e - f¦c - d»; }");
    deploys = new Deploys(Releases.of(source, 0));
    deploys.write("begin", "[\"a\"]");
    assertThat(deploy(1)).isEmpty();
    assertThat(deploy(2)).isEmpty();

    assertThat(deploy(3)).singleElement().asString().contains("Job.less(long, long) is gone");

    assertThat(centsAtTheEnd()).isEqualTo("7500");
  }

  private void begin(String body, String members) {
    source = SOURCE.formatted(body, members);
    deploys = new Deploys(Releases.of(source, 0));
    deploys.write("begin", "[\"a\"]");
  }

  private List<String> deploy(int release, String... dropped) {
    return deploys.deploy(Releases.of(source, release), dropped);
  }

  private void signal() {
    deploys.write("signal", "[\"a\"]");
    deploys.wake("Job", "a");
  }

  private String centsAtTheEnd() {
    signal();
    assertThat(deploys.status("Job", "a")).contains("done");
    return deploys.read("cents", "[\"a\"]");
  }
}
