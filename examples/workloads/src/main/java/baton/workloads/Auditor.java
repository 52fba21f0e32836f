package baton.workloads;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Remembers what one driver was told, to compare it with the state afterwards. */
public interface Auditor {
  /** A call that reads state back, and what enters its result in the books. */
  record Reading(WorkloadCall call, Consumer<JsonNode> enter) {}

  /** A read-only call during the load, and the results that are as new as every receipt so far. */
  record View(WorkloadCall call, LongPredicate isFresh) {}

  /**
   * Takes the result of a committed request, once, on any thread.
   *
   * @return whether it counts as sold
   */
  boolean committed(long index, WorkloadCall call, JsonNode result);

  /** The same, for the result that begins at the parser's current token. It reads all of that. */
  default boolean committed(long index, WorkloadCall call, JsonParser result) throws IOException {
    return committed(index, call, result.<JsonNode>readValueAsTree());
  }

  /** Any thread may ask for a view at about the time of that request. The number picks its page. */
  default View nextView(long index, long number) {
    throw new UnsupportedOperationException("this workload has no views");
  }

  /**
   * Enters what the receipts promise, and returns the readings that enter what is found. Call it
   * when every share has all its answers. The books of all shares, added up, must then balance.
   *
   * @param sent the index of every request that any share may have sent
   */
  Stream<Reading> audit(AuditSums books, LongStream sent);
}
