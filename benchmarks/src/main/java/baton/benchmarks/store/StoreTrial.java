package baton.benchmarks.store;

import baton.engine.cluster.port.Disk;
import baton.engine.cluster.storage.BaseReader;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.PackedDelta;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import baton.engine.state.Partitions;
import baton.engine.state.StateKey;
import baton.server.disk.HashDisk;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Takes sales through an overlay, a delta and two stores on one thread, and times each stage. */
@Command(name = "benchmarks/store.sh", showDefaultValues = true, mixinStandardHelpOptions = true)
public final class StoreTrial implements Callable<Integer> {
  private static final int SALES_IN_A_BATCH = 2_000;
  private static final int BUYERS_IN_A_LOADING_DELTA = 50_000;

  private enum Stage {
    READ,
    WRITE,
    PACK,
    OWNER,
    STANDBY
  }

  @Parameters(description = "An empty folder.")
  private Path folder;

  @Option(names = "--buyers", description = "Each has two or three wallets.")
  private int buyerCount = 4_000_000;

  @Option(names = "--deltas", description = "How many to time, after a fifth as many.")
  private int deltaCount = 50;

  @Option(names = "--batches", description = "Batches of 2,000 sales in a delta.")
  private int batchCount = 20;

  @Option(names = "--group", description = "Keys in one read.")
  private int groupSize = 64;

  @Option(names = "--no-standby", description = "Write only the owner's store.")
  private boolean isAlone;

  @Option(names = "--after-loading", hidden = true, description = "A shell command.")
  private String afterLoading = "true";

  @Option(names = "--no-base", description = "Do not time a base and a restart at the end.")
  private boolean skipsBase;

  @Option(
      names = "--keep-seconds",
      description =
          "Make no orders, date the IDs as at 100,000 a second, and expire them this much later.")
  private int keepSeconds;

  @Option(names = "--rounds", description = "Time the deltas and report this many times over.")
  private int roundCount = 1;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Map<Stage, Long> cpuNanos = new EnumMap<>(Stage.class);
  private final Map<Stage, Long> wallNanos = new EnumMap<>(Stage.class);
  private final ArrayDeque<Runnable> unapplied = new ArrayDeque<>();
  private final BitSet all = new BitSet();
  private Sales sales;
  private HashDisk owner;
  private Disk standby;
  private Overlay overlay;
  private long deltaBytes;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StoreTrial()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    long memoryBytes = Runtime.getRuntime().maxMemory() / 4;
    owner = HashDisk.open(folder.resolve("owner"), memoryBytes);
    standby = isAlone ? null : HashDisk.open(folder.resolve("standby"), memoryBytes);
    overlay = new Overlay(owner, Partitioner.UNKEYED);
    sales = new Sales(buyerCount, keepSeconds > 0);
    all.set(0, Partitions.COUNT);
    long start = System.nanoTime();
    load();
    System.out.printf("loaded in %.0f s%n", (System.nanoTime() - start) / 1e9);
    if (new ProcessBuilder("sh", "-c", afterLoading).inheritIO().start().waitFor() != 0) {
      return 1;
    }
    sell(deltaCount / 5);
    for (int round = 0; round < roundCount; round++) {
      timeSales();
    }
    if (!skipsBase) {
      timeBase();
      timeStart(memoryBytes);
    }
    return 0;
  }

  private void timeSales() throws IOException {
    cpuNanos.clear();
    wallNanos.clear();
    deltaBytes = 0;
    long bytesBefore = folderBytes();
    long othersBefore = otherThreadsNanos();
    sell(deltaCount);
    double saleCount = (double) deltaCount * batchCount * SALES_IN_A_BATCH;
    print("CPU", cpuNanos, saleCount);
    print("elapsed", wallNanos, saleCount);
    System.out.printf(
        "other threads %.2f us; bytes a sale: delta %.0f, stores %.0f; %d MB in all%n",
        (otherThreadsNanos() - othersBefore) / saleCount / 1e3,
        deltaBytes / saleCount,
        (folderBytes() - bytesBefore) / saleCount,
        folderBytes() >> 20);
  }

  private void load() {
    for (int buyer = 0; buyer < buyerCount; buyer++) {
      write(sales.opening(buyer));
      if ((buyer + 1) % BUYERS_IN_A_LOADING_DELTA == 0) {
        cut();
      }
    }
  }

  private void sell(int count) {
    for (int delta = 0; delta < count; delta++) {
      for (int batch = 0; batch < batchCount; batch++) {
        Sales.Group group = sales.next(SALES_IN_A_BATCH);
        time(Stage.READ, () -> read(group.keys()));
        time(Stage.WRITE, () -> write(group));
      }
      cut();
    }
  }

  private void read(List<StateKey> keys) {
    int found = 0;
    for (int from = 0; from < keys.size(); from += groupSize) {
      if (groupSize == 1) {
        found += overlay.read(keys.get(from)) == null ? 0 : 1;
        continue;
      }
      int to = Math.min(keys.size(), from + groupSize);
      byte[][] values = new byte[to - from][];
      overlay.readAll(
          keys.subList(from, to).stream().map(overlay::hash).toList(),
          (value, index) -> values[index] = value);
      for (byte[] value : values) {
        found += value == null ? 0 : 1;
      }
    }
    if (found != 2 * SALES_IN_A_BATCH) {
      throw new IllegalStateException(found + " keys were found");
    }
  }

  private void write(Sales.Group group) {
    for (int i = 0; i < group.keys().size(); i++) {
      overlay.write(group.keys().get(i), group.values().get(i));
    }
  }

  /** A cut stays in the overlay until the next, as it does while its snapshot is under way. */
  private void cut() {
    List<Change> changes = overlay.cut();
    AtomicReference<PackedDelta> delta = new AtomicReference<>();
    time(
        Stage.PACK,
        () -> delta.set(new PackedDelta(changes, owner.hashSeed(), new int[Partitions.COUNT])));
    List<byte[]> chunks = delta.get().chunksOf(0).stream().map(Chunk::bytes).toList();
    chunks.forEach(chunk -> deltaBytes += chunk.length);
    long horizonMillis = horizonMillis();
    unapplied.add(
        () -> {
          owner.expireBefore(horizonMillis);
          time(Stage.OWNER, () -> delta.get().writeTo(owner));
          if (standby != null) {
            standby.expireBefore(horizonMillis);
            time(Stage.STANDBY, () -> Chunk.writeAll(chunks, all, standby));
          }
          overlay.dropOldestCut();
        });
    if (unapplied.size() > 1) {
      unapplied.remove().run();
    }
  }

  private long horizonMillis() {
    return keepSeconds == 0 ? 0 : sales.millis() - 1_000L * keepSeconds;
  }

  private void timeBase() {
    long startCpu = threads.getCurrentThreadCpuTime();
    long start = System.nanoTime();
    long bytes = 0;
    BaseReader reader = new BaseReader(owner, all, horizonMillis(), 8 << 20);
    for (boolean isOver = false; !isOver; ) {
      BaseReader.Step step = reader.next();
      bytes += step.chunks().stream().mapToLong(chunk -> chunk.bytes().length).sum();
      isOver = step.isLast();
    }
    System.out.printf(
        "a base of %d MB: CPU %.1f s, elapsed %.1f s%n",
        bytes >> 20,
        (threads.getCurrentThreadCpuTime() - startCpu) / 1e9,
        (System.nanoTime() - start) / 1e9);
  }

  private void timeStart(long memoryBytes) throws IOException {
    owner.close();
    long start = System.nanoTime();
    owner = HashDisk.open(folder.resolve("owner"), memoryBytes);
    System.out.printf("a restart: elapsed %.1f s%n", (System.nanoTime() - start) / 1e9);
  }

  private void time(Stage stage, Runnable work) {
    long startCpu = threads.getCurrentThreadCpuTime();
    long start = System.nanoTime();
    work.run();
    wallNanos.merge(stage, System.nanoTime() - start, Long::sum);
    cpuNanos.merge(stage, threads.getCurrentThreadCpuTime() - startCpu, Long::sum);
  }

  private static void print(String what, Map<Stage, Long> nanos, double saleCount) {
    System.out.printf("%-7s us a sale:", what);
    nanos.forEach(
        (stage, sum) ->
            System.out.printf(
                " %s %.2f,", stage.name().toLowerCase(Locale.ROOT), sum / saleCount / 1e3));
    long total = nanos.values().stream().mapToLong(Long::longValue).sum();
    System.out.printf(" all %.2f%n", total / saleCount / 1e3);
  }

  private long otherThreadsNanos() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return system.getProcessCpuTime() - threads.getCurrentThreadCpuTime();
  }

  /** Files may be sparse, which Java cannot see. */
  private long folderBytes() throws IOException {
    Process du = new ProcessBuilder("du", "-sk", folder.toString()).start();
    String answer = new String(du.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return Long.parseLong(answer.split("\\s", 2)[0]) << 10;
  }
}
