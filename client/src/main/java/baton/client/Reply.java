package baton.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;

/** The final reply to a request that ran, whether it committed or aborted. */
public record Reply(JsonNode json) {
  public String id() {
    return json.get("id").asText();
  }

  public boolean isCommitted() {
    return json.get("status").asText().equals("committed");
  }

  /** Its place in the one serial order. */
  public long position() {
    return json.get("position").asLong();
  }

  public Instant time() {
    return Instant.ofEpochMilli(json.get("time").asLong());
  }
}
