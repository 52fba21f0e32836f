import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reads a record (see client/History.java) from standard input, and checks it against the promises.
 */
public final class Judge {
  /** These workflows break a rule or a limit, which plain Java does not notice. */
  private static final Map<String, String> BATON_ABORTS =
      Map.of("jam", "baton.Unsupported", "hoard", "baton.LimitExceeded");

  /** Only `baton dev` may add a trace to an abort. */
  private static final boolean IS_DEV = Boolean.getBoolean("dev");

  private static final class Request {
    String call;
    String reply;
    long sentNanos;
    long answeredNanos = Long.MAX_VALUE;
    long position;
    long lastDeniedNanos = -1;
  }

  private final Map<String, Request> requests = new HashMap<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<String, Long> broken = new TreeMap<>();
  private final Set<Long> draws = new HashSet<>();

  public static void main(String[] arguments) throws Exception {
    Judge judge = new Judge();
    judge.read(new BufferedReader(new InputStreamReader(System.in), 1 << 20));
    List<Request> serial = judge.inPositionOrder();
    judge.checkRealTime(serial);
    judge.replay(serial, new SerialRun(Path.of(arguments[0])));
    judge.counts.forEach((what, count) -> System.out.printf("%,12d %s%n", count, what));
    System.out.println(judge.broken.isEmpty() ? "PASSED" : "FAILED " + judge.broken);
    System.exit(judge.broken.isEmpty() ? 0 : 1);
  }

  private void require(boolean holds, String rule, Object... evidence) {
    if (!holds && broken.merge(rule, 1L, Long::sum) <= 3) {
      System.out.println(rule + ": " + Arrays.toString(evidence));
    }
  }

  private void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  private void read(BufferedReader record) throws IOException {
    boolean isFinished = false;
    for (String line; (line = record.readLine()) != null; ) {
      String[] field = line.split("\t");
      switch (field[0]) {
        case "call" -> {
          Request request = new Request();
          request.sentNanos = Long.parseLong(field[2]);
          request.call = field[3];
          requests.put(field[1], request);
        }
        case "reply" ->
            heard(
                field[1],
                Long.parseLong(field[2]),
                Long.parseLong(field[3]),
                field[4],
                Integer.parseInt(field[5]),
                field[6]);
        case "doubt" -> count("attempts with a 503 or no reply", Long.parseLong(field[1]));
        case "end" -> isFinished = true;
        default -> {}
      }
    }
    require(isFinished, "unfinished");
  }

  private void heard(
      String id, long sentNanos, long receivedNanos, String way, int http, String text)
      throws IOException {
    count("replies by " + way, 1);
    JsonNode reply = SerialRun.JSON.readTree(text);
    Request request = requests.get(id);
    int refusal =
        switch (way) {
          case "conflict" -> 409;
          case "no-token" -> 401;
          case "admin-token" -> 403;
          case "unfit" -> 400;
          default -> way.equals("lookup") && (http == 404 || request == null) ? 404 : 0;
        };
    if (refusal != 0) {
      require(
          http == refusal && reply.path("status").asText().equals("rejected"),
          "refusal",
          id,
          way,
          http,
          text);
      if (refusal == 404 && request != null) {
        request.lastDeniedNanos = Math.max(request.lastDeniedNanos, sentNanos);
      }
      return;
    }
    int fitting =
        Map.of("committed", 200, "aborted", 422).getOrDefault(reply.path("status").asText(), -1);
    boolean isAnswer =
        fitting > 0 && (http == 0 || http == fitting) && id.equals(reply.path("id").asText());
    require(isAnswer, "form", id, way, http, text);
    if (isAnswer) {
      require(
          request.reply == null || request.reply.equals(text),
          "first-reply",
          request.reply,
          way,
          text);
      request.reply = text;
      request.position = reply.get("position").asLong();
      request.answeredNanos = Math.min(request.answeredNanos, receivedNanos);
    }
  }

  private List<Request> inPositionOrder() {
    for (Request request : requests.values()) {
      require(request.reply != null, "unanswered", request.call);
      require(request.lastDeniedNanos < request.answeredNanos, "forgotten", request.reply);
    }
    count("requests", requests.size());
    return requests.values().stream()
        .filter(request -> request.reply != null)
        .sorted(Comparator.comparingLong(request -> request.position))
        .toList();
  }

  private void checkRealTime(List<Request> serial) {
    Request lastSent = serial.getFirst();
    long position = -1;
    for (Request request : serial) {
      require(
          request.position > position && request.position < 1L << 53, "position", request.reply);
      require(
          lastSent.sentNanos < request.answeredNanos, "real-time", lastSent.reply, request.reply);
      position = request.position;
      lastSent = request.sentNanos > lastSent.sentNanos ? request : lastSent;
    }
  }

  private void replay(List<Request> serial, SerialRun plain) throws Exception {
    Map<Long, Long> requestsByTime = new HashMap<>();
    long before = 0;
    for (Request request : serial) {
      JsonNode call = SerialRun.JSON.readTree(request.call);
      JsonNode reply = SerialRun.JSON.readTree(request.reply);
      long millis = reply.get("time").asLong();
      require(millis >= before, "time", before, reply);
      before = millis;
      requestsByTime.merge(millis, 1L, Long::sum);
      count("requests " + reply.get("status").asText(), 1);
      JsonNode draw = reply.path("result").path("draw");
      require(draw.isMissingNode() || draws.add(draw.asLong()), "random", reply);
      if (IS_DEV && reply.get("error") instanceof ObjectNode error) {
        error.remove("trace");
      }
      JsonNode expected = plain.run(call, reply);
      String abort = expected.has("type") ? null : BATON_ABORTS.get(call.get("method").asText());
      if (abort != null) {
        count("requests aborted by " + abort, 1);
        require(reply.path("error").path("type").asText().equals(abort), "own-abort", call, reply);
      } else {
        require(
            expected.equals(reply.get(expected.has("type") ? "error" : "result")),
            "serial",
            call,
            reply,
            expected);
      }
    }
    requestsByTime
        .values()
        .forEach(
            size ->
                count(
                    "requests that share their time with 1,000 or more", size >= 1000 ? size : 0));
  }
}
