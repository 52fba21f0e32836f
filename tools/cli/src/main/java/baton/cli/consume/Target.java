package baton.cli.consume;

import baton.Records;
import baton.client.BatonClient;
import baton.client.Call;
import baton.client.Expired;
import baton.client.InDoubt;
import baton.client.Rejected;
import baton.client.Reply;
import baton.command.UsageException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** The workflow that consumes a topic. */
final class Target {
  /** A value of an index may take 4 KB. */
  private static final int MAX_ERROR_CHARACTERS = 500;

  /** The reasons for a rejection that a record can cause. */
  private static final Set<String> UNFIT = Set.of("malformed", "too_large");

  /** What came of a call. */
  sealed interface Answer {}

  /** It committed. */
  record Reached(boolean hasBegun, Place place, JsonNode failures) implements Answer {}

  /** It had no effect, and one of its records may be the reason. */
  record Failed(String error) implements Answer {}

  /** It may have run. */
  record Unanswered(String reason, boolean hasExpired) implements Answer {}

  private final BatonClient client;
  private final String className;
  private final String method;
  private final String topic;
  private final String topicId;

  /** The code of compiler version 3 stores no epoch, and refuses a call that has one. */
  private volatile boolean storesEpochs;

  Target(BatonClient client, String className, String method, String topic, String topicId) {
    this.client = client;
    this.className = className;
    this.method = method;
    this.topic = topic;
    this.topicId = topicId;
  }

  /** The future fails with a {@link UsageException} if no other call could do better. */
  CompletableFuture<Answer> send(
      Records.Action action,
      int partition,
      Place from,
      Place to,
      List<Pending> sent,
      String error) {
    return send(callOf(action, partition, from, to, sent, error));
  }

  /** Sending a call again repeats its ID, and so gets its first reply. */
  CompletableFuture<Answer> send(Call<?> call) {
    return client
        .submitForReply(call)
        .handle((reply, failure) -> reply == null ? answerTo(failure) : answerOf(reply));
  }

  /** A call that changes nothing, and gives the partition's place. */
  Call<?> newPlaceQuery(int partition) {
    Place noFailures = Place.at(Long.MAX_VALUE);
    return callOf(Records.Action.LIST, partition, noFailures, noFailures, List.of(), null);
  }

  private Call<?> callOf(
      Records.Action action,
      int partition,
      Place from,
      Place to,
      List<Pending> sent,
      String error) {
    ArrayNode arguments = JsonNodeFactory.instance.arrayNode();
    ObjectNode records = arguments.addObject();
    records.put("action", action.name()).put("topic", topic).put("topicId", topicId);
    records.put("partition", partition).put("from", from.offset()).put("to", to.offset());
    if (storesEpochs) {
      records.put("fromEpoch", from.epoch()).put("toEpoch", to.epoch());
    }
    records.put("error", error == null ? null : shortened(error));
    ArrayNode entries = records.putArray("entries");
    sent.forEach(each -> entries.addRawValue(new RawValue(each.entry())));
    return Call.named(className, null, method, arguments);
  }

  /** Waits for a call without records, which must commit within the client's deadline. */
  Reached ask(Records.Action action, int partition, long from) {
    return insist(
        action,
        partition,
        Place.at(from),
        Place.at(from),
        null,
        silence -> {
          throw new UsageException(silence);
        });
  }

  /** Repeats a call without records until it has committed, and tells of each silence. */
  Reached insist(
      Records.Action action,
      int partition,
      Place from,
      Place to,
      String error,
      Consumer<String> silences) {
    while (true) {
      switch (await(send(action, partition, from, to, List.of(), error))) {
        case Reached reached -> {
          return reached;
        }
        case Failed(String reason) -> throw refusal(reason);
        case Unanswered(String reason, _) -> silences.accept("There was " + reason + ".");
      }
    }
  }

  static Answer await(CompletableFuture<Answer> answer) {
    try {
      return answer.join();
    } catch (CompletionException failed) {
      throw failed.getCause() instanceof RuntimeException cause ? cause : failed;
    }
  }

  /** For a call that has failed though it had no records. */
  UsageException refusal(String error) {
    return new UsageException(
        "%s.%s must take only a Records, and return what its consume gives: %s."
            .formatted(className, method, error));
  }

  private Answer answerOf(Reply reply) {
    JsonNode result = reply.json().path("result");
    if (!reply.hasResult()) {
      JsonNode error = reply.json().path("error");
      return new Failed(error.path("type").asText() + ": " + error.path("message").asText(""));
    } else if (!reply.isCommitted() || !result.path("offset").isIntegralNumber()) {
      throw refusal("it gave no offset");
    }
    String knownId = result.path("topicId").textValue();
    if (knownId != null && !knownId.equals(topicId)) {
      throw new UsageException(
          "The consumer's offsets are those of another topic named %s. To begin this one, give consume a new name."
              .formatted(topic));
    }
    JsonNode epoch = result.path("epoch");
    storesEpochs = !epoch.isMissingNode();
    Place place = new Place(result.path("offset").asLong(), epoch.isInt() ? epoch.asInt() : null);
    return new Reached(knownId != null, place, result.path("failures"));
  }

  private static Answer answerTo(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return switch (cause) {
      case Rejected rejected when UNFIT.contains(rejected.reason()) ->
          new Failed(rejected.getMessage());
      case Rejected rejected ->
          throw new UsageException("A call was rejected: " + rejected.getMessage() + ".", rejected);
      case InDoubt _, Expired _ -> new Unanswered(cause.getMessage(), cause instanceof Expired);
      default -> throw new IllegalStateException(cause);
    };
  }

  private static String shortened(String error) {
    return error.length() <= MAX_ERROR_CHARACTERS
        ? error
        : error.substring(0, MAX_ERROR_CHARACTERS) + "…";
  }
}
