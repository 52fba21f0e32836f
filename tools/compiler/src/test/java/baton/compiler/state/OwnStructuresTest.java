package baton.compiler.state;

import static baton.compiler.state.KeyChangesTest.holding;
import static baton.compiler.state.KeyChangesTest.opened;
import static baton.compiler.state.StoredValuesTest.assertAccepted;
import static baton.compiler.state.StoredValuesTest.edited;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.review.upgrade.CodeGraph;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deploy needs consent to change how the application's own trees and tables compare keys. */
class OwnStructuresTest {
  private static final String SHARED =
      """
      static class N { String k; N l, r; N(String k, N l, N r) { this.k = k; this.l = l; this.r = r; } public String toString() { return "node"; } }
      static N abc() { return new N("b", new N("a", null, null), new N("c", null, null)); }
      static long rank(long n) { return +n; }
      record K(long n) implements Comparable<K> { public int compareTo(K o) { return Long.compare(rank(n), rank(o.n)); } }
      @Workflow public static Object other() { return List.of("x").stream().map(s -> s + "node").sorted((a, b) -> a.indexOf("node")).toList(); }
      """;

  private static final String LOOP =
      "static boolean has(N n, String k) { /**/ while (n != null) { int c = k.compareTo(n.k); if (c == 0) return true; n = c < 0 ? n.l : n.r; } return false; }";

  private static final String HARMLESS =
      "/**/ => int size = \"ab\".length(); if (size > 5) throw new IllegalStateException(); && \"node\" => \"other\"";

  /** With consent each edit does lose the key, which shows that the refusal was needed. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          a loop ¦ LOOP ¦ N ¦ abc() ¦ has(held, "a") ¦ k.compareTo(n.k) => n.k.compareTo(k) ¦ Main.search
          swapped links ¦ LOOP ¦ N ¦ abc() ¦ has(held, "a") ¦ n.l : n.r => n.r : n.l ¦ Main.search
          renamed as well ¦ LOOP ¦ N ¦ abc() ¦ has(held, "a") ¦ c < 0 => c > 0 && has( => holds( ¦ Main.search
          blind to case ¦ LOOP ¦ N ¦ new N("a", new N("B", null, null), null) ¦ has(held, "B") ¦ k.compareTo( => k.compareToIgnoreCase( ¦ Main.search
          a helper that chooses ¦ static N down(N n, String k) { return k.compareTo(n.k) < 0 ? n.l : n.r; } static boolean has(N n, String k) { /**/ for (; n != null; n = down(n, k)) if (n.k.equals(k)) return true; return false; } ¦ N ¦ abc() ¦ has(held, "a") ¦ ) < 0 => ) > 0 ¦ Main.search
          mutual recursion ¦ static boolean below(N n, String k) { /**/ return has(k.compareTo(n.k) < 0 ? n.l : n.r, k); } static boolean has(N n, String k) { return n != null && (n.k.equals(k) || below(n, k)); } ¦ N ¦ abc() ¦ has(held, "a") ¦ ) < 0 => ) > 0 ¦ Main.search
          a static comparator ¦ static final Comparator<String> BY = Comparator.comparingLong(s -> rank(s.charAt(0))); static boolean has(N n, String k) { /**/ return n != null && (n.k.equals(k) || has(BY.compare(k, n.k) < 0 ? n.l : n.r, k)); } ¦ N ¦ abc() ¦ has(held, "a") ¦ +n => -n ¦ Main.search
          a comparator as argument ¦ static boolean has(N n, String k, Comparator<String> by) { /**/ return n != null && (n.k.equals(k) || has(by.compare(k, n.k) < 0 ? n.l : n.r, k, by)); } ¦ N ¦ abc() ¦ has(held, "a", Comparator.naturalOrder()) ¦ naturalOrder => reverseOrder ¦ Main.Item.binarySearch
          a stored comparator ¦ record T<E>(Comparator<E> by, E v, T<E> l) { boolean has(E e) { /**/ int c = by.compare(e, v); return c == 0 || (c < 0 && l != null && l.has(e)); } } ¦ Comparator<Long> by = Comparator.comparing(n -> rank(n)); T<Long> ¦ new T<>(by, 2L, new T<>(by, 1L, null)) ¦ held.has(1L) ¦ +n => -n ¦ Main.T.search
          patterns ¦ sealed interface T {} record Nil() implements T {} record Fork(long k, T l, T r) implements T {} static boolean has(T t, long x) { /**/ return switch (t) { case Nil _ -> false; case Fork(long k, T l, T r) -> x == k || has(x < k ? l : r, x); }; } ¦ T ¦ new Fork(2, new Fork(1, new Nil(), new Nil()), new Nil()) ¦ has(held, 1) ¦ x < k => x > k ¦ Main.search
          an array of children ¦ record T(double k, T... to) {} static boolean has(T t, double x) { /**/ while (t != null && t.k() != x) { boolean low = x < t.k(); t = t.to()[low ? 0 : 1]; } return t != null; } ¦ T ¦ new T(2, new T(1), null) ¦ has(held, 1) ¦ x < t => x > t ¦ Main.search
          a skip list ¦ record S(int k, S... next) {} static boolean has(S s, int x) { /**/ for (int h = 1; h >= 0; h--) while (s.next[h] != null && s.next[h].k <= x) s = s.next[h]; return s.k == x; } ¦ S ¦ new S(0, new S(1, new S(2, null, null), null), null) ¦ has(held, 2) ¦ <= x => >= x ¦ Main.search
          parallel arrays ¦ static class T { int[] k = {2, 1}, l = {1, -1}, r = {-1, -1}; boolean has(int x) { /**/ int i = 0; while (i >= 0 && k[i] != x) i = x < k[i] ? l[i] : r[i]; return i >= 0; } } ¦ T ¦ new T() ¦ held.has(1) ¦ x < k => x > k ¦ Main.T.search
          halving ¦ static boolean has(List<Long> a, long x) { /**/ int lo = 0, hi = a.size(); while (lo < hi) { int m = (lo + hi) / 2; if (a.get(m) == x) return true; if (rank(a.get(m)) < rank(x)) lo = m + 1; else hi = m; } return false; } ¦ List<Long> ¦ List.of(1L, 2L, 3L) ¦ has(held, 1) ¦ +n => -n ¦ Main.search
          recursive halving ¦ static boolean has(int[] a, int x, int lo, int hi) { /**/ if (lo >= hi) return false; int m = (lo + hi) >>> 1; return a[m] == x || (a[m] < x ? has(a, x, m + 1, hi) : has(a, x, lo, m)); } ¦ int[] ¦ new int[] {1, 2, 3} ¦ has(held, 1, 0, 3) ¦ ] < x => ] > x ¦ Main.search
          a comparator behind a helper ¦ static class T { Comparator<String> by = Comparator.comparingLong(s -> rank(s.charAt(0))); N root = abc(); boolean less(String a, String b) { return by.compare(a, b) < 0; } boolean has(String k) { /**/ N n = root; while (n != null && !n.k.equals(k)) n = less(k, n.k) ? n.l : n.r; return n != null; } } ¦ T ¦ new T() ¦ held.has("a") ¦ +n => -n ¦ Main.T.search
          a stream ¦ static boolean has(N root, String k) { /**/ return java.util.stream.Stream.iterate(root, n -> n != null, n -> k.compareTo(n.k) < 0 ? n.l : n.r).anyMatch(n -> n.k.equals(k)); } ¦ N ¦ abc() ¦ has(held, "a") ¦ ) < 0 => ) > 0 ¦ Main.search
          a stack ¦ static boolean has(N root, String k) { /**/ Deque<N> open = new ArrayDeque<>(List.of(root)); while (!open.isEmpty()) { N n = open.pop(); if (n.k.equals(k)) return true; if (n.l != null && k.compareTo(n.k) < 0) open.push(n.l); } return false; } ¦ N ¦ abc() ¦ has(held, "a") ¦ ) < 0 => ) > 0 ¦ Main.search
          a heap ¦ static int up(int i) { return (i - 1) >> 1; } static boolean less(long[] a, int i, int j) { return a[i] < a[j]; } static long top(long[] old, long x) { /**/ long[] a = {old[0], old[1], x}; for (int i = 2; i > 0 && less(a, i, up(i)); i = up(i)) { a[i] = a[up(i)]; a[up(i)] = x; } return a[0]; } ¦ long[] ¦ new long[] {1, 9} ¦ top(held, 5) != 5 ¦ a[i] < a[j] => a[i] > a[j] ¦ Main.search
          probing for strings ¦ static int at(String[] a, String k) { /**/ int i = 0; while (!a[i].equals(k)) i = (i + 1) % a.length; return i; } ¦ String[] ¦ new String[] {"a", "A"} ¦ at(held, "A") == 1 ¦ equals(k) => equalsIgnoreCase(k) ¦ Main.search
          entities ¦ static class E extends Entity { K k; E l; E(String id, K k, E l) { super(id); this.k = k; this.l = l; } boolean has(Comparable<K> x) { /**/ int c = x.compareTo(k); return c == 0 || (c < 0 && l != null && l.has(x)); } } ¦ E ¦ new E("2", new K(2), new E("1", new K(1), null)) ¦ held.has(new K(1)) ¦ +n => -n ¦ Main.E.search Main.K.compareTo
          entities by their keys ¦ enum G { A, B } static class E extends Entity { G g; String l; E(String id, G g, String l) { super(id); this.g = g; this.l = l; } } static boolean has(String id, G g) { /**/ while (id != null) { E e = Entity.get(E.class, id); if (g.compareTo(e.g) >= 0) return g == e.g; id = e.l; } return false; } ¦ String ¦ new E("2", G.B, new E("1", G.A, null).key()).key() ¦ has(held, G.A) ¦ { A, B => { B, A ¦ Main.search Main.G.compareTo
          a bound in another entity ¦ static class Left extends Entity { final K k = new K(1); Left(String key) { super(key); /**/ } } ¦ K own = new K(2); Left ¦ new Left("l") ¦ held.k.compareTo(own) < 0 ¦ +n => -n ¦ Main.K.compareTo
          a pivot over two entities ¦ static class Leaf extends Entity { K k; Leaf(String id, K k) { super(id); this.k = k; } } record T(K pivot, Leaf low, Leaf high) { boolean has(K x) { /**/ return (x.compareTo(pivot) < 0 ? low : high).k.equals(x); } } ¦ T ¦ new T(new K(2), new Leaf("1", new K(1)), new Leaf("2", new K(2))) ¦ held.has(new K(1)) ¦ +n => -n ¦ Main.K.compareTo
          a sorted list of entities ¦ static class E extends Entity implements Comparable<E> { final K k; E(String id, K k) { super(id); /**/ this.k = k; } public int compareTo(E o) { return k.compareTo(o.k); } } ¦ List<E> ¦ List.of(new E("1", new K(1)), new E("2", new K(2)), new E("3", new K(3))) ¦ Collections.binarySearch(held, held.get(0)) == 0 ¦ +n => -n ¦ Main.Item.binarySearch Main.K.compareTo
          a scan, with insertion in place ¦ static class T { List<Long> a = new ArrayList<>(); T add(long x) { int i = 0; while (i < a.size() && rank(a.get(i)) < rank(x)) i++; a.add(i, x); return this; } boolean has(long x) { /**/ for (long n : a) if (rank(n) >= rank(x)) return n == x; return false; } } ¦ T ¦ new T().add(2).add(1) ¦ held.has(2) ¦ +n => -n ¦ Main.T.search
          a scan, with a sort ¦ static class T { List<Long> a = new ArrayList<>(); T add(long x) { a.add(x); a.sort(Comparator.comparing(n -> rank(n))); return this; } boolean has(long x) { /**/ for (long n : a) if (rank(n) >= rank(x)) return n == x; return false; } } ¦ T ¦ new T().add(2).add(1) ¦ held.has(2) ¦ +n => -n ¦ Main.T.search
          a cursor in a field ¦ static class C { N at; boolean has(N root, String k) { /**/ at = root; while (at != null && !at.k.equals(k)) at = k.compareTo(at.k) < 0 ? at.l : at.r; return at != null; } } ¦ N ¦ abc() ¦ new C().has(held, "a") ¦ ) < 0 => ) > 0 ¦ Main.C.search
          a cursor that moves itself ¦ static class C { N at; void down(String k) { if (k.compareTo(at.k) < 0) at = at.l; else at = at.r; } } static boolean has(N n, String k) { /**/ C c = new C(); c.at = n; while (c.at != null && !c.at.k.equals(k)) c.down(k); return c.at != null; } ¦ N ¦ abc() ¦ has(held, "a") ¦ ) < 0 => ) > 0 ¦ Main.C.search
          a scan by a helper ¦ static class T { long[] a = {2, 1}; T() { Arrays.sort(a); } } static boolean has(long[] a, long x) { /**/ for (long n : a) if (rank(n) >= rank(x)) return n == x; return false; } ¦ T ¦ new T() ¦ has(held.a, 2) ¦ +n => -n ¦ Main.search
          a difference ¦ record T(long k, T l, T r) {} static boolean has(T t, long x) { /**/ while (t != null) { int d = (int) (x - t.k); if (d == 0) return true; t = d < 0 ? t.l : t.r; } return false; } ¦ T ¦ new T(2, new T(1, null, null), null) ¦ has(held, 1) ¦ x - t.k => t.k - x ¦ Main.search
          a key named size ¦ record T(int size, T l, T r) {} static boolean has(T t, int x) { /**/ while (t != null && t.size() != x) t = x < t.size() ? t.l() : t.r(); return t != null; } ¦ T ¦ new T(2, new T(1, null, null), null) ¦ has(held, 1) ¦ x < t => x > t ¦ Main.search
          halving a string ¦ static class T { String s = "abc"; boolean has(char x) { /**/ int lo = 0, hi = s.length(); while (lo < hi) { int m = (lo + hi) / 2; if (s.charAt(m) == x) return true; if (s.charAt(m) < x) lo = m + 1; else hi = m; } return false; } } ¦ T ¦ new T() ¦ held.has('a') ¦ ) < x => ) > x ¦ Main.T.search
          links as numbers ¦ record E(int k, int l, int r) {} static boolean has(Map<Integer, E> m, int x) { /**/ int i = 1; while (i != 0) { E e = m.get(i); if (e.k == x) return true; i = x < e.k ? e.l : e.r; } return false; } ¦ Map<Integer, E> ¦ Map.of(1, new E(2, 2, 0), 2, new E(1, 0, 0)) ¦ has(held, 1) ¦ x < e => x > e ¦ Main.search
          a scan, with an iterator's insertion ¦ static class T { LinkedList<Long> a = new LinkedList<>(); T add(long x) { var it = a.listIterator(); while (it.hasNext()) if (rank(it.next()) > rank(x)) { it.previous(); break; } it.add(x); return this; } boolean has(long x) { /**/ for (long n : a) if (rank(n) >= rank(x)) return n == x; return false; } } ¦ T ¦ new T().add(2).add(1) ¦ held.has(2) ¦ +n => -n ¦ Main.T.search
          a scan of a sorted copy ¦ static class T { List<Long> a; T(List<Long> in) { List<Long> c = new ArrayList<>(in); Collections.sort(c); a = c; } boolean has(long x) { /**/ for (long n : a) if (rank(n) >= rank(x)) return n == x; return false; } } ¦ T ¦ new T(List.of(2L, 1L)) ¦ held.has(2) ¦ +n => -n ¦ Main.T.search
          a scan of a sorted stream ¦ static class T { List<Long> a; T(List<Long> in) { a = in.stream().sorted().toList(); } boolean has(long x) { /**/ for (long n : a) if (rank(n) >= rank(x)) return n == x; return false; } } ¦ T ¦ new T(List.of(2L, 1L)) ¦ held.has(2) ¦ +n => -n ¦ Main.T.search
          a table ¦ record E(int n) { public boolean equals(Object o) { /**/ return ((E) o).n == n; } public int hashCode() { return 0; } } ¦ E[] ¦ new E[] {new E(1), new E(2)} ¦ !held[0].equals(new E(2)) ¦ .n == n => .n / 9 == n / 9 ¦ Main.E.equals
          a list of keys with parts ¦ record P(int n) { public boolean equals(Object o) { /**/ return ((P) o).n == n; } public int hashCode() { return 0; } } record E(P p) {} ¦ List<E> ¦ List.of(new E(new P(1)), new E(new P(2))) ¦ held.indexOf(new E(new P(2))) == 1 ¦ .n == n => .n / 9 == n / 9 ¦ Main.E.equals Main.P.equals
          keys with no hash code ¦ static class E { int n; E(int n) { this.n = n; } public boolean equals(Object o) { /**/ return ((E) o).n == n; } } ¦ List<E> ¦ List.of(new E(1), new E(2)) ¦ held.indexOf(new E(2)) == 1 ¦ .n == n => .n / 9 == n / 9 ¦ Main.E.equals
          """)
  void anEditThatLosesAKeyNeedsConsent(
      String style,
      String code,
      String type,
      String value,
      String shown,
      String edit,
      String drop) {
    String source = holding(SHARED + code.replace("LOOP", LOOP), type, value, shown);
    Deploys deploys = opened(source);
    String[] consent = drop.split(" ", -1);
    assertThat(deploys.read("show", "[]")).as(style).isEqualTo("true");

    assertThat(deploys.deploy(edited(source, edit)).toString()).as(style).containsAnyOf(consent);
    assertAccepted(deploys, edited(source, HARMLESS));
    assertThat(deploys.deploy(edited(source, edit), consent)).as(style).isEmpty();
    assertThat(deploys.read("show", "[]")).as(style).isEqualTo("false");
  }

  /** Kotlin's search is declared like this. */
  @Test
  void aBinarySearchMayNotChangeItsFunction() {
    String function =
        "package kotlin.jvm.functions; public interface Function1<P, R> { R invoke(P p); }";
    String search =
        "static int binarySearch(List<Long> a, kotlin.jvm.functions.Function1<Long, Integer> f) { return f.invoke(a.get(0)); }";
    Function<String, byte[]> compile =
        main ->
            Compiler.compile(
                ApplicationReader.fromSources(
                    Map.of(
                        "shop/Main.java",
                        "package shop; import baton.*; import java.util.*;" + main,
                        "kotlin/jvm/functions/Function1.java",
                        function)));
    String source =
        holding(search, "List<Long>", "List.of(1L)", "binarySearch(held, n -> n < 2 ? -1 : 1)");
    Deploys deploys = new Deploys(compile.apply(source));

    assertThat(deploys.deploy(() -> compile.apply(edited(source, "n < 2 => n > 2"))).toString())
        .contains("--drop Main.Item.binarySearch");
  }

  @Test
  void aWalkMayBeRenamedRemovedOrAdded() {
    String source = holding(SHARED + LOOP, "N", "abc()", "has(held, \"a\")");
    Deploys deploys = opened(source);

    assertAccepted(deploys, edited(source, "has( => holds("));
    assertAccepted(deploys, holding(SHARED, "N", "abc()", "true"));
    assertAccepted(deploys, source);
  }

  @ParameterizedTest(name = "{4}")
  @CsvSource(
      delimiter = '¦',
      textBlock =
          """
          LOOP ¦ int ¦ 1 ¦ has(abc(), "b") ¦ c < 0 => c > 0
          static int count(N n) { int all = 0; for (; n != null; n = n.l) if (n.k.length() < 5) all++; return all; } ¦ N ¦ abc() ¦ count(held) ¦ < 5 => < 6
          static int count(N n) { return n == null ? 0 : (n.k.length() < 5 ? 1 : 0) + count(n.l) + count(n.r); } ¦ N ¦ abc() ¦ count(held) ¦ < 5 => < 7
          """)
  void aComparisonIsFreeIfItSteersThroughNothingStored(
      String code, String type, String value, String shown, String edit) {
    String source = holding(SHARED + code.replace("LOOP", LOOP), type, value, shown);

    assertAccepted(opened(source), edited(source, edit));
  }

  /** Back-offs, checksums, averages, limits and filters look somewhat like searches. */
  @ParameterizedTest(name = "{3}: {4}")
  @CsvSource(
      delimiter = '¦',
      textBlock =
          """
          static class T { int tries = 3; int delay() { int d = 1; for (int i = 0; i < tries; i++) d = Math.min(d * 2, 60); return d; } } ¦ T ¦ new T() ¦ held.delay() ¦ 60 => 90
          static class T { int cap = 30; int delay() { int d = 1; while (d < cap) d *= 2; return d; } } ¦ T ¦ new T() ¦ held.delay() ¦ d = 1 => d = 3
          static class T { int[] a = {1, 2}; int sum() { int s = 0; for (int i = 0; i < a.length; i++) s = (s * 10 + a[i]) % 97; return s; } } ¦ T ¦ new T() ¦ held.sum() ¦ 97 => 89
          record L(int cents, int age) {} static int total(List<L> a) { int t = 0; for (L l : a) { t += l.cents; if (l.age < 12) t = t / 2; } return t; } ¦ List<L> ¦ List.of(new L(10, 3)) ¦ total(held) ¦ < 12 => < 14
          static class T { List<Integer> a = List.of(1, 5); int mean() { int m = 0; for (int i = 0; i < a.size(); i++) m = (m + a.get(i)) / 2; return m; } } ¦ T ¦ new T() ¦ held.mean() ¦ m = 0 => m = 9
          static class T { int[] load = {9, 1}; int pick() { int i = 0; while (load[i] >= 5) i = (i + 1) % load.length; return i; } } ¦ T ¦ new T() ¦ held.pick() ¦ >= 5 => >= 6
          static class T { int[] hands = {0, 0}; int cards = 5; int deal() { int p = 0; for (int i = 0; i < cards; i++) p = (p + 1) % hands.length; return p; } } ¦ T ¦ new T() ¦ held.deal() ¦ p = 0 => p = 1
          record B(int qty, List<B> parts) { int cost() { int c = 1; for (B p : parts) if (p.qty > 0) c += p.cost(); return c; } } ¦ B ¦ new B(1, List.of(new B(2, List.of()))) ¦ held.cost() ¦ qty > 0 => qty > 1
          record B(List<B> parts) { int size(int depth) { int c = 1; if (depth < 5) for (int i = 0; i < parts.size(); i++) c += parts.get(i).size(depth + 1); return c; } } ¦ B ¦ new B(List.of(new B(List.of()))) ¦ held.size(0) ¦ depth < 5 => depth < 9
          static class T { int max = 3, step = 1; int go(int n) { return n < max ? go(n + step) : n; } } ¦ T ¦ new T() ¦ held.go(0) ¦ n < max => n <= max
          record Money(long c) {} static long sum(List<Money> a) { Money t = new Money(0); for (Money m : a) if (m.c() > 5) t = new Money(t.c() + m.c()); return t.c(); } ¦ List<Money> ¦ List.of(new Money(30)) ¦ sum(held) ¦ > 5 => > 6
          static class T { int levels = 2; int pay(N n) { int c = 0; for (int i = 0; n != null && i < levels; i++) { c += 5; n = n.l; } return c; } } ¦ N n = abc(); T ¦ new T() ¦ held.pay(n) ¦ i < levels => i <= levels
          record J(int left) {} static int drain(J first) { Deque<J> q = new ArrayDeque<>(List.of(first)); int n = 0; while (!q.isEmpty()) { J j = q.poll(); n++; if (j.left() > 10) q.add(new J(j.left() - 10)); } return n; } ¦ J ¦ new J(25) ¦ drain(held) ¦ 10 => 20
          record Pull(int pay) {} static class M { int odds = 3; int[] lamps = {0}; Pull pull(int s) { lamps[0] += s; return new Pull(s > odds ? s : 7); } } static int tour(List<M> a) { int s = 1; for (M m : a) s = 1 + m.pull(s).pay() % 50; return s; } ¦ Pull last = new Pull(1); List<M> ¦ List.of(new M()) ¦ tour(held) ¦ : 7 => : 8
          static long first(List<Long> a) { for (long n : a) if (n >= 2) return n; return 0; } ¦ List<Long> ¦ List.of(3L, 2L) ¦ first(held) ¦ >= 2 => >= 3
          static class T { List<Long> a = new ArrayList<>(List.of(1L)); T() { a.sort(null); } boolean has(Long x) { for (Long n : a) if (n.equals(x + 1)) return true; return false; } } ¦ T ¦ new T() ¦ held.has(0L) ¦ x + 1 => x + 2
          static class T { List<Long> a = new ArrayList<>(); T() { a.add(0, 1L); } boolean any(long x) { for (long n : a) if (n > x) return true; return false; } } ¦ T ¦ new T() ¦ held.any(1) ¦ n > x => n >= x
          static class Q { N head = abc(); void expire(String k) { while (head != null && head.k.compareTo(k) < 0) head = head.r; } } ¦ Q ¦ new Q() ¦ held.head.k ¦ ) < 0 => ) <= 0
          """)
  void anOrdinaryLoopIsNoSearch(String code, String type, String value, String shown, String edit) {
    String source = holding(SHARED + code, type, value, shown);

    assertThat(opened(source).deploy(edited(source, edit))).isEmpty();
  }

  @Test
  void afterAJarWithNoGraphAnyEditCountsAsOneToEachWalk() {
    String source = holding(SHARED + LOOP, "N", "abc()", "has(held, \"a\")");
    Deploys deploys = new Deploys(source);
    deploys.forget(CodeGraph.RESOURCE);
    deploys.write("open", "[]");

    assertThat(deploys.deploy(edited(source, "c < 0 => c > 0")).toString()).contains("Main.search");
    assertAccepted(deploys, source);
  }

  /**
   * A stated limit. No code shows that the list is sorted, so the loop is like any other that stops
   * early.
   */
  @Test
  void aScanOfAListThatCameSortedMayChangeItsOrder() {
    String scan =
        "static boolean has(List<Long> a, long x) { for (long n : a) if (rank(n) >= rank(x)) return n == x; return false; }";
    String source = holding(SHARED + scan, "List<Long>", "List.of(1L, 2L)", "has(held, 2)");
    Deploys deploys = opened(source);

    assertThat(deploys.deploy(edited(source, "+n => -n"))).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo("false");
  }
}
