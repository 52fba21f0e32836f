package baton.server.worker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.FatalException;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.Partitions;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.server.net.PeerQuery;
import baton.steps.bytes.Tag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Gives a rehearsal keys and copies of real entities, from the stores of the members. It reads the
 * disks directly, so it takes no position and no engine thread has a part in it. The copies may be
 * of different snapshots.
 */
public final class StateSampler {
  private static final int MAX_ASKED = 16;
  private static final int KEYS_OF_A_TYPE = 2_048;
  private static final int MAX_KEY_CHARS = 64;
  private static final int MAX_KEYS_IN_AN_ANSWER = 8_192;
  private static final int MAX_VALUE_BYTES = 256 << 10;
  private static final int MAX_ANSWER_BYTES = 2 << 20;
  private static final int MAX_WAITING_QUESTIONS = 256;

  /** Only a whole scan finds the rare types, and those are the likeliest to be hot. */
  public static final Duration LONGEST_SCAN = Duration.ofSeconds(15);

  /** A worker that was too busy to scan does not try again for this long. */
  private static final Duration PAUSE_WHEN_BUSY = Duration.ofSeconds(2);

  /** A sample is used for this many times as long as its scan took. */
  private static final int LIFETIME_IN_SCANS = 10;

  /** Some keys of one entity class, and how many of them the store has. */
  public record Keys(@Tag(1) String typeName, @Tag(2) long count, @Tag(3) List<String> some) {}

  private record KeysQuestion(@Tag(1) int maxOfAType) {}

  private record ValuesQuestion(@Tag(1) List<byte[]> keys) {}

  private record Entry(@Tag(1) byte[] key, @Tag(2) byte[] value) {}

  private static final PeerQuery.Format<KeysQuestion, Keys> KEYS =
      new PeerQuery.Format<>(
          0x3F73_7965_6B00_00FFL,
          0x2173_7965_6B00_00FFL,
          ProtoCodec.of(KeysQuestion.class),
          ProtoCodec.of(Keys.class));

  private static final PeerQuery.Format<ValuesQuestion, Entry> VALUES =
      new PeerQuery.Format<>(
          0x3F65_756C_6176_00FFL,
          0x2165_756C_6176_00FFL,
          ProtoCodec.of(ValuesQuestion.class),
          ProtoCodec.of(Entry.class));

  /** The stores of one generation's members. Its methods block. */
  public final class View {
    private final Roster roster;
    private final Partitioner partitioner;
    private final Placement placement;
    private final List<ClusterMember> asked;

    private View(Roster roster, Partitioner partitioner) {
      this.roster = roster;
      this.partitioner = partitioner;
      placement = roster.placement(partitioner);
      List<ClusterMember> members = new ArrayList<>(roster.members());
      members.removeIf(member -> !answersQuestions(member));
      Collections.shuffle(members);
      asked = members.subList(0, Math.min(MAX_ASKED, members.size()));
    }

    /** One item for each class and worker. A worker that is busy, or still scanning, is silent. */
    public PeerQuery.Answers<Keys> keys() {
      return keysQuery.ask(asked, new KeysQuestion(2 * KEYS_OF_A_TYPE / asked.size())).join();
    }

    /** Asks all their owners at once. It leaves out what is large, or has a silent owner. */
    public Map<StateKey, byte[]> read(Set<StateKey> keys) {
      Map<ClusterMember, List<byte[]>> keysByOwner =
          keys.stream()
              .collect(
                  groupingBy(
                      key -> roster.member(placement.ownerOf(key.key())),
                      mapping(key -> key.encode(partitioner), toList())));
      keysByOwner.keySet().removeIf(owner -> !answersQuestions(owner));
      List<CompletableFuture<PeerQuery.Answers<Entry>>> answers = new ArrayList<>();
      keysByOwner.forEach(
          (owner, own) -> answers.add(valuesQuery.ask(List.of(owner), new ValuesQuestion(own))));
      return answers.stream()
          .flatMap(answer -> answer.join().items().stream())
          .collect(toMap(entry -> StateKey.decode(entry.key()), Entry::value));
    }

    private static boolean answersQuestions(ClusterMember member) {
      return member.newestVersion() >= ClusterVersion.V0_4_0;
    }
  }

  private final Disk disk;
  private final Supplier<WorkerStatus> statuses;
  private final PeerQuery<KeysQuestion, Keys> keysQuery;
  private final PeerQuery<ValuesQuestion, Entry> valuesQuery;
  private final Executor scanner = newThread();
  private final Executor reader = newThread();

  // Only the scanner's thread uses these. The sample is null if its scan was given up.
  private Map<String, Reservoir> sample;
  private long expiryNanos = System.nanoTime();

  /** Any thread may use the sender. */
  StateSampler(
      Disk disk,
      Supplier<WorkerStatus> statuses,
      ClusterMember self,
      BiConsumer<String, byte[]> sender) {
    this.disk = disk;
    this.statuses = statuses;
    keysQuery = new PeerQuery<>(KEYS, this::answerKeys, self, sender);
    valuesQuery = new PeerQuery<>(VALUES, this::answerValues, self, sender);
  }

  /** A question that finds the queue full gets no answer. */
  private static Executor newThread() {
    return new ThreadPoolExecutor(
        0,
        1,
        5,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(MAX_WAITING_QUESTIONS),
        Thread.ofPlatform().name("sampler").daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  View viewOf(Roster roster, Partitioner partitioner) {
    return new View(roster, partitioner);
  }

  /** Returns false if the peer message is none of its questions or answers. */
  boolean receive(String fromAddress, byte[] peerMessage) {
    return keysQuery.receive(fromAddress, peerMessage)
        || valuesQuery.receive(fromAddress, peerMessage);
  }

  private void answerValues(ValuesQuestion question, Consumer<List<Entry>> answer) {
    readDisk(
        reader,
        () -> {
          List<Entry> entries = new ArrayList<>();
          int leftBytes = MAX_ANSWER_BYTES;
          for (byte[] key : question.keys()) {
            if (disk.read(key) instanceof byte[] value
                && value.length <= Math.min(MAX_VALUE_BYTES, leftBytes)) {
              entries.add(new Entry(key, value));
              leftBytes -= value.length;
            }
          }
          answer.accept(entries);
        });
  }

  private void answerKeys(KeysQuestion question, Consumer<List<Keys>> answer) {
    readDisk(
        scanner,
        () -> {
          if (System.nanoTime() - expiryNanos >= 0) {
            scan();
          }
          if (sample == null) {
            return;
          }
          int fairCount = MAX_KEYS_IN_AN_ANSWER / Math.max(1, sample.size());
          int maxCount = Math.clamp(question.maxOfAType(), 0, fairCount);
          answer.accept(sample.values().stream().map(each -> each.keysIn(disk, maxCount)).toList());
        });
  }

  private static void readDisk(Executor thread, Runnable reading) {
    thread.execute(
        () -> {
          try {
            reading.run();
          } catch (FatalException damage) {
            // The disk has noted it, and the worker reports it when it reads there itself.
          }
        });
  }

  private void scan() {
    long startNanos = System.nanoTime();
    BitSet all = new BitSet();
    all.set(0, Partitions.COUNT);
    Map<String, Reservoir> found = new HashMap<>();
    LoadWatch load = new LoadWatch(statuses, startNanos);
    Disk.Scan scan = disk.scan(all);
    sample = null;
    try {
      for (long nowNanos = startNanos; !load.isBusy(nowNanos); nowNanos = System.nanoTime()) {
        if (nowNanos - startNanos >= LONGEST_SCAN.toNanos()
            || !scan.advance(change -> add(change, found))) {
          sample = found;
          expiryNanos = nowNanos + LIFETIME_IN_SCANS * (nowNanos - startNanos);
          return;
        }
      }
      expiryNanos = System.nanoTime() + PAUSE_WHEN_BUSY.toNanos();
    } finally {
      scan.cancel();
    }
  }

  private static void add(Change change, Map<String, Reservoir> found) {
    if (!change.isRequest()
        && StateKey.decode(change.key()) instanceof StateKey key
        && key.isEntity()
        && key.key().length() <= MAX_KEY_CHARS) {
      found.computeIfAbsent(key.typeName(), Reservoir::new).add(change.key());
    }
  }

  /** A uniform sample of the keys of one class. */
  private static final class Reservoir {
    private final String typeName;
    private final List<byte[]> keys = new ArrayList<>();
    private long count;

    Reservoir(String typeName) {
      this.typeName = typeName;
    }

    void add(byte[] key) {
      long place = ThreadLocalRandom.current().nextLong(++count);
      if (keys.size() < KEYS_OF_A_TYPE) {
        keys.add(key);
      } else if (place < KEYS_OF_A_TYPE) {
        keys.set((int) place, key);
      }
    }

    /** Leaves out those deleted since the scan, since the asker may have purged its files. */
    Keys keysIn(Disk disk, int maxCount) {
      List<String> some =
          keys.stream()
              .filter(key -> disk.read(key) != null)
              .limit(maxCount)
              .map(key -> StateKey.decode(key).key())
              .toList();
      return new Keys(typeName, count, some);
    }
  }
}
