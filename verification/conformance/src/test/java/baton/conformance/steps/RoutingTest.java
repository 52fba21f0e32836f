package baton.conformance.steps;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.Compiler;
import baton.steps.Outcome;
import baton.steps.run.Programs;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Which way a transaction goes. That it gives the right answer is the construct suite's affair. */
class RoutingTest {
  private static WorkerPerEntity network;

  @BeforeAll
  static void compile() {
    network =
        WorkerPerEntity.of(
            """
            public class Node extends Entity {
              int count;
              Node(String key) { super(key); }
              static Node at(String key) { return get(Node.class, key); }
              int tick() { return ++count; }
              int add(int more) { return count += more; }
              int relay(Node next) { return next.tick(); }
              int relayAndAdd(Node next, int extra) { return next.tick() + extra; }
              int relayAndKeep(Node next) { return count += next.tick(); }
              int dive(Node other, int levels) { return levels == 0 ? 0 : 1 + other.dive(this, levels - 1); }
              int measure(int[] numbers) { return numbers.length; }
              int measureLater(Node next, Node last) {
                next.tick();
                return last.measure(new int[1]);
              }
              @Workflow public static void open() { new Node("a"); new Node("b"); }
              @Workflow public static int tail(Node a, Node b) { return a.relay(b); }
              @Workflow public static int travel(Node a, Node b) { return a.relayAndAdd(b, 2); }
              @Workflow public static int ignore(Node a, Node b) { return b.tick(); }
              @Workflow public static int park(Node a, Node b) { return a.relayAndKeep(b); }
              @Workflow public static int self(Node a, Node b) { return a.measureLater(b, a); }
              @Workflow public static int deep(Node a, Node b, int levels) { return a.dive(b, levels); }
              @Workflow public static int text(int length) {
                String text = "x".repeat(length);
                return get(Node.class, "a").tick() + text.length();
              }
              @Workflow public static int loop(int turns) {
                List<Integer> seen = new ArrayList<>();
                for (int i = 0; i < turns; i++) seen.add(get(Node.class, "a").tick());
                return seen.size();
              }
              record Wish(String key, int extra) {}
              @Workflow public static int computed(Wish wish) {
                int[] sum = {0};
                Node first = get(Node.class, "b");
                sum[0] += first.tick();
                Node node = get(Node.class, wish.key());
                return node.add(!wish.key().equals(first.key()) ? wish.extra() : -1) + sum[0];
              }
              @Workflow public static int stream() {
                return List.of("a", "b").stream().mapToInt(key -> get(Node.class, key).tick()).sum();
              }
              @Workflow public static int optional() {
                return Optional.of("a").map(key -> get(Node.class, key).tick()).orElse(0);
              }
              @Workflow public static int function() {
                java.util.function.IntUnaryOperator plus = x -> x + get(Node.class, "a").tick();
                return plus.applyAsInt(1) + 1;
              }
            }
            """);
    network.run("Node.open []");
  }

  @Test
  void aTailCallLeavesNothingBehind() {
    network.run("Node.tail [\"a\", \"b\"]");
    assertThat(network.route()).containsExactly("Node/a", "Node/b");
  }

  @Test
  void aFrameThatNeedsNoStateTravels() {
    network.run("Node.travel [\"a\", \"b\"]");
    assertThat(network.route()).containsExactly("Node/a", "Node/b");
  }

  @Test
  void anArgumentThatIsNeverCalledIsCheckedAtTheEnd() {
    network.run("Node.ignore [\"a\", \"b\"]");
    assertThat(network.route()).containsExactly("Node/b", "Node/a");
  }

  @Test
  void aFrameThatNeedsItsEntityParks() {
    network.run("Node.park [\"a\", \"b\"]");
    assertThat(network.route()).endsWith("Node/a", "Node/b", "back");
  }

  @Test
  void aFrameThatMayCallItsOwnEntityParks() {
    assertThat(network.run("Node.self [\"a\", \"b\"]").json()).isEqualTo("1");
    assertThat(network.route()).endsWith("Node/b", "back");
  }

  @Test
  void aFrameParksOnceItIsLarge() {
    network.run("Node.text [100]");
    assertThat(network.route()).containsExactly("Node/a");
    network.run("Node.text [1000]");
    assertThat(network.route()).containsExactly("Node/a", "back");
  }

  @Test
  void aLookupAndItsCallAreOneHopEvenFromAParkedFrame() {
    network.run("Node.loop [2]");
    assertThat(network.route()).containsExactly("Node/a", "back", "Node/a", "back");
  }

  @Test
  void accessorsAndBranchesDoNotPartALookupFromItsCall() {
    network.run("Node.computed [{\"key\": \"a\", \"extra\": 1}]");
    assertThat(network.route()).containsExactly("Node/b", "back", "Node/a", "back");
  }

  @Test
  void messagesGrowNeitherWithAListNorWithDepth() {
    assertThat(network.run("Node.loop [1000]").json()).isEqualTo("1000");
    assertThat(network.largestMessageBytes()).isLessThan(80);
    assertThat(network.run("Node.deep [\"a\", \"b\", 990]").json()).isEqualTo("990");
    assertThat(network.largestMessageBytes()).isLessThan(640);
  }

  @Test
  void aCallBeneathTheJdkComesBackToItsFiber() {
    network.run("Node.stream []");
    assertThat(network.route()).containsExactly("Node/a", "back", "Node/b", "back");
  }

  @Test
  void aLambdaThatTheApplicationCallsIsSplitLikeAMethod() {
    network.run("Node.function []");
    assertThat(network.route()).containsExactly("Node/a");
  }

  @Test
  void aLambdaGivenToACommonJdkMethodIsSplitToo() {
    network.run("Node.optional []");
    assertThat(network.route()).containsExactly("Node/a");
  }

  @Test
  void anAnswerThatNoFrameAwaitsIsStranded() {
    Outcome firstAnswer = network.deliver(network.start("Node.loop [3]"));
    assertThat(network.deliver(firstAnswer)).isInstanceOf(Outcome.Call.class);
    assertThat(network.deliver(firstAnswer)).isInstanceOf(Outcome.Stranded.class);
    network.start("Node.text [1000]");
    assertThat(network.deliver(firstAnswer)).isInstanceOf(Outcome.Stranded.class);
  }

  @Test
  void aChainTakesOneHopOutAndOneBackForEachLink() {
    Path sources = Path.of(System.getProperty("baton.home"), "examples", "chains");
    WorkerPerEntity chains = new WorkerPerEntity(Programs.load(Compiler.compile(sources)));
    chains.run("Network.open [\"d\", 0, 3]");
    chains.run("Depot/d0.carry [1, [\"d1\", \"d2\"]]");
    assertThat(chains.route()).containsExactly("Depot/d0", "Depot/d1", "Depot/d2", "back", "back");
  }

  @Test
  void aCheckoutNeverParksWhetherSoldOrDeclined() {
    Path sources = Path.of(System.getProperty("baton.home"), "examples", "kestrel");
    WorkerPerEntity kestrel = new WorkerPerEntity(Programs.load(Compiler.compile(sources)));
    kestrel.run("Setup.event [\"e\", 2]");
    kestrel.run("Setup.sections [\"e\", 0, 2]");
    kestrel.run("Setup.buyer [\"b\", [1000000], 4]");
    String checkout = "Checkout.checkout [\"b\", 0, \"e\", 4]";

    assertThat(kestrel.run(checkout).result().get("declined").isNull()).isTrue();
    assertThat(kestrel.route()).hasSize(7).doesNotContain("back");
    assertThat(kestrel.largestMessageBytes()).isLessThanOrEqualTo(256);

    assertThat(kestrel.run(checkout).result().get("declined").asText()).isEqualTo("ticket limit");
    assertThat(kestrel.route()).doesNotContain("back");
    assertThat(kestrel.largestMessageBytes()).isLessThanOrEqualTo(256);
  }
}
