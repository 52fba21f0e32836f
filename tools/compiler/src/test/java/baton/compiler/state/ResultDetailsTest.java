package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.jar.CompilerVersion;
import baton.abi.jar.JarLoader;
import baton.steps.run.Programs;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A reply has beside its result what a Java client needs to make the same value. */
class ResultDetailsTest {
  private static final byte[] JAR =
      OneWorker.jarOf(
          """
          public class Main {
            static class Tariff {}
            static class HalfPrice extends Tariff {}
            static class Account extends Entity { Account(String key) { super(key); } }
            static class Savings extends Account { Savings(String key) { super(key); } }
            record Offer(List<Tariff> tariffs, Map<String, Account> owners) {}
            record Plain(long cents) {}
            @Workflow public static Offer offer() {
              return new Offer(List.of(new Tariff(), new HalfPrice()), Map.of("a/b", new Savings("ann")));
            }
            @Workflow public static Account base() { return new Account("bob"); }
            @Workflow public static Map<Account, Long> sums() { return Map.of(new Savings("cy"), 1L); }
            @Workflow public static Map.Entry<String, Tariff> best() { return Map.entry("a", new HalfPrice()); }
            @Workflow public static List<Date> dates() { return List.of(new Date(1234)); }
            static <S extends Collection<String>> S ann(S set) { set.add("ann"); return set; }
            record Sorted(SortedSet<String> up, SortedSet<String> down, Set<String> blind, Set<String> plain,
                Map<String, Long> byLength, Queue<String> queue) {}
            @Workflow public static Sorted sorted() {
              Map<String, Long> byLength = new TreeMap<>(Comparator.comparing(String::length));
              byLength.put("ann", 1L);
              return new Sorted(ann(new TreeSet<>()), ann(new TreeSet<String>()).descendingSet(),
                  Collections.unmodifiableSet(ann(new TreeSet<>(String.CASE_INSENSITIVE_ORDER))),
                  ann(new TreeSet<>()), byLength, ann(new PriorityQueue<>(Comparator.reverseOrder())));
            }
            @Workflow public static Views views() {
              TreeMap<String, Boolean> map = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
              Set<String> set = ann(Collections.newSetFromMap(map));
              return new Views(set, map.keySet(), Collections.synchronizedSet(map.navigableKeySet()), Collections.synchronizedMap(map));
            }
            record Views(Set<String> fromMap, Set<String> keys, Set<String> locked, Map<String, Boolean> lockedMap) {}
            @Workflow public static Object open() { return List.of("a", Optional.of(5L), Map.of(1, 'c')); }
            @Workflow public static Plain plain() { return new Plain(5); }
          }
          """);

  @Test
  void theResultKeepsItsFormAndTheDetailsFollow() {
    assertThat(replyOf(JAR, "offer"))
        .isEqualTo(
            "{'tariffs':[{},{}],'owners':{'a/b':'ann'}}, 'details':"
                + "{'/tariffs/1':'shop.Main$HalfPrice','/owners/a~1b':'shop.Main$Savings'}");
    assertThat(replyOf(JAR, "base")).isEqualTo("'bob', 'details':{}");
    assertThat(replyOf(JAR, "sums")).isEqualTo("{'cy':1}, 'details':{'':null}");
    assertThat(replyOf(JAR, "best"))
        .endsWith(
            "'details':{'/value':'shop.Main$HalfPrice','class:*':'java.lang.String','class:/value':'shop.Main$HalfPrice'}");
    assertThat(replyOf(JAR, "dates")).endsWith("'details':{'/0':'1234'}");
    assertThat(replyOf(JAR, "plain")).isEqualTo("{'cents':5}");
  }

  @Test
  void theyNameTheOrderOfASortedCollectionWhereThatDecidesWhatItFinds() {
    assertThat(replyOf(JAR, "sorted"))
        .endsWith(
            "'details':{'/up':'natural','/down':'reverse','/blind':'caseInsensitive',"
                + "'/byLength':'other','/queue':'reverse'}");
  }

  @Test
  void soTheyDoForAViewOfOne() {
    assertThat(replyOf(JAR, "views"))
        .endsWith(
            "'details':{'/fromMap':'caseInsensitive','/keys':'caseInsensitive',"
                + "'/locked':'caseInsensitive','/lockedMap':'caseInsensitive'}");
  }

  @Test
  void theyNameTheClassesInAnOpenTypeUnlessTheJarFirstRanWithoutThat() {
    byte[] earlier = new JarLoader(JAR).with(Map.of(CompilerVersion.RESOURCE, new byte[] {1}));

    assertThat(replyOf(earlier, "open")).isEqualTo("['a',5,{'1':'c'}]");
    assertThat(replyOf(earlier, "best")).endsWith("'details':{'/value':'shop.Main$HalfPrice'}");
    assertThat(replyOf(JAR, "open"))
        .isEqualTo(
            "['a',5,{'1':'c'}], 'details':{'class:*':'java.lang.String','class:array':'java.util.List',"
                + "'optional:/1':'java.util.Optional','class:integer':'java.lang.Long',"
                + "'class:/2':'java.util.Map','keys:/2':'java.lang.Integer',"
                + "'class:/2/1':'java.lang.Character'}");
  }

  @Test
  void anOutdatedJarNamesNoOrder() {
    byte[] outdated = new JarLoader(JAR).with(Map.of(CompilerVersion.RESOURCE, new byte[] {0}));

    assertThat(replyOf(outdated, "sorted")).endsWith("'queue':['ann']}");
  }

  @Test
  void theCodeOfVersion020RepliesAsItDid() {
    assertThat(replyOf(unmarked(JAR), "base")).isEqualTo("'bob'");
  }

  private static String replyOf(byte[] jar, String workflow) {
    return new OneWorker(Programs.load(jar), Map.of()).run(workflow, "[]").replace('"', '\'');
  }

  /** Takes out the marks that a jar of 0.2.0 lacks. */
  private static byte[] unmarked(byte[] jar) {
    String name = "shop/Main.class";
    JarLoader entries = new JarLoader(jar);
    ClassFile files = ClassFile.of();
    byte[] main =
        files.transformClass(
            files.parse(entries.entry(name)),
            ClassTransform.dropping(RuntimeVisibleAnnotationsAttribute.class::isInstance));
    return entries.with(Map.of(name, main));
  }
}
