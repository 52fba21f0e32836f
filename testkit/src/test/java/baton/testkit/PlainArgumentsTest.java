package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.steps.PendingEffect;
import baton.steps.program.Program;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client can send only such objects as the application's own code could have made. */
class PlainArgumentsTest {
  private static final String SHOP =
      """
      import baton.*;
      import java.util.*;
      public class Shop {
        static long positive(long n) { if (n <= 0) throw new IllegalArgumentException("not positive"); return n; }
        static final class Amount {
          private final long cents;
          Amount(long value) { positive(value); cents = value; }
        }
        static final class Price {
          private final long cents;
          private final long withFee;
          Price() { this(1); }
          Price(long cents) { this.cents = positive(cents); withFee = cents + 30; }
        }
        static final class Tip {
          private final long cents;
          private Tip(long cents) { this.cents = cents; }
          static Tip of(long cents) { return new Tip(positive(cents)); }
        }
        static class Bean {
          private long cents = 5;
          private boolean approved;
          public void setCents(long cents) { this.cents = positive(cents); }
          public void setHome(Home home) { this.home = home; visits = home.visit(); }
          private Home home;
          private int visits;
          void approve() { approved = true; }
        }
        static class Line {
          String sku;
          int quantity = 1;
          final List<String> notes = new ArrayList<>();
          Line() {}
          Line(String sku, int quantity) { this.sku = sku; this.quantity = quantity; }
        }
        // This is how Kotlin compiles `class Transfer(val cents: Long, val fee: Long = 30)`.
        static final class Transfer {
          private final long cents;
          private final long fee;
          Transfer(long cents, long fee) { this.cents = positive(cents); this.fee = fee; }
          Transfer(long cents, long fee, int mask, kotlin.jvm.internal.DefaultConstructorMarker marker) {
            this(cents, (mask & 2) != 0 ? 30 : fee);
          }
        }
        static final class Checked {
          private final long cents;
          Checked(long value) { cents = positive(value); }
        }
        static final class Scaled {
          private final long cents;
          Scaled(long euros) { cents = 100 * euros; }
        }
        static final class Fare {
          private final long cents;
          private Fare(long cents) { this.cents = cents; }
          static Fare refunding(long cents) { return new Fare(-cents); }
        }
        public static class Fee {
          private long cents;
          protected Fee() {}
          public static Fee of(long cents) { Fee fee = new Fee(); fee.cents = positive(cents); return fee; }
        }
        static final class Label {
          private final long width;
          private final Set<String> tags;
          private final List<String> lines;
          private final Optional<String> note;
          private Integer copies;
          Label(int width, List<String> tags, String note, String... lines) {
            this.width = positive(width);
            this.tags = new TreeSet<>(tags);
            this.note = Optional.ofNullable(note);
            this.lines = List.of(lines);
          }
          void setCopies(int copies) { this.copies = copies; }
        }
        static class Open { protected long cents = 1; }
        static class Guarded extends Open { public void setCents(long cents) { this.cents = positive(cents); } }
        @Workflow public static Label label(Label it) { return it; }
        @Workflow public static Guarded guarded(Guarded it) { return it; }
        @Workflow public static Fare fare(Fare it) { return it; }
        @Workflow public static Fee fee(Fee it) { return it; }
        @Workflow public static Checked checked(Checked it) { return it; }
        @Workflow public static Scaled scaled(Scaled it) { return it; }
        static class Item { int quantity = 1; }
        static class Part { int quantity = 2; }
        static class Batch<T> { List<T> items; }
        static class Order extends Batch<Item> {}
        record Deep(Map<String, List<Optional<Amount>>> amounts) {}
        record Address(String street) {}
        abstract static class Document<T> extends Entity {
          Document(String key) { super(key); }
          @Workflow public String set(T next) { return "" + next; }
        }
        static final class Home extends Document<Address> {
          int visits;
          Home(String key) { super(key); }
          int visit() { return ++visits; }
        }
        @Workflow public static void open() { new Home("h"); }
        @Workflow public static Amount amount(Amount it) { return it; }
        @Workflow public static Price price(Price it) { return it; }
        @Workflow public static Tip tip(Tip it) { return it; }
        @Workflow public static Bean bean(Bean it) { return it; }
        @Workflow public static Line line(Line it) { return it; }
        @Workflow public static Transfer transfer(Transfer it) { return it; }
        @Workflow public static Deep deep(Deep it) { return it; }
        @Workflow public static int order(Order it) { return it.items.getFirst().quantity; }
        @Workflow public static <T extends Part> int part(T it) { return it.quantity; }
      }
      """;
  private static final PlainApplication PLAIN = new PlainApplication(shop());
  private static final Program PROGRAM = Testkit.compile(shop());

  private static Application shop() {
    return ApplicationReader.fromSources(
        Map.of(
            "Shop.java",
            SHOP,
            "kotlin/jvm/internal/DefaultConstructorMarker.java",
            "package kotlin.jvm.internal; public final class DefaultConstructorMarker {}"));
  }

  private static List<Testkit> testkits() {
    return List.of(
        PLAIN.newTestkit(),
        new CompiledTestkit(PROGRAM, Mode.LOCAL),
        new CompiledTestkit(PROGRAM, Mode.REMOTE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Shop.amount [{"cents": 7}]                          | {"cents":7}
          Shop.amount [{"cents": -7}]                         | not positive
          Shop.deep [{"amounts": {"a": [{"cents": -7}]}}]     | not positive
          Shop.checked [{"cents": 7}]                         | {"cents":7}
          Shop.checked [{"cents": -7}]                        | not positive
          Shop.scaled [{"cents": 7}]                          | Scaled.cents cannot be given
          Shop.label [{"width": 2, "tags": ["b", "a"], "lines": ["c"], "note": "d", "copies": 3}] | {"width":2,"tags":["a","b"],"lines":["c"],"note":"d","copies":3}
          Shop.label [{"width": 4294967297}]                  | does not fit
          Shop.label [{"width": 2, "tags": [], "lines": [], "copies": null}] | does not fit
          Shop.guarded [{"cents": -7}]                        | not positive
          Shop.fare [{"cents": 7}]                            | Fare.cents cannot be given
          Shop.fee [{"cents": 7}]                             | {"cents":7}
          Shop.fee [{"cents": -7}]                            | not positive
          Shop.price [{}]                                     | {"cents":1,"withFee":31}
          Shop.price [{"cents": 7}]                           | {"cents":7,"withFee":37}
          Shop.price [{"cents": 7, "withFee": 37}]            | {"cents":7,"withFee":37}
          Shop.price [{"cents": 7, "withFee": 0}]             | Price.withFee cannot be given
          Shop.price [{"cents": -7}]                          | not positive
          Shop.tip [{"cents": 7}]                             | {"cents":7}
          Shop.tip [{"cents": -7}]                            | not positive
          Shop.bean [{"cents": 7, "home": "h"}]               | {"cents":7,"approved":false,"home":"h","visits":1}
          Shop.bean [{"cents": -7}]                           | not positive
          Shop.bean [{"approved": true}]                      | Bean.approved cannot be given
          Shop.line [{"sku": "tea", "notes": ["hot"]}]        | {"sku":"tea","quantity":1,"notes":["hot"]}
          Shop.transfer [{"cents": 7}]                        | {"cents":7,"fee":30}
          Shop.transfer [{"cents": 7, "fee": 0}]              | {"cents":7,"fee":0}
          Shop.transfer [{"cents": -7}]                       | not positive
          Shop.order [{"items": [{}]}]                        | committed 1
          Shop.part [{}]                                      | committed 2
          Home/h.set [{"street": "High"}]                     | Address[street=High]
          """)
  void anArgumentIsMadeAsCodeWouldMakeIt(String call, String expected) {
    for (Testkit testkit : testkits()) {
      testkit.run(Call.of("Shop", "open"));
      assertThat(testkit.run(Call.parse(call)).toString()).contains(expected);
    }
  }

  @Test
  void aNumberThatTheConstructorNeedsMustBeGiven() {
    for (Testkit testkit : testkits()) {
      assertThatThrownBy(() -> testkit.run(Call.parse("Shop.transfer [{\"fee\": 1}]")))
          .hasMessageContaining("'cents' is missing");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Shop.amount [{\"cents\": 7, \"euros\": 1}]",
        "Shop.amount {\"it\": null, \"other\": 1}",
        "Shop.deep [{\"amount\": {}}]",
        "Shop.deep [{\"amounts\": {\"a\": [], \"a\": []}}]"
      })
  void unknownFieldsAndDuplicateKeysAreRefused(String call) {
    for (Testkit testkit : testkits()) {
      assertThatThrownBy(() -> testkit.run(Call.parse(call)))
          .hasMessageMatching(".*(is not one of|is given twice).*");
    }
  }

  /** Expected to fail, and in the README's known issues: 0.2.0 accepted both. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "private long cents; public Money cents(long cents) { this.cents = cents; return this; }",
        """
        private final long cents;
        private Money(Builder builder) { cents = builder.cents; }
        public static Builder builder() { return new Builder(); }
        public static class Builder {
          private long cents;
          public Builder cents(long cents) { this.cents = cents; return this; }
          public Money build() { return new Money(this); }
        }
        """
      })
  void knownIssueAClassWithOnlyFluentSettersOrABuilderIsACompileError(String members) {
    Application shop =
        ApplicationReader.fromSources(
            "public class Shop { @baton.Workflow public static void pay(Money money) {} }"
                + "class Money { %s }".formatted(members));

    assertThatThrownBy(() -> assertThatCode(() -> Testkit.compile(shop)).doesNotThrowAnyException())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("B014");
  }

  @Test
  void anEffectMayHoldAClassThatJsonCannotMakeAndItsAnswerIsMadeLikeAnArgument() {
    String source =
        """
        import baton.*;
        class Invoice { private final long cents; Invoice(String text) { cents = text.length(); } }
        class Paid { final long cents; Paid(long cents) { this.cents = Math.toIntExact(cents); } }
        record Charge(Invoice invoice) implements Effect<Paid> {}
        public class Till extends Entity implements Sender {
          Till(String key) { super(key); send(new Charge(new Invoice("tea"))); }
          @Workflow public static void open() { new Till("t"); }
        }
        """;
    for (Testkit testkit :
        List.of(
            new PlainApplication(ApplicationReader.fromSources(source)).newTestkit(),
            new CompiledTestkit(
                Testkit.compile(ApplicationReader.fromSources(source)), Mode.REMOTE))) {
      testkit.run(Call.of("Till", "open"));
      PendingEffect charge = testkit.pendingEffects("Till/t").getFirst();
      assertThat(charge.toString()).contains("{\"cents\":3}");
      assertThat(testkit.answer("Till/t", charge.id(), "{\"cents\": 9999999999}").toString())
          .contains("integer overflow");
    }
  }

  @Test
  void anAnswerThatJsonCannotMakeIsACompileError() {
    String source =
        """
        import baton.*;
        class Paid { private long cents; }
        record Charge() implements Effect<Paid> {}
        public class Till extends Entity implements Sender { Till(String key) { super(key); } }
        """;
    assertThatThrownBy(() -> Testkit.compile(ApplicationReader.fromSources(source)))
        .hasMessageContaining("B014")
        .hasMessageContaining("Paid has only private fields");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "private final long cents; Money(String text) { cents = text.length(); }",
        "final long cents; private Money(long cents) { this.cents = cents; }",
        "private long cents; long cents() { return cents; }"
      })
  void aClassThatJsonCannotMakeIsACompileError(String members) {
    String source =
        "public class Shop { @baton.Workflow public static void pay(Order order) {} }"
            + "class Batch<T> { T item; } class Order extends Batch<Money> {} class Money { %s }";
    assertThatThrownBy(
            () -> Testkit.compile(ApplicationReader.fromSources(source.formatted(members))))
        .hasMessageContaining("B014");
  }
}
