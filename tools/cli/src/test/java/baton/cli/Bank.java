package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A small application, a client that insists on answers, and a serial model to judge them by. */
final class Bank {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int ACCOUNTS = 200;
  private static final String SOURCE =
      """
      import baton.*;

      public class Account extends Entity {
        private long balance = 100;
        private String madeIn_VERSION = "VERSION";

        Account(String key) {
          super(key);
        }

        @Workflow
        public static long move(String from, String to, long amount) {
          open(to).add(amount);
          return open(from).add(-amount);
        }

        @Workflow
        public static String version() {
          return "VERSION";
        }

        @Workflow
        public static String onlyIn_VERSION(AMOUNT amount) {
          return "VERSION " + amount;
        }

        @Workflow
        public static String quote(AMOUNT amount) {
          return "VERSION " + amount;
        }

        private static Account open(String key) {
          return Entity.find(Account.class, key).orElseGet(() -> new Account(key));
        }

        long add(long amount) {
          if (balance + amount < 0) {
            throw new IllegalStateException("overdrawn");
          }
          return balance += amount;
        }
      }
      """;

  private record Move(String id, int from, int to, long amount) {}

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<Move, JsonNode> replies = new ConcurrentHashMap<>();

  /** Apart, so that the moves are the same in every run, however many retries there are. */
  private final Random random = new Random(1);

  private final Random ids = new Random(2);
  private final Random routes = new Random(3);

  /** Why each try failed that had to be repeated. */
  final List<String> failures = new CopyOnWriteArrayList<>();

  /** The ports of the workers. */
  volatile List<Integer> ports;

  Bank(int firstPort, int workerCount) {
    useWorkers(firstPort, workerCount);
  }

  void useWorkers(int firstPort, int workerCount) {
    ports = IntStream.range(firstPort, firstPort + workerCount).boxed().toList();
  }

  static Path writeSource(Path folder, String version) throws IOException {
    Files.createDirectories(folder);
    String amountType = version.equals("one") ? "long" : "double";
    Files.writeString(
        folder.resolve("Account.java"),
        SOURCE.replace("VERSION", version).replace("AMOUNT", amountType));
    return folder;
  }

  String version() {
    Map<String, Object> call =
        Map.of("id", newId(), "class", "Account", "method", "version", "args", List.of());
    return insist(List.of(call)).get(0).path("result").asText();
  }

  /** Later versions lack one of these workflows, and read the other's argument differently. */
  JsonNode callFirstVersion(String idPrefix, int amount) {
    return insist(
        Stream.of("onlyIn_one", "quote")
            .map(
                method ->
                    Map.<String, Object>of(
                        "id",
                        idPrefix + method,
                        "class",
                        "Account",
                        "method",
                        method,
                        "args",
                        List.of(amount)))
            .toList());
  }

  /** Sends some new moves, a third of them out of one account, and waits for their replies. */
  void moveSome() {
    List<Move> moves = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      int from = i % 3 == 0 ? 0 : random.nextInt(ACCOUNTS);
      moves.add(new Move(newId(), from, random.nextInt(ACCOUNTS), random.nextInt(60)));
    }
    JsonNode answers = send(moves);
    IntStream.range(0, moves.size()).forEach(i -> replies.put(moves.get(i), answers.get(i)));
  }

  /** Asks about every ID again, reads every account, and replays it all by position. */
  void audit() {
    List<Move> old = List.copyOf(replies.keySet());
    for (int from = 0; from < old.size(); from += 1_000) {
      List<Move> some = old.subList(from, Math.min(old.size(), from + 1_000));
      assertThat(send(some)).containsExactlyElementsOf(some.stream().map(replies::get).toList());
    }
    List<Move> reads =
        IntStream.range(0, ACCOUNTS).mapToObj(i -> new Move(newId(), i, i, 0)).toList();
    JsonNode balances = send(reads);
    IntStream.range(0, ACCOUNTS).forEach(i -> replies.put(reads.get(i), balances.get(i)));

    long[] model = IntStream.range(0, ACCOUNTS).mapToLong(_ -> 100).toArray();
    List<Move> serial = new ArrayList<>(replies.keySet());
    serial.sort(Comparator.comparingLong(move -> replies.get(move).path("position").asLong()));
    for (Move move : serial) {
      JsonNode reply = replies.get(move);
      boolean covered = move.from() == move.to() || model[move.from()] >= move.amount();
      assertThat(reply.path("status").asText())
          .as("%s", reply)
          .isEqualTo(covered ? "committed" : "aborted");
      if (covered) {
        model[move.to()] += move.amount();
        model[move.from()] -= move.amount();
        assertThat(reply.path("result").asLong()).as("%s", reply).isEqualTo(model[move.from()]);
      }
    }
  }

  private JsonNode send(List<Move> moves) {
    return insist(
        moves.stream()
            .map(
                move ->
                    Map.<String, Object>of(
                        "id",
                        move.id(),
                        "class",
                        "Account",
                        "method",
                        "move",
                        "args",
                        List.of("a" + move.from(), "a" + move.to(), move.amount())))
            .toList());
  }

  private JsonNode insist(List<Map<String, Object>> calls) {
    while (true) {
      try {
        List<Integer> choices = ports;
        int port = choices.get(routes.nextInt(choices.size()));
        HttpRequest request =
            HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/batch"))
                .timeout(Duration.ofSeconds(10))
                .POST(HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(calls)))
                .build();
        JsonNode answers = JSON.readTree(http.send(request, BodyHandlers.ofByteArray()).body());
        if (!answers.findValuesAsText("status").contains("retry")) {
          assertThat(answers).hasSameSizeAs(calls);
          return answers;
        }
        failures.add(Instant.now() + " " + port + ": " + answers.findPath("error"));
      } catch (IOException unanswered) {
        failures.add(Instant.now() + " " + unanswered);
        // The same IDs go to another worker.
      } catch (InterruptedException timedOut) {
        throw new IllegalStateException(timedOut);
      }
      Await.pause();
    }
  }

  private String newId() {
    return Long.toHexString(ids.nextLong());
  }
}
