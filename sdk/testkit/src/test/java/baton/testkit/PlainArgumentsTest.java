package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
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
        static class Fluent {
          private long cents = 5;
          private String note;
          Fluent cents(long cents) { this.cents = positive(cents); return this; }
          Fluent withNote(String note) { this.note = note; return this; }
        }
        static final class Fixed {
          private final long cents;
          Fixed() { this(1); }
          private Fixed(long cents) { this.cents = cents; }
          Fixed withCents(long cents) { return new Fixed(positive(cents)); }
        }
        public static final class Built {
          private final long cents;
          private final String note;
          private final List<Amount> parts;
          Built(long cents, String note, List<Amount> parts) { this.cents = cents; this.note = note; this.parts = parts; }
          public static Builder builder() { return new Builder(); }
          public static class Builder {
            private long cents;
            private String note = "none";
            private final List<Amount> parts = new ArrayList<>();
            public Builder amount(long value) { cents = value; return this; }
            public void setNote(String note) { this.note = note; }
            public Builder addPart(Amount part) { parts.add(part); return this; }
            public Built build() { return new Built(positive(cents), note, List.copyOf(parts)); }
          }
        }
        static final class Ticket {
          private final String show;
          private final long cents;
          private Ticket(Builder builder) { show = builder.show; cents = builder.cents; }
          static class Builder {
            private final String show;
            private long cents = 9;
            Builder(String show) { this.show = Objects.requireNonNull(show, "no show"); }
            Builder cents(long cents) { this.cents = positive(cents); return this; }
            Ticket build() { return new Ticket(this); }
          }
        }
        static class Cart {
          private final List<Amount> open = new ArrayList<>();
          private Map<String, Integer> lazy;
          private final List<Long> checked = new ArrayList<>();
          private final List<Long> closed = new ArrayList<>();
          private final List<Long> copied = new ArrayList<>();
          List<Amount> getOpen() { return open; }
          Map<String, Integer> lazy() { return lazy == null ? lazy = new TreeMap<>() : lazy; }
          void add(long cents) { checked.add(positive(cents)); }
          List<Long> getChecked() { return checked; }
          List<Long> getClosed() { return Collections.unmodifiableList(closed); }
          List<Long> getCopied() { return new ArrayList<>(copied); }
        }
        static class Bill {
          long cents;
          long fee;
          String note;
          Bill() {}
          Bill(long cents) { this.cents = positive(cents); fee = cents / 10; }
        }
        @Workflow public static Fluent fluent(Fluent it) { return it; }
        @Workflow public static Fixed fixed(Fixed it) { return it; }
        @Workflow public static List<Built> built(List<Built> it) { return it; }
        @Workflow public static Ticket ticket(Ticket it) { return it; }
        @Workflow public static Cart cart(Cart it) { return it; }
        @Workflow public static Bill bill(Bill it) { return it; }
        @Workflow public static bank.Loan loan(bank.Loan it) { return it; }
        static class Wither {
          static final Wither ZERO = new Wither();
          private long cents;
          public String note;
          Wither withCents(long cents) { if (cents == 0) return ZERO; Wither next = new Wither(); next.cents = cents; return next; }
        }
        static class Actions {
          public Home home;
          public long amount;
          public long scale = 1;
          private long discount;
          private long refund;
          private final List<Long> payments = new ArrayList<>();
          Actions scale(long factor) { Actions next = new Actions(); next.amount = amount * factor; return next; }
          void discount(long percent) { discount = amount * percent / 100; }
          void refund(long cents) { Optional.of(home).ifPresent(Home::visit); refund = cents; }
          void addAndCharge(long cents) { home.visit(); payments.add(cents); }
        }
        static class Mail {
          private final List<String> to = new ArrayList<>();
          private final List<String> cc = new ArrayList<>();
          void addTo(String name) { if (!cc.contains(name)) to.add(name); }
          void addCc(String name) { if (!to.contains(name)) cc.add(name); }
        }
        static class Tab {
          private final List<Long> lines = new ArrayList<>();
          long total;
          private int table;
          public void setTable$shop(int table) { this.table = table; }
          void addLine(long cents) { lines.add(cents); total += cents; }
        }
        @Workflow public static bank.Note note(bank.Note it) { return it; }
        @Workflow public static Tab tab(Tab it) { return it; }
        static final class User {
          private final String role;
          private final String name;
          private User(Builder builder) { role = builder.role; name = builder.name; }
          static Builder admin() { Builder builder = new Builder(); builder.role = "admin"; return builder; }
          static class Builder {
            private String role = "guest";
            private String name;
            Builder name(String name) { this.name = name; return this; }
            User build() { return new User(this); }
          }
        }
        static class Row {
          String sku;
          int quantity;
          Row() {}
          Row(Row other) { sku = other.sku; quantity = other.quantity; }
          Row(String text) { sku = text.split(",")[0]; quantity = Integer.parseInt(text.split(",")[1]); }
        }
        static final class Sum {
          private final String currency;
          private final long cents;
          Sum() { this("EUR", 1); }
          Sum(String currency, long cents) { this.currency = currency; this.cents = positive(cents); }
        }
        @Workflow public static Wither wither(Wither it) { return it; }
        @Workflow public static Actions actions(Actions it) { return it; }
        @Workflow public static Mail mail(Mail it) { return it; }
        @Workflow public static User user(User it) { return it; }
        @Workflow public static Row row(Row it) { return it; }
        @Workflow public static Sum sum(Sum it) { return it; }
        @Workflow public static bank.Grant grant(bank.Grant it) { return it; }
        // This is how Kotlin compiles a private constructor and `companion object { fun of(cents: Long) }`.
        static final class Wage {
          public static final Companion Companion = new Companion();
          private final long cents;
          private Wage(long cents) { this.cents = cents; }
          public static final class Companion { public Wage of(long cents) { return new Wage(positive(cents)); } }
        }
        @Workflow public static Wage wage(Wage it) { return it; }
        static class Id<T> { final T value; Id(T value) { this.value = value; } }
        static final class Serial extends Id<Long> { Serial(Long number) { super(positive(number)); } }
        static final class Name {
          private final String last;
          private final String first;
          Name(String given, String family) { first = Objects.requireNonNull(given); last = Objects.requireNonNull(family); }
        }
        static class Spot {
          private long xCoord;
          private String mLabel;
          public void setxCoord(long xCoord) { this.xCoord = positive(xCoord); }
          public void setLabel(String label) { mLabel = label; }
        }
        static final class Taxed {
          private final Amount net;
          private final List<Amount> taxes;
          Taxed(Amount net) { this.net = net; taxes = List.of(new Amount(net.cents / 5)); }
        }
        static class Login {
          private String _name;
          private String name;
          public void setName(String name) { this.name = name; _name = name.trim(); }
        }
        static class Sized { private final long size; Sized(long size) { this.size = positive(size); } }
        static class Page<T> extends Sized { public T item; Page(long count) { super(count); } }
        static final class Topics {
          private final List<String> names;
          Topics(Set<String> names) { this.names = new ArrayList<>(names); }
        }
        static final class Codes {
          private final String[] codes;
          private final List<Long> numbers;
          Codes(List<Long> codes) { numbers = codes; this.codes = new String[] {"a"}; }
        }
        static final class Seats {
          private final int[] rows;
          Seats(List<Long> rows) { this.rows = rows.stream().mapToInt(Math::toIntExact).toArray(); }
        }
        @Workflow public static Seats seats(Seats it) { return it; }
        @Workflow public static Login login(Login it) { return it; }
        @Workflow public static Page<String> page(Page<String> it) { return it; }
        @Workflow public static Topics topics(Topics it) { return it; }
        @Workflow public static Codes codes(Codes it) { return it; }
        @Workflow public static Serial serial(Serial it) { return it; }
        @Workflow public static Name name(Name it) { return it; }
        @Workflow public static Spot spot(Spot it) { return it; }
        @Workflow public static Taxed taxed(Taxed it) { return it; }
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
            "bank/Loan.java",
            "package bank; public class Loan { public long cents; boolean approved; }",
            "bank/Note.java",
            """
            package bank;
            public class Note {
              private int rank;
              protected Note() {}
              public Note(int rank) { this.rank = rank; }
              public void setRank(int rank) { this.rank = rank; }
            }
            """,
            "bank/Grant.java",
            """
            package bank;
            public class Grant {
              private final long cents;
              private boolean approved;
              private int rate = 5;
              public Grant(int cents) { this(Math.max(cents, 1), false); }
              Grant(long cents, boolean approved) { this.cents = cents; this.approved = approved; }
              void setApproved(boolean approved) { this.approved = approved; }
              Grant rate(int rate) { this.rate = rate; return this; }
            }
            """,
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
          Shop.login [{"name": "a "}]                         | {"_name":"a","name":"a "}
          Shop.page [{"size": 7, "item": "a"}]                | {"size":7,"item":"a"}
          Shop.topics [{"names": ["b", "a"]}]                 | {"names":["b","a"]}
          Shop.topics [{"names": ["a", "a"]}]                 | Topics.names cannot be given
          Shop.codes [{"codes": ["a"]}]                       | does not fit
          Shop.seats [{"rows": [3, 1]}]                       | {"rows":[3,1]}
          Shop.serial [{"value": 7}]                          | {"value":7}
          Shop.serial [{"value": -7}]                         | not positive
          Shop.name [{"first": "a", "last": "b"}]             | {"last":"b","first":"a"}
          Shop.spot [{"xCoord": 7, "mLabel": "a"}]            | {"xCoord":7,"mLabel":"a"}
          Shop.spot [{"xCoord": -7}]                          | not positive
          Shop.taxed [{"net": {"cents": 5}, "taxes": [{"cents": 1}]}] | {"net":{"cents":5},"taxes":[{"cents":1}]}
          Shop.taxed [{"net": {"cents": 5}, "taxes": [{"cents": 2}]}] | Taxed.taxes cannot be given
          Shop.wage [{"cents": 7}]                            | {"cents":7}
          Shop.wage [{"cents": -7}]                           | not positive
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
          Shop.fluent [{"note": "n"}]                         | {"cents":5,"note":"n"}
          Shop.fluent [{"cents": -7}]                         | not positive
          Shop.fixed [{"cents": 7}]                           | {"cents":7}
          Shop.fixed [{"cents": -7}]                          | not positive
          Shop.built [[{"cents": 7, "parts": [{"cents": 1}]}]] | {"cents":7,"note":"none","parts":[{"cents":1}]}
          Shop.built [[{"cents": 7, "note": "n"}]]            | {"cents":7,"note":"n","parts":[]}
          Shop.built [[{"cents": -7, "note": "n", "parts": []}]] | not positive
          Shop.built [[{"cents": 7, "parts": [{"cents": 0}]}]] | not positive
          Shop.ticket [{"show": "s"}]                         | {"show":"s","cents":9}
          Shop.ticket [{"cents": 7}]                          | no show
          Shop.ticket [{"show": "s", "cents": -7}]            | not positive
          Shop.cart [{"open": [{"cents": 1}], "lazy": {"a": 2}, "checked": [3]}] | {"open":[{"cents":1}],"lazy":{"a":2},"checked":[3],
          Shop.cart [{"checked": [-3]}]                       | not positive
          Shop.cart [{"closed": [3]}]                         | Cart.closed cannot be given
          Shop.cart [{"copied": [3]}]                         | Cart.copied cannot be given
          Shop.bill [{"cents": 70, "note": "n"}]              | {"cents":70,"fee":7,"note":"n"}
          Shop.bill [{"cents": -70}]                          | not positive
          Shop.bill [{"cents": 70, "fee": -7}]                | Bill.fee cannot be given
          Shop.loan [{"cents": 7}]                            | {"cents":7,"approved":false}
          Shop.loan [{"cents": 7, "approved": true}]          | Loan.approved cannot be given
          Shop.grant [{"cents": 7, "approved": false}]        | {"cents":7,"approved":false,"rate":5}
          Shop.grant [{"cents": -7, "approved": false}]       | Grant.cents cannot be given
          Shop.grant [{"cents": 7, "approved": true}]         | Grant.approved cannot be given
          Shop.grant [{"cents": 7, "rate": 0}]                | Grant.rate cannot be given
          Shop.wither [{"cents": 0, "note": "n"}]             | Wither.note cannot be given
          Shop.wither [{"cents": 7}]                          | {"cents":7,"note":null}
          Shop.actions [{"amount": 5, "scale": 3}]            | "amount":5,"scale":3
          Shop.actions [{"amount": 10, "discount": 50}]       | Actions.discount cannot be given
          Shop.actions [{"home": "h", "refund": 7}]           | Actions.refund cannot be given
          Shop.actions [{"home": "h", "payments": [7]}]       | Actions.payments cannot be given
          Shop.mail [{"to": ["a"], "cc": ["b"]}]              | {"to":["a"],"cc":["b"]}
          Shop.tab [{"lines": [1, 2], "total": 3}]            | {"lines":[1,2],"total":3,"table":0}
          Shop.tab [{"table": 4}]                             | "table":4
          Shop.note [{}]                                      | {"rank":0}
          Shop.user [{"name": "ada"}]                         | {"role":"guest","name":"ada"}
          Shop.row [{"sku": "tea", "quantity": 2}]            | {"sku":"tea","quantity":2}
          Shop.sum [{"cents": 7}]                             | {"currency":"EUR","cents":7}
          Shop.sum [{"currency": "USD"}]                      | {"currency":"USD","cents":1}
          Shop.sum [{"cents": -7}]                            | not positive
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
