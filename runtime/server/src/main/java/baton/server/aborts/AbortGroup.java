package baton.server.aborts;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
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
    String workflow, String error, long count, long lastMillis, List<AbortedRequest> requests) {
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

  void writeTo(ByteWriter out) {
    out.writeString(workflow).writeString(error).writeLong(count).writeLong(lastMillis);
    out.writeUnsigned(requests.size());
    requests.forEach(request -> request.writeTo(out));
  }

  static AbortGroup readFrom(ByteReader in) {
    List<AbortedRequest> requests = new ArrayList<>();
    AbortGroup group =
        new AbortGroup(in.readString(), in.readString(), in.readLong(), in.readLong(), requests);
    for (int left = in.readCount(); left > 0; left--) {
      requests.add(AbortedRequest.readFrom(in));
    }
    return group;
  }
}
