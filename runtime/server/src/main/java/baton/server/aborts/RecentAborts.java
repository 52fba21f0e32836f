package baton.server.aborts;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * The last few aborts of each workflow and class of exception, so that a frequent refusal cannot
 * push out a rare bug. Any thread may use it.
 */
public final class RecentAborts {
  static final int MAX_GROUPS = 64;
  static final int MAX_IN_A_GROUP = 5;

  private record Name(String workflow, String error) {}

  private static final class Group {
    final ArrayDeque<AbortedRequest> newestFirst = new ArrayDeque<>();
    long count;
    long lastMillis;
  }

  /** In the order of their last aborts, since the one that has been quiet longest makes room. */
  private final LinkedHashMap<Name, Group> groups = new LinkedHashMap<>(MAX_GROUPS, 1, true);

  public void add(String workflow, Submission.Call call, SubmissionReply reply) {
    add(new Name(workflow, AbortError.typeOf(reply.body())), AbortedRequest.of(call, reply));
  }

  private synchronized void add(Name name, AbortedRequest request) {
    Group group = groups.computeIfAbsent(name, _ -> new Group());
    group.count++;
    group.lastMillis = Math.max(group.lastMillis, request.timeMillis());
    for (AbortedRequest kept : group.newestFirst) {
      if (kept.position() == request.position() && kept.id().equals(request.id())) {
        return; // A retry.
      }
    }
    group.newestFirst.addFirst(request);
    if (group.newestFirst.size() > MAX_IN_A_GROUP) {
      group.newestFirst.removeLast();
    }
    if (groups.size() > MAX_GROUPS) {
      groups.pollFirstEntry();
    }
  }

  /** Every group, with only those of its requests that are selected. */
  synchronized List<AbortGroup> list(AbortFilter filter) {
    return groups.entrySet().stream()
        .map(entry -> describe(entry.getKey(), entry.getValue(), filter))
        .toList();
  }

  private static AbortGroup describe(Name name, Group group, AbortFilter filter) {
    boolean isSelected = filter.includes(name.workflow, name.error);
    return new AbortGroup(
        name.workflow,
        name.error,
        group.count,
        group.lastMillis,
        isSelected ? List.copyOf(group.newestFirst) : List.of());
  }
}
