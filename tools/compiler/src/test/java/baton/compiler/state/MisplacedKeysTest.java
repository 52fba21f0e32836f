package baton.compiler.state;

import static baton.compiler.state.StoredValuesTest.edited;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.review.Compatibility;
import baton.review.differential.MisplacedKeys;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.Review;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deploy needs consent to look for keys in other places, though no code shows a search. */
@Tag("campaign")
class MisplacedKeysTest {
  private static final String SOURCE =
      """
      public class Main {
        static class Shelf extends Entity {
          Shelf(String id) { super(id); }
          %s
          void add(String k, int n) { %s }
          Object find(String k, int n) { %s }
        }
        @Workflow public static void open(String id) { new Shelf(id); }
        @Workflow public static void add(String id, String k, int n) { Entity.get(Shelf.class, id).add(k, n); }
        @Workflow public static String find(String id, String k, int n) { return "" + Entity.get(Shelf.class, id).find(k, n); }
      }
      """;

  private static final List<String> ARGUMENTS =
      Stream.of("'oak', 30", "'Yew', 5", "'ash', 700", "'hazel', 120", "'Birch', 61")
          .map(each -> ("['s', " + each + "]").replace('\'', '"'))
          .toList();

  /** With consent each edit does change an answer, which shows that the refusal was needed. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          a bound on text ¦ List<String> lo = new ArrayList<>(), hi = new ArrayList<>(); List<String> of(String k) { return k.compareTo("m") < 0 ? lo : hi; } ¦ of(k).add(k); ¦ return of(k).contains(k); ¦ compareTo => compareToIgnoreCase
          a bound on numbers ¦ Set<Integer> lo = new HashSet<>(), hi = new HashSet<>(); ¦ (n < 100 ? lo : hi).add(n); ¦ return (n < 100 ? lo : hi).contains(n); ¦ 100 => 50
          a list from a sorted set ¦ List<Integer> a = List.of(); static int rank(int n) { return +n; } ¦ var s = new TreeSet<Integer>(Comparator.comparing(x -> rank(x))); s.addAll(a); s.add(n); a = new ArrayList<>(s); ¦ for (int x : a) if (rank(x) >= rank(n)) return x == n; return false; ¦ +n => -n
          a hash code that is passed in ¦ static final class K { final String s; final int h; K(String s, int h) { this.s = s; this.h = h; } public int hashCode() { return h; } public boolean equals(Object o) { return o instanceof K k ? k.s.equals(s) : false; } } Map<K, Integer> m = new HashMap<>(); ¦ m.put(new K(k, k.length() * 31), n); ¦ return m.get(new K(k, k.length() * 31)); ¦ 31 => 37
          buckets ¦ List<Set<String>> b = List.of(new HashSet<>(), new HashSet<>(), new HashSet<>()); Set<String> of(String k) { return b.get(Math.floorMod(k.hashCode(), 3)); } ¦ of(k).add(k); ¦ return of(k).contains(k); ¦ k.hashCode() => k.length()
          slots of an array ¦ int[] a = new int[1024]; ¦ a[n * 3 % 1024] = n; ¦ return a[n * 3 % 1024] == n; ¦ * 3 => * 5
          a comparator that is taken out again ¦ record V(int n) {} Comparator<V> by; List<V> a = new ArrayList<>(); int at(int n) { by = (x, y) -> Integer.compare(x.n, y.n); int i = Collections.binarySearch(a, new V(n), by); by = null; return i; } ¦ if (at(n) < 0) a.add(-at(n) - 1, new V(n)); ¦ return at(n) >= 0; ¦ x.n, y.n => y.n, x.n
          a new search of an old list ¦ List<String> a = new ArrayList<>(); ¦ a.add(k); ¦ return a.contains(k); ¦ a.add(k); => a.add(k); Collections.sort(a); && a.contains(k) => Collections.binarySearch(a, k) >= 0
          another key ¦ Map<String, Integer> m = new HashMap<>(); ¦ m.put("sku:" + k, n); ¦ return m.get("sku:" + k); ¦ sku: => sku/
          parts of a key change places ¦ Set<String> s = new TreeSet<>(); ¦ s.add(k + ":" + n); ¦ return s.contains(k + ":" + n); ¦ k + ":" + n => n + ":" + k
          shards that are entities ¦ static class Part extends Entity { Set<String> s = new HashSet<>(); Part(String id) { super(id); } void add(String k) { s.add(k); } boolean has(String k) { return s.contains(k); } } List<Part> p = List.of(new Part(key() + 0), new Part(key() + 1), new Part(key() + 2)); ¦ p.get(k.length() % 2).add(k); ¦ return p.get(k.length() % 2).has(k); ¦ % 2 => % 3
          the other end of a list ¦ List<String> a = new ArrayList<>(); ¦ a.addLast(k); ¦ return a.getLast(); ¦ Last => First
          beside a new field ¦ Set<Integer> lo = new HashSet<>(), hi = new HashSet<>(); /*field*/ ¦ (n < 100 ? lo : hi).add(n); /*use*/ ¦ return (n < 100 ? lo : hi).contains(n); ¦ 100 => 50 && /*field*/ => String last; && /*use*/ => last = k;
          """)
  void anEditThatMovesKeysNeedsConsent(
      String name, String members, String add, String find, String edit) {
    String source = SOURCE.formatted(members, add, find);
    Deploys deploys = stocked(source);
    List<String> before = answersOf(deploys);

    List<String> obstacles = deploys.deploy(edited(source, edit));

    assertThat(obstacles).singleElement().asString().contains("Main.find", ".keyPlacement.");
    String consent = obstacles.getFirst().replaceFirst(".*--drop (.*)\\.", "$1");
    assertThat(deploys.deploy(edited(source, edit), consent)).isEmpty();
    assertThat(answersOf(deploys)).isNotEqualTo(before);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          a new threshold of a rule ¦ List<String> small = new ArrayList<>(), large = new ArrayList<>(); ¦ (n < 100 ? small : large).add(k); ¦ return large.contains(k); ¦ 100 => 50
          newest first, to be seen ¦ List<String> a = new ArrayList<>(); ¦ a.addLast(k); ¦ return a.toString(); ¦ addLast => addFirst
          an order that no answer shows ¦ List<String> a = new ArrayList<>(); ¦ a.addLast(k); ¦ return a.contains(k); ¦ addLast => addFirst
          a new key that falls back on the old ¦ Map<String, Integer> m = new HashMap<>(); ¦ m.put("a" + k, n); ¦ return m.get("a" + k); ¦ put("a" => put("b" && m.get("a" + k) => m.getOrDefault("b" + k, m.get("a" + k))
          a new field that is filled later ¦ List<String> a = new ArrayList<>(); /**/ ¦ a.add(k); ¦ return a.contains(k); ¦ /**/ => Set<String> b = new HashSet<>(); && a.add => b.add && a.contains => b.contains
          a new count ¦ List<String> a = new ArrayList<>(); /**/ ¦ a.add(k); ¦ return a.size(); ¦ /**/ => int count; && a.add(k); => a.add(k); count++; && a.size() => count
          a new default ¦ Map<String, Integer> m = new HashMap<>(); ¦ m.put(k, 500); ¦ return m.getOrDefault(k, 0) == 500; ¦ 500 => 600
          a new unit ¦ Map<String, Integer> m = new HashMap<>(); ¦ m.put(k, n * 100); ¦ return m.getOrDefault(k, 0) / 100; ¦ 100 => 1000
          a shorter history ¦ Deque<String> a = new ArrayDeque<>(); ¦ a.add(k); if (a.size() > 4) a.remove(); ¦ return a.size() == 4; ¦ 4 => 3
          a first fit ¦ List<Integer> a = new ArrayList<>(); ¦ a.add(n); ¦ for (int x : a) if (x >= n) return x; return null; ¦ >= => >
          a new check of input ¦ List<String> a = new ArrayList<>(); ¦ /**/ a.add(k); ¦ return a.indexOf(k); ¦ /**/ => if (n > 50) throw new IllegalArgumentException();
          a new ranking ¦ List<Integer> a = new ArrayList<>(); ¦ a.add(n); a.sort(Comparator.naturalOrder()); ¦ return a.getFirst(); ¦ naturalOrder => reverseOrder
          an order that the stored keys keep ¦ record V(int n) implements Comparable<V> { public int compareTo(V o) { return Integer.compare(n, o.n); } } Set<V> s = new TreeSet<>(); ¦ s.add(new V(n)); ¦ return s.contains(new V(n)); ¦ (n, o.n) => (n % 2300, o.n % 2300)
          a class that was never stored ¦ static class Two { Set<Integer> lo = new HashSet<>(), hi = new HashSet<>(); Set<Integer> of(int n) { return n < 100 ? lo : hi; } } Two t; ¦ if (!key().equals("s")) { if (t == null) t = new Two(); t.of(n).add(n); } ¦ return t == null ? false : t.of(n).contains(n); ¦ 100 => 50
          a number with code of its own ¦ java.util.concurrent.atomic.AtomicLong sum = new java.util.concurrent.atomic.AtomicLong(); ¦ sum.addAndGet(n); ¦ return sum.get(); ¦ Get(n) => Get(n + 1)
          a list that computes its elements ¦ static class All extends AbstractList<Integer> { public Integer get(int i) { return 1; } public int size() { return Integer.MAX_VALUE; } } List<Integer> all = new All(); int sum; ¦ sum += all.get(n); ¦ return sum; ¦ += => -=
          the repair of an endless loop ¦ long sum; ¦ while (!key().equals("s")) sum += new long[n].length; ¦ return sum; ¦ while => if
          """)
  void anOrdinaryEditNeedsNone(String name, String members, String add, String find, String edit) {
    String source = SOURCE.formatted(members, add, find);

    assertThat(stocked(source).deploy(edited(source, edit))).isEmpty();
  }

  /** No made-up call gets to the edited code. The shelf has 1,500 keys in the given format. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          a code that is validated ¦ true ¦ ABC-%d ¦ Map<String, Integer> m = new HashMap<>(); static String at(String k) { if (!k.matches("[A-Z]{3}-[0-9]+")) throw new IllegalArgumentException(); return "sku:" + k; } ¦ m.put(at(k), n); ¦ return m.get(at(k)); ¦ sku: => item/
          an address chooses a shard ¦ true ¦ ann%d@example.org ¦ List<Set<String>> b = List.of(new HashSet<>(), new HashSet<>(), new HashSet<>()); Set<String> of(String k) { return b.get(Math.floorMod(k.substring(0, k.indexOf('@')).hashCode(), 3)); } ¦ of(k).add(k); ¦ return of(k).contains(k); ¦ k.substring(0, k.indexOf('@')) => k.substring(k.indexOf('@'))
          a date is parsed ¦ true ¦ 2%03d-01-02 ¦ Map<String, Integer> m = new TreeMap<>(); static String at(String k) { return "d" + java.time.LocalDate.parse(k.length() > 10 ? "2999-01-02" : k); } ¦ m.put(at(k), n); ¦ return m.get(at(k)); ¦ "d" => "day "
          a number in a text ¦ true ¦ %d ¦ Set<String> s = new HashSet<>(); ¦ s.add("inv" + Long.parseLong(k)); ¦ return s.contains("inv" + Long.parseLong(k)); ¦ inv => INV-
          a bound on large numbers ¦ true ¦ k%d ¦ Set<Integer> lo = new HashSet<>(), hi = new HashSet<>(); ¦ (n < 1_000_000 ? lo : hi).add(n); ¦ return (n < 1_000_000 ? lo : hi).contains(n); ¦ 1_000_000 => 500_000
          an overflow of a large set ¦ true ¦ k%d ¦ Set<String> first = new HashSet<>(); List<Set<String>> more = List.of(new HashSet<>(), new HashSet<>(), new HashSet<>()); Set<String> of(String k) { return more.get(Math.floorMod(k.hashCode(), 3)); } ¦ (first.size() < 1000 ? first : of(k)).add(k); ¦ return first.contains(k) || of(k).contains(k); ¦ k.hashCode() => k.length()
          a new rule for large numbers ¦ false ¦ k%d ¦ List<String> small = new ArrayList<>(), large = new ArrayList<>(); ¦ (n < 1_000_000 ? small : large).add(k); ¦ return large.contains(k); ¦ 1_000_000 => 500_000
          a stricter format ¦ false ¦ ABC-%d ¦ Map<String, Integer> m = new HashMap<>(); static String at(String k) { if (!k.matches("[A-Z]+-[0-9]+")) throw new IllegalArgumentException(); return k; } ¦ m.put(at(k), n); ¦ return m.get(at(k)); ¦ [A-Z]+ => [A-Z]{3}
          a larger first set ¦ false ¦ k%d ¦ Set<String> first = new HashSet<>(), more = new HashSet<>(); ¦ (first.size() < 1000 ? first : more).add(k); ¦ return first.contains(k) || more.contains(k); ¦ 1000 => 2000
          a prefix that falls back on the old ¦ false ¦ ABC-%d ¦ Map<String, Integer> m = new HashMap<>(); static String at(String k) { return k.substring(0, k.indexOf('-')) + k.substring(k.indexOf('-')); } ¦ m.put("a:" + at(k), n); ¦ return m.get("a:" + at(k)); ¦ put("a: => put("b: && m.get("a:" + at(k)) => m.getOrDefault("b:" + at(k), m.get("a:" + at(k)))
          """)
  void storedKeysShowWhatMadeUpOnesCannot(
      String name,
      boolean loses,
      String format,
      String members,
      String add,
      String find,
      String edit) {
    String source =
        SOURCE
            .formatted(members, add, find)
            .replace(
                "new Shelf(id); }",
                "new Shelf(id); } @Workflow public static void stock(String id, List<String> keys) { if (keys.size() > 1000) for (int i = 0; i < keys.size(); i++) add(id, keys.get(i), 1000 * i); }");
    List<String> keys = IntStream.range(0, 1500).mapToObj(format::formatted).toList();
    Deploys deploys = new Deploys(source);
    deploys.write("open", "[\"s\"]");
    assertThat(
            deploys.write("stock", keys.stream().collect(joining("\", \"", "[\"s\", [\"", "\"]]"))))
        .isEqualTo("null");
    Supplier<List<String>> answers =
        () ->
            IntStream.range(0, 30)
                .mapToObj(i -> "[\"s\", \"%s\", %d]".formatted(keys.get(50 * i), 50_000 * i))
                .map(each -> deploys.read("find", each))
                .toList();
    List<String> before = answers.get();

    List<String> obstacles = deploys.deploy(edited(source, edit));

    assertThat(obstacles)
        .hasSize(loses ? 1 : 0)
        .allMatch(each -> each.contains("Shelf.keyPlacement"));
    if (loses) {
      assertThat(deploys.deploy(edited(source, edit), "Shelf.keyPlacement")).isEmpty();
    }
    assertThat(answers.get().equals(before)).isEqualTo(!loses);
  }

  /** Each is a whole entity, whose workflows have the signatures that applications give them. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          a seat map changes its width ¦ true ¦ String[] seats = new String[400]; record Seat(int row, int number) { Seat { Objects.checkIndex(row, 20); Objects.checkIndex(number, 10); } } @W void take(Seat s, String who) { seats[s.row * 10 + s.number] = who; } @W String holder(Seat s) { return seats[s.row * 10 + s.number]; } ¦ * 10 => * 20
          a matrix is transposed ¦ true ¦ long[][] fares = new long[8][8]; @W void set(int a, int b, long n) { fares[a][b] = n; } @W long fare(int a, int b) { return fares[a][b]; } ¦ [a][b] => [b][a]
          a trie reads backwards ¦ true ¦ static class N { Map<Character, N> to = new HashMap<>(); String word; } N root = new N(); @W boolean add(String w) { N n = root; for (int i = 0; i < w.length(); i++) { char c = w.charAt(+i); n.to.putIfAbsent(c, new N()); n = n.to.get(c); } boolean isNew = n.word == null; n.word = w; return isNew; } ¦ (+i) => (w.length() - 1 - i)
          an array by ordinal ¦ true ¦ enum Tier { LOW, MID, TOP } long[] stock = new long[3]; @W void set(Tier t, long n) { stock[t.ordinal()] = n; } @W long left(Tier t) { return stock[t.ordinal()]; } ¦ LOW, MID => MID, LOW
          seats are given from the back ¦ false ¦ BitSet taken = new BitSet(); @W int take() { int s = taken.nextClearBit(0); taken.set(s); return s; } @W boolean isTaken(int s) { return taken.get(s); } @W int sold() { return taken.cardinality(); } ¦ nextClearBit(0) => previousClearBit(99)
          two counters are put right ¦ false ¦ int yes, no; @W void vote(boolean v) { if (!v) yes++; else no++; } @W boolean isTied() { return yes == no; } @W boolean passes() { return yes > no; } ¦ (!v) => (v)
          bands of a histogram ¦ false ¦ int[] bands = new int[2]; @W void note(long n) { bands[n < 10 ? 0 : 1]++; } @W int high() { return bands[1]; } ¦ < 10 => < 100
          stock comes from another depot first ¦ false ¦ int[] left = {500, 500}; @W void take() { left[left[0] > 0 ? 0 : 1]--; } @W int total() { return left[0] + left[1]; } @W int most() { return Math.max(left[0], left[1]); } ¦ left[0] > 0 ? 0 : 1 => left[1] > 0 ? 1 : 0
          the fuller van is filled first ¦ false ¦ List<String> a = new ArrayList<>(), b = new ArrayList<>(); @W int load(String parcel) { List<String> van = a.size() >= b.size() ? a : b; van.add(parcel); return van.size(); } ¦ >= => >
          a ring turns the other way ¦ true ¦ String[] ring = new String[5]; int n; @W void log(String line) { ring[Math.floorMod(+n, 5)] = line; n++; } @W String oldest() { return ring[Math.floorMod(+n, 5)]; } ¦ (+n => (-n
          a calendar formats its days otherwise ¦ true ¦ Map<String, String> days = new HashMap<>(); @W void book(java.time.LocalDate d, String guest) { if (days.putIfAbsent("" + d, guest) != null) throw new IllegalStateException("taken"); } ¦ "" + d => "" + d.toEpochDay()
          a pair is ordered otherwise ¦ true ¦ Set<List<String>> pairs = new HashSet<>(); @W boolean link(String a, String b) { return pairs.add(a.compareTo(b) < 0 ? List.of(a, b) : List.of(b, a)); } ¦ < 0 => > 0
          a record holds its hash code ¦ true ¦ record K(String s, int h) { public int hashCode() { return h; } } Set<K> seen = new HashSet<>(); @W boolean see(String s) { return seen.add(new K(s, s.hashCode())); } ¦ s.hashCode() => Objects.hash(s)
          a bulk load is routed otherwise ¦ true ¦ List<Map<String, Long>> parts = List.of(new TreeMap<>(), new TreeMap<>()); @W void load(Map<String, Long> all) { for (String k : all.keySet()) parts.get(k.charAt(0) % 2).put(k, all.get(k)); } @W Long price(String k) { return parts.get(k.charAt(0) % 2).get(k); } ¦ charAt(0) => charAt(1)
          entities are named otherwise ¦ true ¦ static class Row extends Entity { final long n; Row(String id, long n) { super(id); this.n = n; } } @W void put(String k, long n) { new Row(key() + "." + k, n); } @W long get(String k) { return Entity.get(Row.class, key() + "." + k).n; } ¦ "." => "-"
          tiers are kept the other way round ¦ true ¦ List<Long> tiers = List.of(); @W void set(Set<Long> all) { tiers = List.copyOf(new TreeSet<>(all)); } @W long lowest() { return tiers.getFirst(); } ¦ (all)) => (all).reversed()) && getFirst => getLast
          a bitmap holds no key ¦ true ¦ BitSet taken = new BitSet(); @W boolean take(int seat) { boolean was = taken.get(seat + 1); taken.set(seat + 1); return !was; } ¦ + 1 => + 2
          a set-up makes another entity ¦ false ¦ int stock = 5; @W static void seed() { new Main("spring"); } ¦ spring => autumn
          a longer window of time ¦ false ¦ Map<Long, Integer> hits = new HashMap<>(); static long slot() { return Request.time().toEpochMilli() / 60_000; } @W void hit() { hits.put(slot(), hits.getOrDefault(slot(), 0) + 1); } @Workflow(readOnly = true) public int recent() { return hits.getOrDefault(slot(), 0); } ¦ 60_000 => 300_000
          a queue becomes a stack ¦ false ¦ Deque<String> q = new ArrayDeque<>(); @W void join(String who) { q.addLast(who); } @W String next() { return q.pollFirst(); } @W boolean isNext(String who) { return who.equals(q.peekFirst()); } ¦ addLast => addFirst
          a new rule of assignment ¦ false ¦ List<List<String>> desks = List.of(new ArrayList<>(), new ArrayList<>()); int n; @W void assign(String job) { desks.get(n++ % 2).add(job); } @W int deskOf(String job) { return desks.get(0).contains(job) ? 0 : 1; } @W boolean isEven() { return desks.get(0).size() == desks.get(1).size(); } ¦ n++ % 2 => job.length() % 2
          a new limit for members ¦ false ¦ Set<String> gold = new HashSet<>(), plain = new HashSet<>(); @W void join(String who, long spent) { (spent > 2000 ? gold : plain).add(who); } @W boolean hasGold() { return !gold.isEmpty(); } @W int discount(String who) { return gold.contains(who) ? 10 : 0; } ¦ 2000 => 500
          new receipts get another prefix ¦ false ¦ Map<String, Long> paid = new HashMap<>(); @W String pay(long n) { String id = "r" + paid.size(); paid.put(id, n); return id; } @W Long amount(String id) { return paid.get(id); } ¦ "r" => "R-"
          numbers begin higher ¦ false ¦ Map<Integer, String> notes = new HashMap<>(); int next = 1; @W int note(String text) { notes.put(next, text); return next++; } @W String read(int id) { return notes.get(id); } ¦ 1; => 1000;
          a cache becomes LRU ¦ false ¦ LinkedList<String> recent = new LinkedList<>(); @W void use(String k) { if (!recent.contains(k)) recent.add(k); } @W String victim() { return recent.peek(); } ¦ if (!recent.contains(k)) => recent.remove(k);
          ties are broken otherwise ¦ false ¦ record Bid(String who, long n) {} List<Bid> bids = new ArrayList<>(); @W void bid(String who, long n) { bids.addLast(new Bid(who, n)); } @W Bid best() { return Collections.max(bids, Comparator.comparing(Bid::n)); } ¦ addLast => addFirst
          newest first, beside a new count ¦ false ¦ List<String> log = new ArrayList<>(); /**/ @W void post(String line) { log.addLast(line); } @W int size() { return log.size(); } ¦ /**/ => int count; && addLast(line); => addFirst(line); count++; && log.size() => count
          another prefix, beside a new total ¦ false ¦ static class Order extends Entity { long line; /*field*/ Order(String id, long n) { super(id); line = n; } long sum() { return line; } } List<Order> orders = new ArrayList<>(); @W String buy(long n) { orders.add(new Order("o" + Request.id(), n)); return orders.getLast().key(); } @W long spent() { long all = 0; for (Order each : orders) all += each.sum(); return all; } ¦ "o" => "ord-" && /*field*/ => long total; @Migration(2) Order(String id, long line, Migration marker) { this(id, line); } && line = n; => line = n; total = n; && return line => return total
          another key, beside a new count ¦ true ¦ Map<String, Long> m = new HashMap<>(); /**/ @W void put(String k, long n) { m.put("a" + k, n); } @W String get(String k) { return m.size() + " " + m.get("a" + k); } ¦ "a" => "b" && /**/ => int count; && m.size() => count && k, n); => k, n); count = m.size();
          a prefix from a new field ¦ true ¦ Map<String, Long> m = new HashMap<>(); /**/ @W void put(String k, long n) { m.put("a" + k, n); } @W Long get(String k) { return m.get("a" + k); } ¦ "a" => prefix && /**/ => String prefix = "b";
          a Bloom filter gets another seed ¦ true ¦ BitSet bits = new BitSet(); static int at(String k, int i) { return ("a" + i + k).hashCode() * 40503 >>> 20; } @W void add(String k) { bits.set(at(k, 0)); bits.set(at(k, 1)); } @W boolean has(String k) { return bits.get(at(k, 0)) & bits.get(at(k, 1)); } ¦ "a" => "b"
          nested maps change places ¦ true ¦ Map<String, Map<String, Long>> m = new TreeMap<>(); Map<String, Long> in(String k) { m.putIfAbsent(k, new TreeMap<>()); return m.get(k); } @W Long put(String shop, String sku, long n) { return in(shop).put(sku, n); } ¦ in(shop).put(sku => in(sku).put(shop
          a sealed key ¦ true ¦ sealed interface Id {} record Mail(String at) implements Id {} record Phone(long n) implements Id {} Set<String> s = new HashSet<>(); @W boolean add(Id id) { return s.add(switch (id) { case Mail m -> "m:" + m.at; case Phone p -> "p:" + p.n; }); } ¦ m: => mail:
          two swapped fields are put right ¦ false ¦ String from, to; @W void plan(String a, String b) { from = b; to = a; } @W String start() { return from; } @W boolean isRound() { return Objects.equals(from, to); } ¦ from = b; to = a; => from = a; to = b;
          """)
  void onlyAnEditThatLosesKeysIsRefused(String name, boolean loses, String members, String edit) {
    assertThat(isRefused(members, edit)).isEqualTo(loses);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          counters whose keys collide ¦ true ¦ int[] hits = new int[64]; @W int hit(String k) { return ++hits[k.hashCode() & 63]; } ¦ & 63 => >> 3 & 63
          flags in a number ¦ true ¦ long flags; @W boolean raise(int i) { long bit = 1L << Objects.checkIndex(i, 20); boolean was = (flags & bit) != 0; flags |= bit; return was; } ¦ 1L => 2L
          new parcels go to the other van ¦ false ¦ List<String> a = new ArrayList<>(), b = new ArrayList<>(); @W int load(String parcel) { List<String> van = a; van.add(parcel); return van.size(); } @W String all() { return a + "" + b; } ¦ van = a => van = b
          """)
  void knownIssueTheTrialMisjudgesSomeEdits(
      String name, boolean loses, String members, String edit) {
    boolean isRefused = isRefused(members, edit);

    assertThatThrownBy(() -> assertThat(isRefused).isEqualTo(loses))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void knownIssueAMigrationThatSwapsTwoFieldsIsRefused() {
    boolean isRefused =
        isRefused(
            "String from, to; /**/ @W void plan(String a, String b) { from = b; to = a; } @W String start() { return from; } @W String end() { return to; }",
            "/**/ => @Migration(2) private void swap() { String old = from; from = to; to = old; }");

    assertThatThrownBy(() -> assertThat(isRefused).isFalse()).isInstanceOf(AssertionError.class);
  }

  @Test
  void aCostlyWorkflowIsTriedLessOften() {
    assertThat(callsInATrialOf(60_000)).isBetween(1L, callsInATrialOf(10) / 2);
  }

  /** Each of twenty workflows makes ten arrays of that length, and stores nothing. */
  private static long callsInATrialOf(int length) {
    String workflows =
        IntStream.range(0, 20)
            .mapToObj("@Workflow public static void w%d() { print(); }"::formatted)
            .collect(joining());
    byte[] jar =
        OneWorker.jarOf(
            "public class Main { static void print() { for (int i = 0; i < 10; i++) { byte[] page = new byte[%d]; } } %s }"
                .formatted(length, workflows));
    Program program = Programs.load(jar);
    AtomicLong calls = new AtomicLong();
    // The catalogue is asked to encode each call.
    InvocationHandler counting =
        (_, method, arguments) -> {
          calls.addAndGet(method.getName().equals("catalogue") ? 1 : 0);
          return method.invoke(program, arguments);
        };
    Program counted =
        (Program)
            Proxy.newProxyInstance(
                Program.class.getClassLoader(), new Class<?>[] {Program.class}, counting);

    assertThat(
            new MisplacedKeys(counted, Programs.load(jar), null)
                .obstacles(AcceptedLosses.NONE, _ -> {}))
        .isEmpty();
    return calls.get();
  }

  private static boolean isRefused(String members, String edit) {
    String source =
        """
        public class Main extends Entity {
          Main(String id) { super(id); }
          @Workflow public static void open(int count) { for (int i = 0; i < count; i++) new Main("m" + i); }
          %s
        }
        """
            .formatted(members.replace("@W ", "@Workflow public "));
    BitSet everything = new BitSet();
    everything.set(0, 1 << 10);

    Review review =
        Compatibility.review(
            OneWorker.jarOf(source),
            OneWorker.jarOf(edited(source, edit)),
            everything,
            AcceptedLosses.NONE);

    assertThat(review.obstacles()).allMatch(each -> each.contains(".keyPlacement"));
    return !review.obstacles().isEmpty();
  }

  private static Deploys stocked(String source) {
    Deploys deploys = new Deploys(source);
    deploys.write("open", "[\"s\"]");
    ARGUMENTS.forEach(each -> assertThat(deploys.write("add", each)).isEqualTo("null"));
    return deploys;
  }

  private static List<String> answersOf(Deploys deploys) {
    return ARGUMENTS.stream().map(each -> deploys.read("find", each)).toList();
  }
}
