package baton.cli;

import static baton.cli.DevProcess.request;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Waiting runs on a real process, through deploys that edit their code, under load and a kill. */
@Tag("processes")
@Timeout(600)
class KeptRunsTest {
  private static final String EDIT = "(?s)«(.*?)¦(.*?)»";
  private static final List<String> CLASSES = List.of("Folded", "Field", "Reordered", "Respelt");

  /** Each run has one of the edits that go wrong if a run is resumed in the new code by name. */
  private static final String SHOP =
      """
      import baton.*;
      public class Shop {
        @Workflow public static String open(String key) {
          new Folded(key).start(); new Field(key).start(); new Reordered(key).start(); new Respelt(key).start();
          return "«old¦new»";
        }
        @Workflow public static void go(Folded a, Field b, Reordered c, Respelt d) { a.isDue = b.isDue = c.isDue = d.isDue = true; }
        public abstract static class Order extends Run<String> {
          boolean isDue;
          long balance = 10_000;
          Order(String key) { super(key); }
          long debit(long cents) { balance -= cents; return cents; }
        }
        public static class Folded extends Order {
          Folded(String key) { super(key); }
          protected String run() {
            «final int seats = 3;¦int seats = 5;»
            await("go", () -> isDue);
            return "«old¦new» " + seats + (seats > 4 ? " group" : " full");
          }
          //MOVE record Seats(int seats) {} MIGRATION Seats adopt() { return new Seats(3); }
        }
        public static class Field extends Order {
          «¦long deposit; @Workflow(readOnly = true) public long deposit() { return deposit; }»
          Field(String key) { super(key); }
          protected String run() {
            «long ¦»deposit = debit(2_500);
            await("go", () -> isDue);
            return "«old¦new» " + (balance + deposit);
          }
          //MOVE MIGRATION void adopt(long deposit) { this.deposit = deposit; }
        }
        public static class Reordered extends Order {
          Reordered(String key) { super(key); }
          protected String run() {
            «debit(2_500);¦»
            await("go", () -> isDue);
            «¦debit(2_500);»
            return "«old¦new» " + balance;
          }
          //MOVE MIGRATION void adopt() { debit(-2_500); }
        }
        public static class Respelt extends Order {
          Respelt(String key) { super(key); }
          protected String run() {
            long «cents¦total» = balance / 2;
            await("go", () -> isDue);
            return "«old¦new» " + «cents¦total»;
          }
          //MOVE record Total(long total) {} MIGRATION Total adopt(long cents) { return new Total(cents); }
        }
      }
      """;

  /** It is what 0.3.1 ran for {@code waiting-runs.zip}, with other waits, variables and results. */
  private static final String ERRAND =
      """
      import baton.*;
      public class Errand extends Run<String> {
        private int signals;
        Errand(String key) { super(key); }
        @Workflow public static void begin(String key) { new Errand(key).start(); }
        @Workflow public void signal() { signals++; }
        protected String run() { long sum = signals; await("new", () -> signals > 1); return "new " + sum; }
        %s
      }
      """;

  private final int port = FreePorts.run(1);
  private final String url = "http://127.0.0.1:" + port;

  /** For each key, the code that opened its runs. */
  private final Map<String, String> opened = new ConcurrentHashMap<>();

  private volatile DevProcess dev;
  private volatile boolean isLoaded = true;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @AfterEach
  void stop() {
    isLoaded = false;
    if (dev != null) {
      dev.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyRunEndsWithTheRightValues(boolean isMigrated) throws Exception {
    String edited = SHOP.replaceAll(EDIT, "$2");
    Path next =
        sources(
            "Shop",
            isMigrated
                ? edited
                    .replace("//MOVE", "")
                    .replace(
                        "MIGRATION", "@Migration(value = 2, from = \"go\", to = \"go\") private")
                : edited);
    dev =
        new DevProcess(port, sources("Shop", SHOP.replaceAll(EDIT, "$1")), folder.resolve("data"));
    FutureTask<Void> load = new FutureTask<>(this::openRuns, null);
    Thread.startVirtualThread(load);
    awaitMoreRuns();

    assertThat(deploy(next)).contains(isMigrated ? "Moves the runs at Field.go" : "Keeps version");
    dev.close();
    dev = new DevProcess(port, next, folder.resolve("data"));
    awaitMoreRuns();
    isLoaded = false;
    load.get();

    assertThat(opened.values()).contains("old", "new");
    assertThat(dev.call(List.of(request("read", "Field/k0", "deposit"))).at("/0/result").asLong())
        .isEqualTo(isMigrated ? 2_500 : 0);
    for (String key : opened.keySet()) {
      dev.call(List.of(request("go-" + key, "Shop", "go", key, key, key, key)));
    }
    for (Map.Entry<String, String> run : opened.entrySet()) {
      String code = isMigrated ? "new " : run.getValue() + " ";
      assertThat(CLASSES.stream().map(type -> resultOf(type + "/" + run.getKey())))
          .containsExactly(
              code + (run.getValue().equals("old") ? "3 full" : "5 group"),
              code + 10_000,
              code + 7_500,
              code + 5_000);
    }
    assertThat(Commands.outputAt(url, "runs", "Field")).startsWith("{\"waiting\":{},");
    assertThat(deploy(sources("Shop", edited + "class More {}")))
        .containsPattern("Drops version \\w+ of Field.run");
  }

  /**
   * The log has four runs. A deploy by 0.3.1 has renamed the wait of {@code napping}, widened one
   * of its variables and dropped another. Each run holds a lambda.
   */
  @Test
  void theRunsOfAnEarlierReleaseGoOn() throws Exception {
    CompatibilityData.unzip(
        CompatibilityData.FOLDER.resolve("0.3.1/waiting-runs.zip"), folder.resolve("data"));
    dev =
        new DevProcess(
            port, sources("Errand", ERRAND.formatted("")), folder.resolve("data"), "--edited");
    assertThat(Commands.outputAt(url, "runs", "Errand"))
        .contains("\"versions\":{\"0.3\":{\"pay\":2,\"rest\":2}}");
    signal("napping", 2);
    signal("paying", 1);
    assertThat(resultOf("Errand/napping")).isEqualTo("hello napping 770");
    assertThat(resultOf("Errand/paying")).isEqualTo("hello paying 660");

    deploy(
        sources(
            "Errand",
            ERRAND.formatted(
                """
                record Sum(long sum) {}
                @Migration(value = 2, from = "pay", to = "new")
                private Sum adopt(java.util.function.Supplier<String> greeting, long cents, long fee) {
                  return new Sum(cents + fee + greeting.get().length());
                }
                """)));

    signal("moving", 1);
    signal("resting", 2);
    assertThat(resultOf("Errand/moving")).isEqualTo("new 672");
    assertThat(resultOf("Errand/resting")).isEqualTo("new 783");
    assertThat(Commands.outputAt(url, "runs", "Errand")).startsWith("{\"waiting\":{},");
    assertThat(deploy(sources("Errand", ERRAND.formatted("")))).contains("Drops version 0.3");
  }

  /** A call that the kill cuts off is repeated with its ID. */
  private void openRuns() {
    while (isLoaded) {
      String key = "k" + opened.size();
      try {
        JsonNode reply = dev.call(List.of(request(key, "Shop", "open", key))).get(0);
        opened.put(key, reply.path("result").asText(reply.toString()));
      } catch (Exception | AssertionError down) {
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      }
    }
  }

  private void awaitMoreRuns() throws Exception {
    int before = opened.size();
    Await.until(() -> opened.size() > before + 100);
  }

  private void signal(String key, int times) throws Exception {
    for (int i = 0; i < times; i++) {
      dev.call(List.of(request(key + "-signal-" + i, "Errand/" + key, "signal")));
    }
  }

  private String resultOf(String run) {
    return assertDoesNotThrow(() -> dev.get("/v1/runs/" + run + "?wait=25"))
        .path("result")
        .asText();
  }

  private String deploy(Path application) {
    return Commands.outputAt(url, "deploy", application.toString());
  }

  private Path sources(String className, String source) throws IOException {
    Path application = Files.createTempDirectory(folder, "app");
    Files.writeString(application.resolve(className + ".java"), source);
    return application;
  }
}
