package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Five edits that would leave stored objects unlike new ones: a field that a static method fills,
 * one that a subclass sets, an array that is filled after its initialiser, a new record component,
 * and an inserted enum constant. Each is refused, and then migrated on real processes, under load
 * and through kills. Every reply says what its account holds, and all of them are checked.
 */
@Tag("processes")
@Timeout(900)
class MigrationUnderLoadTest {
  /** More than a search of the state keeps track of, since old forms stay in the log. */
  private static final int ACCOUNTS = 12_000;

  /** The load leaves the others to the sweep. */
  private static final int BUSY_ACCOUNTS = 2_000;

  private static final int WORKERS = 3;
  private static final int POST_SIZE = 100;

  /** {@code «old¦new»} is an edit, and {@code ‹...›} a migration. */
  private static final String SOURCE =
      """
      package shop;
      import baton.*;
      import java.util.*;
      public class Shop {
        ‹@Migration(2)› enum Right { «¦ADMIN,» READ, WRITE }
        record Line(String sku, long cents«¦, int quantity») {
          «¦‹@Migration(2)› Line(String sku, long cents) { this(sku, cents, 1); }»
          long total() { return cents«¦ * quantity»; }
        }
        public abstract static class Customer extends Entity {
          «¦long limit = 100;»
          Customer(String key) { super(key); }
        }
        public static class Account extends Customer {
          «¦long dailyLimit; int[] buyerOfSeat = new int[3];»
          final List<Line> lines = new ArrayList<>();
          int rights;
          Account(String key) {
            super(key);
            rights = 1 << Right.READ.ordinal();
            lines.add(new Line("tea", 400));
            «¦limit = 900; applyDefaults(this); Arrays.fill(buyerOfSeat, -1);»
          }
          ‹@Migration(2) private void migrate(int rights) {
            limit = 900; applyDefaults(this); buyerOfSeat = new int[] {-1, -1, -1};
            this.rights = rights << 1;
          }›
          «¦static void applyDefaults(Account account) { account.dailyLimit = 500; }»
          @Workflow public String buy() { lines.add(new Line("jam", 7)); return show(); }
          @Workflow public String show() {
            return «500¦dailyLimit» + " " + «900¦limit» + " "
                + «3¦Arrays.stream(buyerOfSeat).filter(buyer -> buyer < 0).count()» + " "
                + Arrays.stream(Right.values()).filter(each -> (rights >> each.ordinal() & 1) != 0).toList()
                + " " + lines.stream().mapToLong(Line::total).sum();
          }
        }
        @Workflow public static void open(int number) { new Account("a" + number); }
      }
      """;

  private final int port = FreePorts.run(1_000);

  /** Of a worker that is not the leader, which sweeps, and is killed. */
  private int livePort = port;

  private WorkerEndpoint endpoint = new WorkerEndpoint(port);
  private final AtomicIntegerArray purchases = new AtomicIntegerArray(ACCOUNTS);
  private final AtomicInteger postCount = new AtomicInteger();
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile boolean isLoading = true;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void theValuesAreCarriedOverUnderLoadAndThroughKills() throws Exception {
    Path first = application("first", edited("$1", ""));
    up(first);
    String leader = endpoint.get("/v1/admin/status").at("/members/0/name").asText();
    if (leader.equals("worker-0")) {
      endpoint.close();
      endpoint = new WorkerEndpoint(++livePort);
    }
    for (int from = 0; from < ACCOUNTS; from += POST_SIZE) {
      var _ =
          call(
              IntStream.range(from, from + POST_SIZE)
                  .mapToObj(number -> request("Shop", null, "open", number))
                  .toList());
    }
    String migrating = edited("$2", "$1");
    try (ExecutorService threads = Executors.newSingleThreadExecutor()) {
      Future<?> load = threads.submit(this::load);
      try {
        assertThat(deploy(application("bare", edited("$2", ""))).errors())
            .contains(
                "Account.dailyLimit is new",
                "Account.limit is new",
                "Account.buyerOfSeat is new",
                "Line.quantity is new",
                "The constants of Shop.Right");

        assertThat(deploy(application("second", migrating)).status()).isZero();
        kill(nodes().filter(node -> node.path("name").asText().equals(leader)));
        awaitLoad(load);

        // This waits for the sweep, and its trial then meets the old forms in the log.
        assertThat(deploy(application("third", migratingAgain(migrating))).errors()).isEmpty();
        awaitLoad(load);
      } finally {
        isLoading = false;
      }
      load.get();
    }
    kill(nodes());
    up(first);
    audit();
  }

  @AfterEach
  void down() {
    var _ = cluster("down");
    endpoint.close();
  }

  private static String edited(String side, String migrations) {
    return SOURCE.replaceAll("(?s)«(.*?)¦(.*?)»", side).replaceAll("(?s)‹(.*?)›", migrations);
  }

  /** Stores half cents in each line, so that a total shows if this runs twice or not at all. */
  private static String migratingAgain(String source) {
    return source
        .replace(
            "@Migration(2) Line(",
            "@Migration(3) Line(String sku, long cents, int quantity, Migration marker) { this(sku, cents * 2, quantity); } Line(")
        .replace("this(sku, cents, 1)", "this(sku, cents * 2, 1)")
        .replace("cents * quantity", "cents * quantity / 2");
  }

  /** One post at a time, with distinct accounts, so that each reply has only one right value. */
  private Void load() throws Exception {
    Random random = new Random(1);
    while (isLoading) {
      int[] numbers = random.ints(0, BUSY_ACCOUNTS).distinct().limit(POST_SIZE).toArray();
      JsonNode replies =
          call(
              IntStream.of(numbers)
                  .mapToObj(number -> request("Account", "a" + number, "buy"))
                  .toList());
      for (int i = 0; i < numbers.length; i++) {
        purchases.incrementAndGet(numbers[i]);
        assertHolds(numbers[i], replies.get(i));
      }
      postCount.incrementAndGet();
      Await.pause();
    }
    return null;
  }

  private void awaitLoad(Future<?> load) throws Exception {
    int wanted = postCount.get() + 10;
    Await.until(() -> load.isDone() || postCount.get() >= wanted);
  }

  private void audit() throws Exception {
    for (int from = 0; from < ACCOUNTS; from += POST_SIZE) {
      JsonNode replies =
          call(
              IntStream.range(from, from + POST_SIZE)
                  .mapToObj(number -> request("Account", "a" + number, "show"))
                  .toList());
      for (int i = 0; i < POST_SIZE; i++) {
        assertHolds(from + i, replies.get(i));
      }
    }
  }

  private void assertHolds(int number, JsonNode reply) {
    assertThat(reply.path("result").asText())
        .as("%s", reply)
        .isEqualTo("500 900 3 [READ] " + (400 + 7 * purchases.get(number)));
  }

  private JsonNode call(List<ObjectNode> requests) throws Exception {
    JsonNode replies = endpoint.call(requests);
    assertThat(replies.findValuesAsText("status")).as("%s", replies).containsOnly("committed");
    return replies;
  }

  private ObjectNode request(String className, String key, String method, Object... arguments) {
    ObjectNode request = WorkerEndpoint.JSON.createObjectNode();
    request
        .put("id", "r" + requestCount.incrementAndGet())
        .put("class", className)
        .put("method", method);
    request.set("args", WorkerEndpoint.JSON.valueToTree(arguments));
    return key == null ? request : request.put("key", key);
  }

  private Path application(String name, String source) throws IOException {
    Files.writeString(
        Files.createDirectories(folder.resolve(name + "/shop")).resolve("Shop.java"), source);
    return folder.resolve(name);
  }

  private Commands.Outcome deploy(Path application) {
    return Commands.run("deploy", application, "--url", "http://127.0.0.1:" + livePort);
  }

  private void up(Path application) {
    assertThat(
            cluster("up", application, "--workers", WORKERS, "--port", port, "--worker-memory", 500)
                .errors())
        .isEmpty();
  }

  private static void kill(Stream<JsonNode> nodes) {
    List<ProcessHandle> processes =
        nodes.flatMap(node -> ProcessHandle.of(node.path("pid").asLong()).stream()).toList();
    assertThat(processes).isNotEmpty();
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  private Stream<JsonNode> nodes() throws IOException {
    return WorkerEndpoint.JSON
        .readTree(folder.resolve("cluster/cluster.json").toFile())
        .path("nodes")
        .valueStream();
  }

  private Commands.Outcome cluster(String command, Object... more) {
    List<Object> words =
        new ArrayList<>(List.of("cluster", command, "--dir", folder.resolve("cluster")));
    words.addAll(List.of(more));
    return Commands.run(words.toArray());
  }
}
