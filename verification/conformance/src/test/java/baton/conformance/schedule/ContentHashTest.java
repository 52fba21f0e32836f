package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.EntityType;
import baton.abi.values.RunnerThread;
import baton.compiler.application.ApplicationReader;
import baton.conformance.corpus.Corpus;
import baton.conformance.corpus.CorpusApplication;
import baton.conformance.random.RandomPrograms;
import baton.engine.batch.Submission;
import baton.engine.batch.WriteDigest;
import baton.engine.run.EntityChange;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.calls.BadCall;
import baton.steps.program.Program;
import baton.testkit.Call;
import baton.testkit.Testkit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * What a change of a live entity adds to its hash must be the difference of the hashes of its two
 * stored forms. And two entities must have one hash exactly if they have one canonical form.
 */
class ContentHashTest {
  private static final int ALL_EDITS = 42;

  private static final Program BAGS =
      Testkit.compile(
          ApplicationReader.fromSources(
              """
              import baton.*;
              import java.util.*;
              public class Bags {
                record Seat(int row, List<String> notes) {}
                static class Box { int count; }
                enum Colour { RED, GREEN }
                static final List<String> SHARED = new ArrayList<>(List.of("constant"));
                public static class Bag extends Entity {
                  int number;
                  char letter;
                  float share;
                  Object any;
                  Object alias;
                  final Box box = new Box();
                  final byte[] bytes = new byte[3];
                  final double[] doubles = new double[3];
                  final boolean[] flags = new boolean[3];
                  final short[] shorts = new short[3];
                  final long[] longs = new long[100];
                  Object[] objects = new Object[3];
                  final List<Object> list = new ArrayList<>();
                  final Stack<Object> stack = new Stack<>();
                  final Map<Object, Object> map = new HashMap<>();
                  final LinkedHashMap<Object, Object> recent = new LinkedHashMap<>(4, 1, true);
                  final LinkedHashSet<Object> set = new LinkedHashSet<>();
                  final TreeMap<Integer, Object> sorted = new TreeMap<>(Comparator.reverseOrder());
                  final TreeSet<Integer> ranks = new TreeSet<>();
                  final Deque<Integer> queue = new ArrayDeque<>();
                  Bag(String key) { super(key); }
                  Object plain(int n) {
                    return switch (n % 8) {
                      case 0 -> null;
                      case 1 -> "text " + n / 8;
                      case 2 -> n / 8;
                      case 3 -> (long) (n / 8);
                      case 4 -> this;
                      case 5 -> new Seat(n / 8, List.of("aisle"));
                      case 6 -> Colour.values()[n / 8];
                      default -> 0.5 * n;
                    };
                  }
                  @Workflow public void edit(int[] edits) {
                    for (int i = 0; i < edits.length; i += 3) edit(edits[i], edits[i + 1], edits[i + 2]);
                  }
                  void edit(int kind, int a, int b) {
                    switch (kind) {
                      case 0 -> number = a - 8;
                      case 1 -> letter = (char) -a;
                      case 2 -> share = Float.intBitsToFloat(0x7FC00000 * (a % 2) + b);
                      case 3 -> any = plain(a);
                      case 4 -> doubles[a % 3] = Double.longBitsToDouble(-b);
                      case 5 -> flags[a % 3] = b % 2 == 0;
                      case 6 -> shorts[a % 3] = (short) -b;
                      case 7 -> Arrays.fill(longs, a, a + 5 * b, b % 3);
                      case 8 -> objects[a % 3] = plain(b);
                      case 9 -> list.add(plain(a));
                      case 10 -> { if (!list.isEmpty()) list.removeLast(); }
                      case 11 -> { if (a < list.size()) list.set(a, plain(b)); }
                      case 12 -> { if (a > 7 || stack.isEmpty()) stack.push(plain(b)); else stack.pop(); }
                      case 13 -> map.put(plain(a), plain(b));
                      case 14 -> map.remove(plain(a));
                      case 15 -> recent.put(plain(a), plain(b));
                      case 16 -> { recent.get(plain(a)); recent.remove(plain(b)); }
                      case 17 -> set.addFirst(plain(a));
                      case 18 -> { set.remove(plain(a)); set.add(plain(b)); }
                      case 19 -> {
                        var entries = map.entrySet().iterator();
                        if (entries.hasNext()) {
                          var first = entries.next();
                          if (a % 2 == 0) entries.remove();
                          first.setValue(plain(b));
                        }
                      }
                      case 20 -> sorted.put(a, plain(b));
                      case 21 -> { sorted.remove(a); sorted.tailMap(b, true).pollFirstEntry(); }
                      case 22 -> { ranks.add(a); ranks.remove(b); }
                      case 23 -> {
                        var entries = sorted.entrySet().iterator();
                        if (entries.hasNext()) {
                          entries.next().setValue(plain(b));
                          if (a % 2 == 0) entries.remove();
                        }
                      }
                      case 24 -> { if (a < list.size()) list.remove(a); }
                      case 25 -> list.add(mutable(a));
                      case 26 -> map.put(plain(a), mutable(b));
                      case 27 -> recent.put(plain(a), mutable(b));
                      case 28 -> map.put(a % 2 == 0 ? box : new Box(), plain(b));
                      case 29 -> objects[a % 3] = mutable(b);
                      case 30 -> alias = mutable(a);
                      case 31 -> objects = objects.clone();
                      case 32 -> { list.clear(); map.clear(); recent.clear(); }
                      case 33 -> any = List.of(mutable(a));
                      case 34 -> box.count = a;
                      case 35 -> bytes[a % 3] = (byte) b;
                      case 36 -> list.addFirst(plain(a));
                      case 37 -> { if (a < 8) queue.add(b); else queue.poll(); }
                      case 38 -> sorted.put(a, mutable(b));
                      case 39 -> { alias = sorted.headMap(a); sorted.tailMap(b).clear(); }
                      case 40 -> { for (int i = 0; i < 200; i++) { number++; longs[i % 7]++; } }
                      default -> { for (int i = 0; i < 200; i++) { set.add(i); set.remove(i); } }
                    }
                  }
                  Object mutable(int n) {
                    return switch (n % 8) {
                      case 0 -> box;
                      case 1 -> new Box();
                      case 2 -> list;
                      case 3 -> objects;
                      case 4 -> set;
                      case 5 -> SHARED;
                      case 6 -> set.reversed();
                      default -> longs;
                    };
                  }
                }
                @Workflow public static void open() { new Bag("k"); }
              }
              """));

  @Test
  void liveAndDecodedEntitiesAgreeAfterRandomEdits() {
    for (int seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Checker checker = new Checker(BAGS);
      checker.run(BAGS.catalogue().encode("Bags", null, "open", "[]"));
      for (int call = 0; call < 150; call++) {
        List<Integer> edits = new ArrayList<>();
        for (int left = random.nextInt(1, call % 10 == 0 ? 40 : 4); left > 0; left--) {
          int kind = random.nextInt(ALL_EDITS);
          edits.addAll(List.of(kind, random.nextInt(16), random.nextInt(16)));
        }
        assertThat(checker.run(BAGS.catalogue().encode("Bag", "k", "edit", "[" + edits + "]")))
            .isInstanceOf(Outcome.Committed.class);
      }
    }
  }

  /** The log has such hashes, so no release may compute another. */
  @Test
  void theHashOfAGivenStateIsFixed() {
    Checker checker = new Checker(BAGS);
    checker.run(BAGS.catalogue().encode("Bags", null, "open", "[]"));
    List<Integer> edits = new ArrayList<>();
    for (int n = 0; n < 16; n++) {
      for (int kind = 0; kind < 32; kind++) {
        edits.addAll(List.of(kind, n, (5 * n + kind) % 16));
      }
    }
    checker.run(BAGS.catalogue().encode("Bag", "k", "edit", "[" + edits + "]"));

    assertThat(checker.lastHash).isEqualTo(2078549806899529388L);
  }

  /** Hashing it for each entry would read 200 GB. */
  @Test
  void aTextThatManyEntriesShareIsHashedOnce() {
    Program letters =
        Testkit.compile(
            ApplicationReader.fromSources(
                """
                import baton.*;
                import java.util.*;
                public class Letters extends Entity {
                  final Map<String, String> unsent = new HashMap<>();
                  Letters(String key) {
                    super(key);
                    String letter = "x".repeat(2_000_000);
                    for (int i = 0; i < 100_000; i++) unsent.put("p" + i, letter);
                  }
                  @Workflow public static void open() { new Letters("k"); }
                }
                """));
    byte[] call = letters.catalogue().encode("Letters", null, "open", "[]");
    assertThat(new Checker(letters).run(call)).isInstanceOf(Outcome.Committed.class);
  }

  @Tag("campaign")
  @TestFactory
  Stream<DynamicTest> theyAgreeForEveryConstruct() {
    return Stream.concat(Corpus.load().stream(), RandomPrograms.generate(1, 20).stream())
        .filter(application -> !application.source().mayBeRefused())
        .map(
            application ->
                DynamicTest.dynamicTest(
                    application.name(),
                    () ->
                        CompletableFuture.runAsync(
                                () -> check(application),
                                task -> new RunnerThread("hashes", task).start())
                            .join()));
  }

  private static void check(CorpusApplication application) {
    Program program = Testkit.compile(application.application());
    Checker checker = new Checker(program);
    for (int round = 0; round < 2; round++) {
      for (Call call : application.calls()) {
        try {
          checker.run(
              program
                  .catalogue()
                  .encode(call.className(), call.key(), call.method(), call.argumentsJson()));
        } catch (BadCall _) {
          // It would never reach an entity.
        }
      }
    }
  }

  /** Runs calls on entities that mostly stay decoded, and checks each write that is kept. */
  private static final class Checker implements StepExecutor.Scope<ValueSlot> {
    private static final WriteDigest KIND = WriteDigest.OF_TERMS;

    private final StepExecutor executor;
    private final Runner judge;
    private final SlotTable<ValueSlot> slots = new SlotTable<>();
    private final List<ValueSlot> written = new ArrayList<>();
    private final Map<List<Object>, Long> hashesOfForms = new HashMap<>();
    private final Map<Long, List<Object>> formsOfHashes = new HashMap<>();
    private long position;
    long lastHash;

    Checker(Program program) {
      executor = new StepExecutor(program, 0);
      judge = program.newRunner(null);
    }

    @Override
    public ValueSlot enter(EntityType type, String key, boolean creates) {
      return slots.findOrAdd(type, key, (_, _) -> new ValueSlot(type, key, ValueSlot.ABSENT));
    }

    @Override
    public void wrote(ValueSlot slot, int fromSavepoint, int toSavepoint) {
      if (!written.contains(slot)) {
        written.add(slot);
      }
    }

    Outcome run(byte[] call) {
      position++;
      Facts facts = new Facts(position, position, 1, 2, Limits.DEFAULT.withLoopTurns(1_000_000));
      Outcome outcome = executor.runWhole(this, facts, new Submission.Call("r" + position, call));
      if (outcome instanceof Outcome.Committed) {
        written.forEach(this::keep);
      } else {
        executor.undo().revert(0, executor.undo().savepoint());
      }
      executor.undo().clear();
      written.clear();
      return outcome;
    }

    private void keep(ValueSlot slot) {
      long before = EntityChange.hashOf(judge, KIND, slot.type, slot.key, slot.storedOrNull());
      EntityChange change = new EntityChange(slot, KIND);
      slot.keepWrites();
      executor.endChange(slot);
      byte[] stored = executor.encode(slot);
      lastHash = EntityChange.hashOf(judge, KIND, slot.type, slot.key, stored);

      assertThat(change.digest()).as("%s at %d", slot, position).isEqualTo(lastHash - before);
      if (stored != ValueSlot.ABSENT) {
        byte[] bytes = judge.canonicalForm(slot.type, slot.key, stored).toArray();
        assertThat(judge.canonicalForm(judge.encode(slot.entity), slot.entity).toArray())
            .as("the canonical form that comes of encoding %s at %d", slot, position)
            .isEqualTo(bytes);
        List<Object> form = List.of(slot.name(), ByteBuffer.wrap(bytes));
        assertThat(hashesOfForms.computeIfAbsent(form, _ -> lastHash)).isEqualTo(lastHash);
        assertThat(formsOfHashes.computeIfAbsent(lastHash, _ -> form)).isEqualTo(form);
      }
      if (position % 7 == 0) {
        slot.load(stored);
      }
    }
  }
}
