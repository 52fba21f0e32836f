package baton.server.aborts;

import baton.steps.bytes.Tag;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The aborts of one workflow with one class of exception.
 *
 * @param count replies, so a retry of an aborted request counts again
 * @param requests the newest first
 */
public record AbortGroup(
    @Tag(1) String workflow,
    @Tag(2) String error,
    @Tag(3) long count,
    @Tag(4) long lastMillis,
    @Tag(5) List<AbortedRequest> requests) {
  private static final int MAX_MERGED_REQUESTS = 20;

  /** Joins it with the same group of another worker. */
  AbortGroup plus(AbortGroup other) {
    Set<String> ids = new HashSet<>();
    List<AbortedRequest> newest =
        Stream.concat(requests.stream(), other.requests.stream())
            .filter(request -> ids.add(request.id()))
            .sorted(Comparator.comparingLong(AbortedRequest::position).reversed())
            .limit(MAX_MERGED_REQUESTS)
            .toList();
    return new AbortGroup(
        workflow, error, count + other.count, Math.max(lastMillis, other.lastMillis), newest);
  }
}
