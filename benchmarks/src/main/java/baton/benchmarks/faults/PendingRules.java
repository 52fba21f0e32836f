package baton.benchmarks.faults;

import baton.EffectIds;
import baton.benchmarks.faults.Checker.Violation;
import baton.steps.PendingEffect;
import baton.testkit.Testkit;
import baton.testkit.json.Json;
import baton.testkit.state.IndexText;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Watches the serial run for what replies cannot show: a timer or an effect that was lost, an
 * effect that no committed transaction sent, and an answer that nobody gave.
 */
final class PendingRules {
  private final Testkit oracle;
  private final Consumer<Violation> violations;
  private final long settledPosition;

  /** What receivers got and the run has not yet sent, by the position in the effect's ID. */
  private final Map<Long, Set<JsonNode>> unsentEvents = new TreeMap<>();

  /** Has every delivered effect, even one that was given no answer. */
  private final Map<String, List<JsonNode>> answersByEffect = new HashMap<>();

  private final Set<String> deliveredTypes = new HashSet<>();

  /** The entities whose latest wake aborted, which may wait for minutes for the next. */
  private final Set<String> backingOff = new HashSet<>();

  private final Map<String, Instant> awaitedWakes = new TreeMap<>();
  private final Map<String, String> undeliveredSenders = new TreeMap<>();
  private boolean hasSettled;
  private Instant lastTime = Instant.EPOCH;

  PendingRules(Testkit oracle, History history, Consumer<Violation> violations) {
    this.oracle = oracle;
    this.violations = violations;
    settledPosition = history.settledPosition();
    hasSettled = settledPosition == History.NONE;
    for (JsonNode delivery : history.deliveries()) {
      JsonNode event = delivery.path("event");
      String id = event.path("id").asText();
      unsentEvents.computeIfAbsent(EffectIds.positionOf(id), _ -> new HashSet<>()).add(event);
      deliveredTypes.add(event.path("type").asText());
      List<JsonNode> answers = answersByEffect.computeIfAbsent(id, _ -> new ArrayList<>());
      if (delivery.has("answer")) {
        answers.add(delivery.get("answer"));
      }
    }
  }

  /** Call it before the run takes the wake or the answer in that line of the feed. */
  void arrived(JsonNode line, boolean isCommitted) {
    String entity = line.path("entity").asText();
    if (!line.has("effect")) {
      awaitedWakes.remove(entity);
      if (isCommitted) {
        backingOff.remove(entity);
      } else {
        backingOff.add(entity);
      }
    } else if (!answersByEffect.isEmpty()
        && answersByEffect.getOrDefault(line.get("effect").asText(), List.of()).stream()
            .noneMatch(given -> isSame(given, line.path("answer").toString()))) {
      broken(Promise.EFFECTS, "no receiver gave this answer: " + line);
    }
  }

  /** Call it after each transaction, while the effects that it sent are still pending. */
  void ran(long position, long timeMillis) {
    for (JsonNode event : unsentEvents.getOrDefault(position, Set.of())) {
      if (oracle.pendingEffects(event.path("subject").asText()).stream()
          .noneMatch(sent -> describes(event, sent))) {
        broken(Promise.EFFECTS, "the transaction at its position did not send " + event);
      }
    }
    unsentEvents.remove(position);
    lastTime = Instant.ofEpochMilli(timeMillis);
    if (!hasSettled && position >= settledPosition) {
      hasSettled = true;
      oracle.state().keySet().stream()
          .filter(name -> !IndexText.isName(name))
          .forEach(entity -> noteWhatIsDue(entity, timeMillis));
    }
  }

  /** Call it after each read, which may move the serial run's time as a transaction does. */
  void read(long timeMillis) {
    lastTime = Instant.ofEpochMilli(Math.max(lastTime.toEpochMilli(), timeMillis));
  }

  /** Call it if the run has reached the end of the history. */
  void finish() {
    unsentEvents.values().stream()
        .flatMap(Set::stream)
        .forEach(event -> broken(Promise.EFFECTS, "no transaction has the position of " + event));
    awaitedWakes.forEach(
        (entity, due) -> {
          // A run whose condition holds is due at whatever time it is asked.
          if (oracle
              .dueTime(entity)
              .filter(still -> oracle.isRun(entity) ? !still.isAfter(lastTime) : still.equals(due))
              .isPresent()) {
            broken(Promise.TIMERS, entity + " was due at " + due + ", and was never woken");
          }
        });
    undeliveredSenders.forEach(
        (id, entity) -> broken(Promise.EFFECTS, id + " of " + entity + " was never delivered"));
  }

  private void noteWhatIsDue(String entity, long timeMillis) {
    oracle
        .dueTime(entity)
        .filter(due -> due.toEpochMilli() <= timeMillis && !backingOff.contains(entity))
        .ifPresent(due -> awaitedWakes.put(entity, due));
    // An effect of a class that no receiver has seen may have no URL, and then it rightly waits.
    oracle.pendingEffects(entity).stream()
        .filter(sent -> deliveredTypes.contains(sent.name()))
        .filter(sent -> !answersByEffect.containsKey(sent.id()))
        .forEach(sent -> undeliveredSenders.put(sent.id(), entity));
  }

  private static boolean describes(JsonNode event, PendingEffect sent) {
    return sent.id().equals(event.path("id").asText())
        && sent.name().equals(event.path("type").asText())
        && isSame(event.path("data"), sent.json());
  }

  private static boolean isSame(JsonNode value, String json) {
    return !value.isMissingNode() && Json.sameValue(Json.parse(value.toString()), Json.parse(json));
  }

  private void broken(Promise promise, String evidence) {
    violations.accept(new Violation(Set.of(promise), evidence));
  }
}
