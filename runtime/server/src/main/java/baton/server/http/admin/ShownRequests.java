package baton.server.http.admin;

import baton.server.aborts.AbortedRequest;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * The aborted requests that operators were last shown. A busy workflow replaces its recent aborts
 * within milliseconds, long before anyone has asked for the trace of one.
 */
final class ShownRequests {
  private static final int MAX_KEPT = 100;

  private final LinkedHashMap<String, AbortedRequest> byId = new LinkedHashMap<>();

  synchronized void addAll(List<AbortedRequest> requests) {
    requests.forEach(request -> byId.putLast(request.id(), request));
    while (byId.size() > MAX_KEPT) {
      byId.pollFirstEntry();
    }
  }

  /** Null if it is not among them. */
  synchronized AbortedRequest find(String requestId) {
    return byId.get(requestId);
  }
}
