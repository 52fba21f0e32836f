package baton.server.http.calls;

import baton.engine.batch.Submission;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;
import baton.steps.calls.Exactness;
import baton.steps.calls.JsonInput;
import baton.steps.calls.UnorderedArrays;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * Reads the body of a batch. A bad entry is refused alone, but broken JSON refuses them all.
 *
 * <p>Arguments are encoded as they stream by if the workflow was named before them, as it nearly
 * always is. Otherwise they are read a second time once the entry is complete.
 *
 * <p>A parser cannot go on past one of its limits. The {@link BatchOutline} is read instead then,
 * and each entry's arguments get a parser of their own.
 */
final class BatchReader {
  static final int MAX_ENTRIES = 10_000;

  private static final int CHARGE_EVERY_BYTES = 1 << 20;
  private static final Refusal TOO_LARGE =
      new Refusal(Refusal.Kind.TOO_LARGE, "the arguments or the key are over 1 MB");

  private final Catalogue catalogue;

  /** It decides whether digests count, or a reading by an earlier jar would hide a conflict. */
  private final Catalogue running;

  private final HttpExchange exchange;
  private final JsonParser json;
  private final Utf8Offsets offsets;
  private final UnaryOperator<UnorderedArrays> unordered;
  private final boolean readsOutline;

  private BatchReader(
      Catalogue catalogue,
      Catalogue running,
      HttpExchange exchange,
      UnaryOperator<UnorderedArrays> unordered,
      byte[] text,
      JsonParser json) {
    this.catalogue = catalogue;
    this.running = running;
    this.exchange = exchange;
    this.unordered = unordered;
    this.json = json;
    offsets = new Utf8Offsets(text);
    readsOutline = text != exchange.body();
  }

  /** Charges the calls to the exchange as it goes, since they may be larger than their JSON. */
  static List<CallEntry> read(
      Catalogue catalogue,
      Catalogue running,
      HttpExchange exchange,
      UnaryOperator<UnorderedArrays> unordered,
      IntPredicate isWanted) {
    try {
      return read(catalogue, running, exchange, unordered, isWanted, exchange.body());
    } catch (PastALimit _) {
      exchange.hold(exchange.bodyLength());
      byte[] outline = BatchOutline.of(exchange.body(), exchange.bodyLength());
      return read(catalogue, running, exchange, unordered, isWanted, outline);
    }
  }

  private static List<CallEntry> read(
      Catalogue catalogue,
      Catalogue running,
      HttpExchange exchange,
      UnaryOperator<UnorderedArrays> unordered,
      IntPredicate isWanted,
      byte[] text) {
    return JsonInput.read(
        text,
        0,
        exchange.bodyLength(),
        "the batch",
        json -> {
          BatchReader reader = new BatchReader(catalogue, running, exchange, unordered, text, json);
          try {
            return reader.entries(isWanted);
          } catch (JsonProcessingException e) {
            if (reader.readsOutline || !JsonInput.mayRefuseValidJson(e)) {
              throw e;
            }
            throw new PastALimit(e);
          }
        });
  }

  private List<CallEntry> entries(IntPredicate isWanted) throws IOException {
    if (json.nextToken() != JsonToken.START_ARRAY) {
      throw Refusal.malformed("a batch must be a JSON array");
    }
    List<CallEntry> entries = new ArrayList<>();
    long unchargedBytes = 0;
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (entries.size() == MAX_ENTRIES) {
        throw new Refusal(Refusal.Kind.TOO_LARGE, "a batch has at most 10,000 entries");
      }
      if (!isWanted.test(entries.size())) {
        json.skipChildren();
        entries.add(null);
        continue;
      }
      CallEntry entry = entry();
      entries.add(entry);
      unchargedBytes += entry.call() == null ? 0 : entry.call().call().length;
      if (unchargedBytes > CHARGE_EVERY_BYTES) {
        exchange.hold(unchargedBytes);
        unchargedBytes = 0;
      }
    }
    exchange.hold(unchargedBytes);
    return entries;
  }

  private CallEntry entry() throws IOException {
    if (json.currentToken() != JsonToken.START_OBJECT) {
      json.skipChildren();
      return CallEntry.refused(null, Refusal.malformed("an entry must be a JSON object"));
    }
    Draft draft = new Draft();
    for (String field; (field = json.nextFieldName()) != null; ) {
      json.nextToken();
      switch (field) {
        case "id" -> draft.id = text(field, draft);
        case "class" -> draft.className = naming(field, draft);
        case "key" -> draft.key = naming(field, draft);
        case "method" -> draft.method = naming(field, draft);
        case "args" -> arguments(draft);
        case "unordered" -> unordered(draft);
        case "exact" -> exact(draft);
        case "description" -> draft.description = text(field, draft);
        case "digests" -> draft.digests = text(field, draft);
        default -> json.skipChildren();
      }
    }
    try {
      return finish(draft);
    } catch (BadCall e) {
      return draft.id == null ? refuse(draft, Refusal.of(e)) : CallEntry.mismatch(draft.id, e);
    } catch (Refusal e) {
      return refuse(draft, e);
    }
  }

  private static CallEntry refuse(Draft draft, Refusal refusal) {
    return CallEntry.refused(RequestIds.isValid(draft.id) ? draft.id : null, refusal);
  }

  /** A field that helps to name the workflow spoils whatever was encoded before it. */
  private String naming(String field, Draft draft) throws IOException {
    draft.call = null;
    return text(field, draft);
  }

  private String text(String field, Draft draft) throws IOException {
    if (json.currentToken() == JsonToken.VALUE_STRING) {
      return json.getText();
    }
    if (json.currentToken() != JsonToken.VALUE_NULL) {
      draft.fault = Refusal.malformed("'" + field + "' must be a string");
      json.skipChildren();
    }
    return null;
  }

  private void arguments(Draft draft) throws IOException {
    if (!json.currentToken().isStructStart()) {
      draft.fault = Refusal.malformed("'args' must be a JSON array or object");
      return;
    }
    JsonStreamContext entry = json.getParsingContext().getParent();
    draft.argumentsStart = offset();
    draft.call = null;
    try {
      if (!readsOutline && draft.className != null && draft.method != null) {
        draft.call = catalogue.encodeInPlace(draft.className, draft.key, draft.method, json);
      }
    } catch (BadCall e) {
      draft.call = null; // A key may still follow. If none does, the second reading fails alike.
    }
    while (json.getParsingContext() != entry) {
      json.nextToken();
    }
    draft.argumentsLength = offset() + 1 - draft.argumentsStart;
  }

  private void unordered(Draft draft) throws IOException {
    if (json.currentToken() != JsonToken.START_ARRAY) {
      draft.fault = Refusal.malformed("'unordered' must be an array of JSON pointers");
      json.skipChildren();
      return;
    }
    Set<String> pointers = new HashSet<>();
    int start = offset();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      String pointer = text("unordered[]", draft);
      if (offset() - start <= CallRoutes.MAX_CALL_BYTES) {
        pointers.add(pointer); // The order of any further arrays counts, as if they were not named.
      }
    }
    draft.unordered = UnorderedArrays.at(pointers);
  }

  private void exact(Draft draft) throws IOException {
    if (json.currentToken().isBoolean() || Exactness.DESCRIBED.equals(json.getText())) {
      draft.exact = json.getText();
    } else {
      draft.fault = Refusal.malformed("'exact' must be true, false or \"described\"");
      json.skipChildren();
    }
  }

  private int offset() {
    return offsets.byteOffsetOf(json.currentTokenLocation().getCharOffset());
  }

  private CallEntry finish(Draft draft) {
    if (draft.fault != null) {
      throw draft.fault;
    } else if (draft.id != null && !RequestIds.isValid(draft.id)) {
      throw RequestIds.INVALID;
    } else if (draft.className == null || draft.method == null) {
      throw Refusal.malformed("an entry needs a 'class' and a 'method'");
    } else if (draft.argumentsLength > CallRoutes.MAX_CALL_BYTES
        || (draft.key != null && draft.key.length() > CallRoutes.MAX_CALL_BYTES)) {
      throw TOO_LARGE;
    }
    exchange.rights.requireCall(draft.className, draft.method);
    exchange.requireOpenToUser(catalogue, draft.className, draft.method);
    draft.unordered = unordered.apply(draft.unordered);
    boolean isEncoded = draft.call != null && draft.unordered == UnorderedArrays.NONE;
    byte[] call = running.withDigests(isEncoded ? draft.call : encode(draft), draft.digests);
    if (draft.id == null && !catalogue.isRead(call)) {
      throw RequestIds.INVALID;
    }
    try {
      Exactness exactness = Exactness.of(draft.exact, draft.description);
      return CallEntry.of(exchange, draft.id, catalogue.mark(call, exactness), catalogue);
    } catch (BadCall e) {
      // Another client may have made this call, and a description is no part of its identity.
      Submission.Call retry = CallEntry.of(exchange, draft.id, call, catalogue).callIfTaken();
      return new CallEntry(draft.id, null, Refusal.of(e), draft.id != null, retry);
    }
  }

  private byte[] encode(Draft draft) {
    return catalogue.encode(
        draft.className,
        draft.key,
        draft.method,
        exchange.body(),
        draft.argumentsStart,
        draft.argumentsLength,
        draft.unordered);
  }

  /** What is known of an entry so far. */
  private static final class Draft {
    String id;
    String className;
    String key;
    String method;
    int argumentsStart;
    int argumentsLength;
    byte[] call;
    UnorderedArrays unordered = UnorderedArrays.NONE;
    String exact;
    String description;
    String digests;
    Refusal fault;
  }

  /** The parser has given up on a batch that may be valid JSON. */
  private static final class PastALimit extends RuntimeException {
    private static final long serialVersionUID = 1;

    PastALimit(JsonProcessingException cause) {
      super(cause);
    }
  }
}
