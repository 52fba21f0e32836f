package baton.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;

/** The final reply to a request that ran, whether it committed, aborted or only read. */
public record Reply(JsonNode json) {
  public String id() {
    return json.get("id").asText();
  }

  public boolean isCommitted() {
    return json.get("status").asText().equals("committed");
  }

  /** Whether its workflow is read-only, so that it was not logged. */
  public boolean isRead() {
    return json.get("status").asText().equals("read");
  }

  /** Whether the workflow returned, and did not throw. */
  public boolean hasResult() {
    return !json.has("error");
  }

  /** Its place in the one serial order. A read has none. */
  public long position() {
    if (isRead()) {
      throw new IllegalStateException("a read has no position; see asOf()");
    }
    return json.get("position").asLong();
  }

  /** The position through which it has seen the serial order. */
  public long asOf() {
    return json.get(isRead() ? "asOf" : "position").asLong();
  }

  public Instant time() {
    return Instant.ofEpochMilli(json.get("time").asLong());
  }
}
