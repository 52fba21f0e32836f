package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real workers rehearse an application that does all that could leave a trace, or do harm. */
@Tag("processes")
@Timeout(900)
class RehearsalTest {
  private static final Pattern WARM = Pattern.compile("warm: rehearsed [1-9]");

  private static final String SOURCE =
      """
      import baton.*;
      import java.util.*;

      public class Till extends Entity implements Sender, Timed {
        public record Bell(long cents) implements Effect<Void> {}
        /*SLIP*/ record Slip(long cents) {}

        private long cents;
        private Object last;

        Till(String key) { super(key); }

        @Workflow public static void open(String key) { new Till(key); }

        @Workflow(readOnly = true) public long cents() { return cents; }

        @Workflow public void ring(long amount) {
          cents += amount;
          /*SLIP*/ last = new Slip(amount);
          System.getLogger("till").log(System.Logger.Level.WARNING, "the till rang");
          send(new Bell(amount));
          wakeAt(Request.time());
        }

        @Override public void wake() { cents++; }

        @Workflow public void fail() { throw new IllegalStateException("out of order"); }

        @Workflow public void spin() { while (cents >= 0) { cents |= 1; } }

        @Workflow public void hoard() {
          List<long[]> all = new ArrayList<>();
          while (cents >= 0) { all.add(new long[1_000]); }
          last = all;
        }
      }
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void aRehearsalLeavesNoTraceAndIsRepeatedForNewCode() throws Exception {
    Path source = Files.writeString(folder.resolve("Till.java"), SOURCE);
    Path samples =
        Files.writeString(
            folder.resolve("samples.jsonl"),
            """
            {"class": "Till", "method": "open", "args": ["only rehearsed"], "load": true}
            {"class": "Till", "key": "front", "method": "ring", "args": [5]}
            """);
    AtomicInteger effectCount = new AtomicInteger();
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          effectCount.incrementAndGet();
          exchange.sendResponseHeaders(204, -1);
        });
    receiver.start();
    int port = FreePorts.run(1_000);
    try (WorkerEndpoint worker = new WorkerEndpoint(port)) {
      // A worker does not rehearse while it rests, which on a crowded machine can be for minutes.
      succeed(
          "cluster up %s --dir DIR --port %d --workers 2 --worker-memory 2400 -- --set=slownessMillis=100000 --set=rehearsalSeconds=1 --rehearse %s --effect=Bell=http://127.0.0.1:%d/"
              .formatted(source, port, samples, receiver.getAddress().getPort()));
      JsonNode opened = call(worker, "{'id':'1','class':'Till','method':'open','args':['front']}");

      awaitWarmAfter(0);
      assertThat(centsOf(worker, "front").path("result").asLong(-1)).isZero();
      assertThat(centsOf(worker, "only rehearsed").toString()).contains("baton.NotFound");
      JsonNode next = call(worker, "{'id':'2','class':'Till','method':'open','args':['back']}");
      // The two reads, and a try that is struck, take positions too. A round would take thousands.
      assertThat(next.path("position").asLong())
          .isBetween(1L, opened.path("position").asLong() + 200);

      // This would be refused if the cluster had heard that a Slip was ever stored.
      long earlierCount = Math.min(warmCountOf("worker-0"), warmCountOf("worker-1"));
      Files.writeString(source, SOURCE.replaceAll("/\\*SLIP.*", ""));
      succeed("deploy " + source + " --dir DIR");
      awaitWarmAfter(earlierCount);

      assertThat(effectCount).hasValue(0);
      for (String name : List.of("worker-0", "worker-1")) {
        assertThat(outputOf(name)).doesNotContain("the till rang", "rehearsal-");
        Await.until(() -> !Files.exists(cluster().resolve(name).resolve("baton-rehearsal")));
      }

      // The same checks would have seen a real call.
      call(worker, "{'id':'3','class':'Till','key':'front','method':'ring','args':[5]}");
      Await.until(() -> effectCount.get() > 0);
      Await.until(() -> (outputOf("worker-0") + outputOf("worker-1")).contains("the till rang"));
    } finally {
      Commands.run("cluster", "down", "--dir", cluster());
      receiver.stop(0);
    }
  }

  @Test
  void aRehearsalAfterAPurgeDoesNotWriteAnErasedCall() throws Exception {
    String secret = "ada@example.com";
    String code =
        """
        import baton.*;

        public class Member extends Entity {
          private String address;

          Member(String key) { super(key); }

          @Workflow public static void join(String key) { new Member(key); }

          @Workflow public int move(String to) { address = to; return 1; }
        }
        """;
    Path source = Files.writeString(folder.resolve("Member.java"), code);
    int port = FreePorts.run(1_000);
    try (WorkerEndpoint worker = new WorkerEndpoint(port)) {
      succeed(
          "cluster up %s --dir DIR --port %d --workers 1 --worker-memory 2400 -- --set=slownessMillis=100000 --set=rehearsalSeconds=1"
              .formatted(source, port));
      call(worker, "{'id':'join','class':'Member','method':'join','args':['m']}");
      String move = "{'id':'%d','class':'Member','key':'m','method':'move','args':['%s']}";
      for (int id = 1; id <= 20; id++) {
        call(worker, move.formatted(id, secret));
      }
      Await.until(() -> hasFileWith(secret));
      call(worker, move.formatted(0, ""));
      succeed("purge --dir DIR");

      long earlierCount = warmCountOf("worker-0");
      Files.writeString(source, code.replace("return 1", "return 2"));
      succeed("deploy " + source + " --dir DIR");
      Await.until(
          () -> {
            assertThat(hasFileWith(secret)).isFalse();
            return warmCountOf("worker-0") > earlierCount;
          });
    } finally {
      Commands.run("cluster", "down", "--dir", cluster());
    }
  }

  @Test
  void aFileOfSamplesWithAWrongLineIsRefusedAtOnce() throws IOException {
    Path source = Files.writeString(folder.resolve("Till.java"), SOURCE);
    Path samples =
        Files.writeString(
            folder.resolve("samples.jsonl"), "{\"class\": \"Till\", \"method\": \"open\"}\n\n[1]");
    assertThat(
            Commands.run("cluster", "up", source, "--dir", cluster(), "--", "--rehearse", samples)
                .errors())
        .contains("samples.jsonl: line 3 must be one JSON object");
  }

  /** Until each worker has said so more often than that, and the status agrees. */
  private void awaitWarmAfter(long count) throws Exception {
    Await.until(() -> warmCountOf("worker-0") > count && warmCountOf("worker-1") > count);
    Await.until(() -> status().contains("Every worker is warm."));
  }

  private boolean hasFileWith(String text) throws IOException {
    try (Stream<Path> files = Files.walk(cluster().resolve("worker-0"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".entries")).toList()) {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException | UncheckedIOException deletedMeanwhile) {
      return false;
    }
  }

  private long warmCountOf(String worker) throws IOException {
    return WARM.matcher(outputOf(worker)).results().count();
  }

  private String outputOf(String worker) throws IOException {
    return Files.readString(cluster().resolve("output").resolve(worker + ".log"));
  }

  private String status() {
    StringWriter out = new StringWriter();
    Main.commandLine()
        .setOut(new PrintWriter(out, true))
        .execute("status", "--dir", "" + cluster());
    return out.toString();
  }

  private Path cluster() {
    return folder.resolve("cluster");
  }

  private void succeed(String command) {
    var outcome = Commands.run((Object[]) command.replace("DIR", "" + cluster()).split(" "));
    assertThat(outcome.status()).as("%s", outcome.errors()).isZero();
  }

  private static JsonNode centsOf(WorkerEndpoint worker, String key) throws Exception {
    return call(worker, "{'class':'Till','key':'" + key + "','method':'cents'}");
  }

  private static JsonNode call(WorkerEndpoint worker, String entry) throws Exception {
    return worker.call(List.of(new ObjectMapper().readTree(entry.replace('\'', '"')))).get(0);
  }
}
