package baton.server.http.calls;

import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;
import baton.steps.calls.JsonInput;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Reads the body of a batch. A bad entry is refused alone, but broken JSON refuses them all.
 *
 * <p>Arguments are encoded as they stream by if the workflow was named before them, as it nearly
 * always is. Otherwise they are read a second time once the entry is complete.
 */
final class BatchReader {
  static final int MAX_ENTRIES = 10_000;

  private static final int CHARGE_EVERY_BYTES = 1 << 20;
  private static final Refusal TOO_LARGE =
      new Refusal(Refusal.Kind.TOO_LARGE, "the arguments or the key are over 1 MB");

  private final Catalogue catalogue;
  private final HttpExchange exchange;
  private final JsonParser json;
  private final Utf8Offsets offsets;

  private BatchReader(Catalogue catalogue, HttpExchange exchange, JsonParser json) {
    this.catalogue = catalogue;
    this.exchange = exchange;
    this.json = json;
    offsets = new Utf8Offsets(exchange.body());
  }

  /** Charges the calls to the exchange as it goes, since they may be larger than their JSON. */
  static List<CallEntry> read(Catalogue catalogue, HttpExchange exchange, IntPredicate isWanted) {
    return JsonInput.read(
        exchange.body(),
        0,
        exchange.bodyLength(),
        "the batch",
        json -> new BatchReader(catalogue, exchange, json).entries(isWanted));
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
      if (draft.className != null && draft.method != null) {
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
    byte[] call = draft.call != null ? draft.call : encode(draft);
    if (draft.id == null && !catalogue.isRead(call)) {
      throw RequestIds.INVALID;
    }
    return CallEntry.of(draft.id, call, catalogue);
  }

  private byte[] encode(Draft draft) {
    return catalogue.encode(
        draft.className,
        draft.key,
        draft.method,
        exchange.body(),
        draft.argumentsStart,
        draft.argumentsLength);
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
    Refusal fault;
  }
}
