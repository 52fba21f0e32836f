package baton.engine.async.origin;

import baton.engine.batch.ClientRequest;
import baton.engine.batch.RequestAnswer;
import baton.engine.batch.Submission;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets identical reads share one run. A read may join another only until that has left its shard,
 * since its position must be asked for after every client that shares it has arrived.
 */
public final class SharedReads {

  private static final class Group implements ClientRequest {
    final List<ClientRequest> members = new ArrayList<>(1);

    @Override
    public Submission submission() {
      return members.getFirst().submission();
    }
  }

  private final Map<ByteBuffer, Group> joinable = new HashMap<>();
  private int groupCount;
  private int memberCount;

  /**
   * Returns what must run for this request, or null if it shares a run that was returned before.
   */
  public ClientRequest add(ClientRequest request) {
    if (!(request.submission() instanceof Submission.Call call && call.isRead())) {
      return request;
    }
    Group group = joinable.computeIfAbsent(ByteBuffer.wrap(call.call()), _ -> new Group());
    group.members.add(request);
    memberCount++;
    if (group.members.size() > 1) {
      return null;
    }
    groupCount++;
    return group;
  }

  /** Call it before the shard sends anything. */
  public void closeGroups() {
    joinable.clear();
  }

  /** Returns an answer for each client that the given ones stand for. */
  public List<RequestAnswer> fanOut(List<RequestAnswer> answers) {
    if (groupCount == 0) {
      return answers;
    }
    List<RequestAnswer> all = new ArrayList<>(answers.size());
    for (RequestAnswer answer : answers) {
      if (answer.request() instanceof Group group) {
        groupCount--;
        memberCount -= group.members.size();
        group.members.forEach(member -> all.add(new RequestAnswer(member, answer.reply())));
      } else {
        all.add(answer);
      }
    }
    return all;
  }

  /** The unanswered reads that have no run of their own. */
  public int followerCount() {
    return memberCount - groupCount;
  }
}
