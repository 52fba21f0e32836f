package baton.engine.scheduler.origin;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.batch.ClientRequest;
import baton.engine.batch.RequestAnswer;
import baton.engine.batch.Submission;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.state.BytesKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Lets identical reads share one run. A read may join another only until that has left its shard,
 * since its position must be asked for after every client that shares it has arrived. Those that
 * come later share the next run, which begins when that one is answered, or has taken too long. So
 * the runs of a hot page do not grow with its readers. Its gain is in journal page 263.
 */
public final class SharedReads {

  private static final class Group implements ClientRequest {
    final BytesKey call;
    final List<ClientRequest> members = new ArrayList<>(1);

    /** The reads that wait for the next run, or null. */
    Group next;

    // Set when it begins.
    long turn;
    long patienceEndNanos;

    Group(BytesKey call) {
      this.call = call;
    }

    @Override
    public Submission submission() {
      return members.getFirst().submission();
    }

    @Override
    public long client() {
      return members.getFirst().client();
    }

    @Override
    public boolean isAwaited() {
      return members.stream().anyMatch(ClientRequest::isAwaited);
    }

    @Override
    public long maxWaitMillis() {
      return members.getFirst().maxWaitMillis();
    }
  }

  private final long patienceNanos;
  private final ObjLongConsumer<ClientRequest> origin;
  private final SchedulerCounters counters;

  /** The runs that later reads wait for, in the order that they began. */
  private final LinkedHashMap<BytesKey, Group> awaited = new LinkedHashMap<>();

  private long turn;
  private int runCount;
  private int memberCount;

  /** {@code origin} is given what must run, and the time. */
  public SharedReads(
      int patienceMillis, ObjLongConsumer<ClientRequest> origin, SchedulerCounters counters) {
    patienceNanos = 1_000_000L * patienceMillis;
    this.origin = origin;
    this.counters = counters;
  }

  public void submit(ClientRequest request, long nowNanos) {
    if (!(request.submission() instanceof Submission.Call call && call.isRead())) {
      origin.accept(request, nowNanos);
      return;
    }
    memberCount++;
    BytesKey bytes = new BytesKey(call.call());
    Group running = awaited.get(bytes);
    Group group =
        running == null ? new Group(bytes) : hasLeft(running) ? nextAfter(running) : running;
    counters.incrementIf(!group.members.isEmpty(), SchedulerCounter.SHARED_READS);
    group.members.add(request);
    if (running == null) {
      begin(group, nowNanos);
    }
  }

  /** Returns an answer for each client that the given ones stand for. */
  public List<RequestAnswer> fanOut(List<RequestAnswer> answers, long nowNanos) {
    if (runCount == 0) {
      return answers;
    }
    List<RequestAnswer> all = new ArrayList<>(answers.size());
    for (RequestAnswer answer : answers) {
      if (answer.request() instanceof Group group) {
        runCount--;
        memberCount -= group.members.size();
        group.members.forEach(member -> all.add(new RequestAnswer(member, answer.reply())));
        stopAwaiting(group, nowNanos);
      } else {
        all.add(answer);
      }
    }
    return all;
  }

  /** Call it before the shard sends anything. Returns when to call it again at the latest. */
  public long advance(long nowNanos) {
    while (!awaited.isEmpty() && awaited.firstEntry().getValue().patienceEndNanos <= nowNanos) {
      stopAwaiting(awaited.firstEntry().getValue(), nowNanos);
    }
    turn++;
    require(runCount > 0 || memberCount == 0, "a read waits only for a run");
    return awaited.isEmpty()
        ? ActorContext.NEVER
        : awaited.firstEntry().getValue().patienceEndNanos;
  }

  private boolean hasLeft(Group running) {
    return running.turn < turn;
  }

  private static Group nextAfter(Group running) {
    running.next = running.next == null ? new Group(running.call) : running.next;
    return running.next;
  }

  private void stopAwaiting(Group running, long nowNanos) {
    if (awaited.remove(running.call, running) && running.next != null) {
      begin(running.next, nowNanos);
      running.next = null;
    }
  }

  private void begin(Group group, long nowNanos) {
    runCount++;
    group.turn = turn;
    group.patienceEndNanos = nowNanos + patienceNanos;
    awaited.put(group.call, group);
    origin.accept(group, nowNanos);
  }
}
