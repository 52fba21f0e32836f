import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Drive DIR SECRETS URLS SEED RATE: sends traffic until DIR/stop exists, then reads everything back
 * and asks every ID again. It writes DIR/history.tsv, and prints each stall with its Unix time.
 */
public final class Drive {
  private static final int MOST_UNANSWERED = 12_000;
  private static final int WAVE = 2_000;
  private static final int CALLS_A_POST = 250;
  private static final int SHAPE_SECONDS = 8;
  private static final Duration LONGEST_LOAD = Duration.ofHours(1);
  private static final Duration LONGEST_STALL = Duration.ofMinutes(5);

  private final Semaphore room = new Semaphore(MOST_UNANSWERED);
  private final Queue<ObjectNode> newlyAnswered = new ConcurrentLinkedQueue<>();
  private final List<ObjectNode> answered = new ArrayList<>();
  private final History history;
  private final Wire wire;
  private final Random random;
  private long lastAnswerNanos = System.nanoTime();

  private Drive(History history, Wire wire, long seed) {
    this.history = history;
    this.wire = wire;
    random = new Random(~seed);
  }

  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    long seed = Long.parseLong(arguments[3]);
    History history = new History(folder.resolve("history.tsv"));
    Drive drive =
        new Drive(
            history,
            new Wire(List.of(arguments[2].split(",")), Path.of(arguments[1]), history),
            seed);
    Thread.ofPlatform().daemon().start(drive::giveUpOnEndlessStall);
    Traffic traffic = new Traffic(seed);
    drive.sendAll(traffic.opening());
    Files.createFile(folder.resolve("loaded"));
    drive.load(traffic, Integer.parseInt(arguments[4]), folder.resolve("stop"));
    drive.sendAll(traffic.readingBack());
    drive.inPosts(drive.answered, calls -> drive.wire.batch(calls, "asking again at the end"));
    drive.drain();
    history.end();
    System.exit(0);
  }

  /**
   * Waves make large batches even at a modest rate. At a high one they overlap, and the cluster is
   * never idle.
   */
  private void load(Traffic traffic, int rate, Path stop) {
    long start = System.nanoTime();
    for (long now = start;
        !Files.exists(stop) && now - start < LONGEST_LOAD.toNanos();
        now = System.nanoTime()) {
      long turn = Duration.ofNanos(now - start).toSeconds() / SHAPE_SECONDS;
      Traffic.Shape shape = Traffic.Shape.values()[(int) (turn % Traffic.Shape.values().length)];
      boolean isTrickle = shape == Traffic.Shape.TRICKLE;
      List<ObjectNode> calls =
          Stream.generate(() -> traffic.next(shape)).limit(isTrickle ? 10 : WAVE).toList();
      int aside = isTrickle ? 2 : 40;
      send(calls.subList(aside, calls.size()));
      sendOneByOne(calls.subList(0, aside));
      askAgain(isTrickle ? 1 : 30);
      sleep(
          (isTrickle ? 20 : 1000L * WAVE / rate)
              - Duration.ofNanos(System.nanoTime() - now).toMillis());
    }
    drain();
  }

  private void send(List<ObjectNode> calls) {
    inPosts(calls, post -> asNew(post, () -> wire.batch(post, "batch")));
  }

  private void sendOneByOne(List<ObjectNode> calls) {
    for (ObjectNode call : calls) {
      String id = Wire.id(call);
      int way = random.nextInt(40);
      if (way < 2) {
        start(1, () -> wire.lookUp(id));
      }
      start(
          1,
          () -> {
            if (way >= 2 && way < 5) {
              wire.trespass(id, List.of("no-token", "admin-token", "unfit").get(way - 2));
            }
            asNew(
                List.of(call), way < 8 ? () -> wire.single(call) : () -> wire.throughLibrary(call));
            if (way % 16 == 0) {
              wire.lookUp(id);
            }
          });
    }
  }

  private void asNew(List<ObjectNode> calls, Runnable sending) {
    calls.forEach(call -> history.call(Wire.id(call), call));
    sending.run();
    newlyAnswered.addAll(calls);
  }

  /** Half of the repeats are of recent requests, whose records a fault is most likely to lose. */
  private void askAgain(int count) {
    collectAnswered();
    List<ObjectNode> old =
        Stream.generate(() -> random.nextInt(random.nextBoolean() ? 3 * WAVE : answered.size()))
            .limit(count)
            .map(age -> answered.get(answered.size() - 1 - age))
            .toList();
    start(count, () -> wire.batch(old, "repeat"));
    String id = Wire.id(old.getFirst());
    start(1, random.nextBoolean() ? () -> wire.lookUp(id) : () -> wire.trespass(id, "conflict"));
  }

  private void sendAll(List<ObjectNode> calls) {
    send(calls);
    drain();
  }

  private void inPosts(List<ObjectNode> calls, Consumer<List<ObjectNode>> sender) {
    for (int first = 0; first < calls.size(); first += CALLS_A_POST) {
      List<ObjectNode> post = calls.subList(first, Math.min(calls.size(), first + CALLS_A_POST));
      start(
          post.size(),
          () -> {
            sender.accept(post);
            noteAnswer();
          });
    }
  }

  /** A lone call takes more room than one in a batch, since it needs a connection to itself. */
  private void start(int calls, Runnable task) {
    int weight = Math.max(calls, 20);
    room.acquireUninterruptibly(weight);
    Thread.startVirtualThread(
        () -> {
          task.run();
          room.release(weight);
        });
  }

  private void drain() {
    room.acquireUninterruptibly(MOST_UNANSWERED);
    room.release(MOST_UNANSWERED);
    collectAnswered();
  }

  private void collectAnswered() {
    for (ObjectNode call; (call = newlyAnswered.poll()) != null; ) {
      answered.add(call);
    }
  }

  private synchronized void noteAnswer() {
    double seconds = (System.nanoTime() - lastAnswerNanos) / 1e9;
    lastAnswerNanos = System.nanoTime();
    if (seconds > 1.5) {
      System.out.printf(
          "%.1f stall of %.1f s%n", System.currentTimeMillis() / 1e3 - seconds, seconds);
    }
  }

  private synchronized boolean isStuck() {
    return System.nanoTime() - lastAnswerNanos > LONGEST_STALL.toNanos();
  }

  private void giveUpOnEndlessStall() {
    while (!isStuck()) {
      sleep(1000);
    }
    history.flush();
    System.out.println("FAILED: no answer for " + LONGEST_STALL);
    System.exit(1);
  }

  static void sleep(long millis) {
    LockSupport.parkNanos(millis * 1_000_000);
  }
}
