package baton.client;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;

/**
 * What a run was doing at one position.
 *
 * @param <R> what its {@code run()} returns
 */
public final class RunState<R> {
  /** The stages of a run. */
  public enum Stage {
    NEW,
    WAITING,
    DONE,
    CANCELLED,
    /** The application deleted it while this client waited for its end. */
    DELETED
  }

  private final JsonNode json;
  private final Stage stage;
  private final Class<?> runClass;
  private final JavaType resultType;

  RunState(JsonNode json, Class<?> runClass, JavaType resultType) {
    this.json = json;
    this.runClass = runClass;
    this.resultType = resultType;
    stage = Stage.valueOf(json.path("state").asText().toUpperCase(Locale.ROOT));
  }

  public Stage stage() {
    return stage;
  }

  public boolean hasEnded() {
    return stage != Stage.NEW && stage != Stage.WAITING;
  }

  /** The name of its present wait, or null. */
  public String waitingAt() {
    return json.path("at").textValue();
  }

  /** The position through which this has seen the serial order. */
  public long asOf() {
    return json.path("asOf").asLong();
  }

  /**
   * What {@code run()} returned. It is read from its JSON alone, as with {@link Call#returning}.
   *
   * @throws IllegalStateException unless it is done, or if the JSON does not fit this client's
   *     class
   */
  @SuppressWarnings("unchecked") // The type came from the class that R came from.
  public R result() {
    if (stage != Stage.DONE) {
      throw new IllegalStateException("the run has no result: " + json);
    }
    try {
      return (R) ResultReader.resultOf(json, resultType, runClass, false);
    } catch (RuntimeException unfit) {
      throw new IllegalStateException(
          "the run is done, but its result cannot be read as " + resultType.toCanonical(), unfit);
    }
  }

  /** As the worker sent it. */
  public JsonNode json() {
    return json;
  }

  @Override
  public String toString() {
    return json.toString();
  }
}
