import baton.server.kafka.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Times appends to the control stream: NODES SECONDS IN_FLIGHT INPUT_MB_S DELTA_MB_S. Input arrives
 * steadily, and each append takes all that waits. Prints an append's time, and a byte's whole wait.
 */
public class Appends {
  static long takenNanos;

  static synchronized long[] take(long gapNanos) {
    LockSupport.parkNanos(takenNanos + gapNanos - System.nanoTime());
    return new long[] {takenNanos, takenNanos = System.nanoTime()};
  }

  public static void main(String[] words) throws Exception {
    var settings = new KafkaSettings(words[0], "baton", new Properties());
    int inFlight = Integer.parseInt(words[2]);
    double inputRate = Double.parseDouble(words[3]) / 1e3, deltaRate = Double.parseDouble(words[4]);
    Topic.prepare(settings);
    byte[] random = new byte[512 << 10];
    new Random(1).nextBytes(random);
    List<KafkaLog> logs = new ArrayList<>();
    for (int i = 0; i <= inFlight; i++) {
      logs.add(new KafkaLog(settings));
      logs.getLast().warmUp();
    }
    long begin = System.nanoTime() + 2_000_000_000L, end = begin + Long.parseLong(words[1]) * 1_000_000_000L;
    Thread.ofPlatform().daemon().start(() -> {
      for (int i = 0; deltaRate > 0; i++) {
        long due = System.nanoTime() + (long) (4 * random.length / deltaRate * 1e3);
        logs.getLast().append(9 + i % 2, Collections.nCopies(4, random));
        LockSupport.parkNanos(due - System.nanoTime());
      }
    });
    var appends = new ConcurrentLinkedQueue<Double>();
    var waits = new ConcurrentLinkedQueue<Double>();
    takenNanos = System.nanoTime();
    try (var threads = Executors.newFixedThreadPool(inFlight)) {
      for (KafkaLog log : logs.subList(0, inFlight)) {
        threads.execute(() -> {
          for (double usual = 0; System.nanoTime() < end; ) {
            long[] span = take(inFlight == 1 ? 0 : (long) (usual / inFlight));
            long last = log.append(0, List.of(Arrays.copyOf(random, Math.clamp((long) ((span[1] - span[0]) * inputRate), 100, 450_000))))[0];
            long done = System.nanoTime();
            usual += (done - span[1] - usual) / 8;
            if (span[0] > begin) {
              appends.add((done - span[1]) / 1e6);
              for (long at = (span[0] / 200_000 + 1) * 200_000; at <= span[1]; at += 200_000) waits.add((done - at) / 1e6);
            }
          }
        });
      }
    }
    System.out.printf("%d a second; append %s; wait %s%n", appends.size() / Long.parseLong(words[1]), of(appends), of(waits));
    Runtime.getRuntime().halt(0);
  }

  static String of(Collection<Double> all) {
    var sorted = all.stream().sorted().toList();
    return "mean %.2f p50 %.2f p99 %.1f".formatted(sorted.stream().mapToDouble(x -> x).average().orElse(0), sorted.get(sorted.size() / 2), sorted.get(sorted.size() * 99 / 100));
  }
}
