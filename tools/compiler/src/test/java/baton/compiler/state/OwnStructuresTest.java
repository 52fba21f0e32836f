package baton.compiler.state;

import static baton.compiler.state.KeyChangesTest.holding;
import static baton.compiler.state.KeyChangesTest.opened;
import static baton.compiler.state.StoredValuesTest.assertAccepted;
import static baton.compiler.state.StoredValuesTest.edited;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.steps.upgrade.CodeGraph;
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
          entities ¦ static class E extends Entity { K k; E l; E(String id, K k, E l) { super(id); this.k = k; this.l = l; } boolean has(Comparable<K> x) { /**/ int c = x.compareTo(k); return c == 0 || (c < 0 && l != null && l.has(x)); } } ¦ E ¦ new E("2", new K(2), new E("1", new K(1), null)) ¦ held.has(new K(1)) ¦ +n => -n ¦ Main.E.search
          entities by their keys ¦ enum G { A, B } static class E extends Entity { G g; String l; E(String id, G g, String l) { super(id); this.g = g; this.l = l; } } static boolean has(String id, G g) { /**/ while (id != null) { E e = Entity.get(E.class, id); if (g.compareTo(e.g) >= 0) return g == e.g; id = e.l; } return false; } ¦ String ¦ new E("2", G.B, new E("1", G.A, null).key()).key() ¦ has(held, G.A) ¦ { A, B => { B, A ¦ Main.search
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

  @Test
  void afterAJarWithNoGraphAnyEditCountsAsOneToEachWalk() {
    String source = holding(SHARED + LOOP, "N", "abc()", "has(held, \"a\")");
    Deploys deploys = new Deploys(source);
    deploys.forget(CodeGraph.RESOURCE);
    deploys.write("open", "[]");

    assertThat(deploys.deploy(edited(source, "c < 0 => c > 0")).toString()).contains("Main.search");
    assertAccepted(deploys, source);
  }

  /** Such a loop looks like any other that stops at some element. */
  @Test
  void knownIssueAScanOfASortedListMayChangeItsOrder() {
    String scan =
        "static boolean has(List<Long> a, long x) { for (long n : a) if (rank(n) >= rank(x)) return n == x; return false; }";
    String source = holding(SHARED + scan, "List<Long>", "List.of(1L, 2L)", "has(held, 2)");
    Deploys deploys = opened(source);

    assertThat(deploys.deploy(edited(source, "+n => -n"))).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo("false");
  }
}
