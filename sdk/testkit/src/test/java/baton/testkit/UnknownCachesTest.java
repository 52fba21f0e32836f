package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.steps.program.Program;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The clone of an object that is frozen for good gives Java's answer, or aborts if that is open.
 */
class UnknownCachesTest {
  private static final String SOURCE =
      """
      import baton.*;
      import java.text.DecimalFormat;
      import java.time.format.DateTimeFormatter;
      import java.util.*;

      public class Main {
        static class Base {
          int price = 1;
          private transient int first;
          int first() { if (first == 0) first = price; return first; }
          void clearFirst() { first = 0; }
        }
        static class Quote extends Base implements Cloneable {
          String note = "";
          List<Integer> lines = new ArrayList<>(List.of(1));
          private transient String text;
          private transient List<Integer> prices;
          private transient List<Integer> view;
          private transient Quote doubled;
          private transient String owner;
          private transient DecimalFormat format;
          private transient Integer share;
          String text() { if (text == null) text = "p" + price; return text; }
          List<Integer> prices() { if (prices == null) prices = new ArrayList<>(List.of(price)); return prices; }
          List<Integer> view() { if (view == null) view = Collections.unmodifiableList(lines); return view; }
          Quote doubled() { if (doubled == null) doubled = at(2 * price); return doubled; }
          String owner() { if (owner == null) owner = shop("s").name(); return owner; }
          DecimalFormat format() { if (format == null) format = new DecimalFormat("0.0"); return format; }
          Integer share() { if (share == null) share = 8 / (price - 1); return share; }
          private transient String grade;
          private transient String surcharge;
          private transient String counted;
          int computations;
          String grade() {
            if (grade == null) {
              if (price == 5) return "none";
              if (price == 6) throw new IllegalStateException("too dear");
              grade = "A";
            }
            return grade;
          }
          String surcharge() { if (surcharge == null) { if (price == 1) return "none"; surcharge = "s" + price; } return surcharge; }
          String counted() { if (counted == null) counted = price + "#" + ++computations; return counted; }
          int seen = 1;
          Object dice;
          private transient int[] held;
          private transient Base kind;
          int[] held() { if (held == null) held = tally; return held; }
          Base kind() { if (kind == null) kind = price == 1 ? new Base() : PLAIN; return kind; }
          int[] tally = {0};
          private transient String noted;
          private transient String label;
          String noted() {
            if (noted == null) {
              if (price == 2) seen = price;
              if (price == 3) note = "dear";
              if (price == 4) lines.add(4);
              if (price == 5) tally[0]++;
              if (price == 6) clearFirst();
              if (dice instanceof Random random) random.nextInt();
              List<String> parts = new ArrayList<>();
              int[] count = {0};
              for (String part : List.of("a", "b")) parts.add(part + count[0]++);
              noted = new StringBuilder().append(parts).toString();
            }
            return noted;
          }
          String label() { if (label == null) { List<Object> parts = new ArrayList<>(); parts.add(first()); parts.add(prices()); label = "" + parts; } return label; }
          void clear() { clearFirst(); text = null; prices = null; view = null; }
          Quote at(int next) {
            try { Quote made = (Quote) clone(); made.price = next; made.lines = new ArrayList<>(lines); return made; }
            catch (CloneNotSupportedException e) { throw new IllegalStateException(e); }
          }
        }
        static class Basket extends ArrayList<Integer> {
          final DateTimeFormatter dates = DateTimeFormatter.ISO_DATE;
          private transient int total;
          Basket(int only) { add(only); }
          int total() { if (total == 0) total = stream().mapToInt(each -> each).sum(); return total; }
          Basket copy() { return (Basket) clone(); }
        }
        static class Shop extends Entity {
          Quote quote;
          int visits;
          Shop(String key) { super(key); }
          String name() { return key() + visits++; }
          Quote quote() { return quote; }
          void keep(Quote next) { quote = next; }
          void take(List<Quote> some) { quote = some.getFirst(); }
          void reprice(int price) { quote.price = price; }
          void clear() { quote.clear(); }
          String read() { return quote.first() + quote.text() + quote.prices(); }
        }
        static final Base PLAIN = new Base();
        static final Quote STANDARD = new Quote();
        static final Basket ONE = new Basket(1);
        static final Basket NOTHING = new Basket(0);
        static Shop shop(String key) { return Entity.find(Shop.class, key).orElseGet(() -> new Shop(key)); }
        static String all(Quote quote) { return quote.first() + quote.text() + quote.prices(); }

        @Workflow public static String ask() { return all(STANDARD) + ONE.total(); }
        @Workflow public static String read() { return all(STANDARD.at(1)) + STANDARD.at(1).view() + ONE.copy().total(); }
        @Workflow public static String unrelated() { Quote made = STANDARD.at(1); made.note = "n"; return all(made); }
        @Workflow public static String cleared() { Quote made = STANDARD.at(5); made.clear(); made.prices().add(2); return all(made); }
        @Workflow public static String readThenChanged() { Quote made = STANDARD.at(1); all(made); made.price = 5; return all(made); }
        @Workflow public static String neverCached() {
          Basket basket = NOTHING.copy();
          basket.add(4);
          return basket.total() + STANDARD.at(5).format().format(STANDARD.at(5).share());
        }
        @Workflow public static String otherEnds() { return STANDARD.at(1).grade() + STANDARD.at(1).surcharge() + STANDARD.at(5).surcharge() + STANDARD.at(5).counted(); }
        static String noted(int price) { Quote made = STANDARD.at(price); made.tally = new int[1]; return made.noted() + made.seen + made.note + made.lines + made.tally[0]; }
        @Workflow public static String writesNothing() { return noted(1) + noted(7); }
        @Workflow public static String writesNumber() { return noted(2); }
        @Workflow public static String writesText() { return noted(3); }
        @Workflow public static String writesList() { return noted(4); }
        @Workflow public static String writesArray() { return noted(5); }
        @Workflow public static String clearsAnother() { return noted(6); }
        @Workflow public static int draws() { Quote made = STANDARD.at(1); made.dice = new Random(1); made.noted(); return ((Random) made.dice).nextInt(); }
        @Workflow public static boolean sharedPart() { Quote made = STANDARD.at(1); return made.held() == made.tally; }
        @Workflow public static boolean ownPart() { Quote made = STANDARD.at(1); made.tally = new int[1]; return made.held() == made.tally; }
        @Workflow public static boolean alikeConstant() { return STANDARD.at(2).kind() == PLAIN; }
        @Workflow public static String nested() { Quote made = STANDARD.at(1); return made.label() + all(made) + made.label(); }
        @Workflow public static String nestedInCopy() { return shop("s").quote().label() + shop("s").read(); }
        @Workflow public static int fillsAnother() { Quote made = STANDARD.at(1); made.clearFirst(); made.label(); made.price = 5; return made.first(); }
        @Workflow public static String returnsEarly() { return STANDARD.at(5).grade(); }
        @Workflow public static String fails() { try { return STANDARD.at(6).grade(); } catch (IllegalStateException e) { return "caught"; } }
        @Workflow public static String ofAnEntity() { return STANDARD.at(1).owner(); }
        @Workflow public static int ownClones() { return STANDARD.doubled().doubled().price + STANDARD.at(1).doubled().price; }
        @Workflow public static int staleNumber() { return STANDARD.at(5).first(); }
        @Workflow public static String staleText() { return STANDARD.at(5).text(); }
        @Workflow public static int staleList() { return STANDARD.at(5).prices().size(); }
        @Workflow public static int staleTwice() { return STANDARD.at(5).at(5).first(); }
        @Workflow public static int staleBasket() { Basket made = ONE.copy(); made.add(2); return made.total(); }
        @Workflow public static boolean sharedList() { return STANDARD.at(1).prices().add(2); }
        @Workflow public static boolean sameList() { return STANDARD.at(1).prices() == STANDARD.prices(); }
        @Workflow public static int heldView() {
          Quote made = STANDARD.at(1);
          List<Integer> view = made.view();
          made.lines.add(2);
          return view.size();
        }

        @Workflow public static void store() { shop("s").keep(STANDARD.at(1)); }
        @Workflow public static void share() { Quote made = new Quote(); shop("a").keep(made); shop("b").take(List.of(shop("a").quote())); }
        @Workflow public static void storeShared() { shop("s").keep(shop("a").quote().at(1)); }
        @Workflow public static void shareClone() { shop("t").take(List.of(shop("s").quote())); }
        @Workflow public static void cloneAgain() { shop("s").keep(shop("t").quote().at(shop("t").quote().price)); }
        @Workflow public static void reprice() { shop("s").reprice(5); }
        @Workflow public static void clear() { shop("s").clear(); }
        @Workflow public static void clearAndFail() { shop("s").clear(); throw new IllegalStateException("no"); }
        @Workflow public static void readAndFail() { all(shop("s").quote()); shop("s").read(); throw new IllegalStateException("no"); }
        @Workflow public static String inShop() { return shop("s").read(); }
        @Workflow public static String inCopy() { return all(shop("s").quote()); }
        @Workflow(readOnly = true) public static String inRead() { return Entity.get(Shop.class, "s").read(); }
      }
      """;

  private static final Program PROGRAM = Testkit.compile(ApplicationReader.fromSources(SOURCE));

  /** A step that ends in "!" must abort. The others must agree with the uncompiled classes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "read unrelated cleared readThenChanged neverCached ofAnEntity ownClones otherEnds",
        "returnsEarly! fails!",
        "writesNothing nested store nestedInCopy nestedInCopy",
        "writesNumber!",
        "writesText!",
        "writesList!",
        "writesArray!",
        "clearsAnother!",
        "fillsAnother!",
        "draws!",
        "sharedPart ownPart!",
        "alikeConstant!",
        "ask read unrelated cleared readThenChanged",
        "ask staleNumber! staleText! staleList! staleTwice! staleBasket!",
        "ask sharedList! sameList! heldView!",
        "ask store inRead inShop reprice inShop inCopy clear inShop",
        "store inCopy reprice inShop inCopy",
        "ask store reprice inShop! inCopy! inRead! clear inCopy inShop",
        "ask store reprice clearAndFail inShop!",
        "store readAndFail reprice inShop!",
        "share storeShared inShop reprice inShop",
        "share storeShared reprice inShop! clear inShop",
        "ask store reprice shareClone inShop! cloneAgain inShop! clear inShop",
        "ask store shareClone inShop inCopy cloneAgain inShop"
      })
  void aCloneGivesJavasAnswerOrAborts(String steps) {
    for (Mode mode : Mode.values()) {
      Testkit plain = new PlainApplication(ApplicationReader.fromSources(SOURCE)).newTestkit();
      Testkit compiled = new CompiledTestkit(PROGRAM, mode);
      for (String step : steps.split(" ", -1)) {
        Call call = Call.of("Main", step.replace("!", ""));
        Reply reply = compiled.run(call);
        if (step.endsWith("!")) {
          assertThat(reply.toString()).as("%s in %s", step, mode).contains("baton.Unsupported");
        } else {
          assertThat(reply).as("%s in %s", step, mode).isEqualTo(plain.run(call));
        }
      }
    }
  }
}
