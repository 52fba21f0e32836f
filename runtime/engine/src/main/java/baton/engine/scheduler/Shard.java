package baton.engine.scheduler;

import baton.engine.batch.ClientRequest;
import baton.engine.batch.RequestAnswer;
import baton.engine.pending.PendingIndex;
import baton.engine.run.CrashMarker;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.BatchReport;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.origin.Lessons;
import baton.engine.scheduler.origin.RequestOrigin;
import baton.engine.scheduler.origin.SharedReads;
import baton.engine.scheduler.owner.ColdReads;
import baton.engine.scheduler.owner.HostedObject;
import baton.engine.scheduler.owner.KnownBusy;
import baton.engine.scheduler.owner.ObjectOwner;
import baton.engine.scheduler.owner.OwnerInbox;
import baton.engine.scheduler.owner.Visits;
import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.Topology;
import baton.engine.state.Overlay;
import baton.steps.RequestLog;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteSlice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntUnaryOperator;

/**
 * The actor that owns some partitions and admits some clients' requests. It has its own overlay,
 * runners and mailbox, so each shard may have a thread. Give it envelopes and submissions, and then
 * call {@link #advance}. Any of those may throw a {@link VisitFailure}, which ends the generation.
 */
public final class Shard {
  /**
   * What the caller must do now.
   *
   * @param answers are committed, as are the requests of the {@code logs}
   * @param part null unless a snapshot has been cut
   * @param wakeAtNanos when to call {@link #advance} again at the latest
   */
  public record Output(
      List<Envelope> envelopes,
      List<BatchReport> reports,
      List<RequestAnswer> answers,
      List<RequestLog> logs,
      ObjectOwner.Part part,
      long wakeAtNanos) {}

  /** What its heuristics have learnt. */
  public record Inheritance(Lessons lessons, List<HostedObject> hostedObjects) {}

  private static final int RESULTS_IN_A_GROUP = 32;

  private final SchedulerCounters counters = new SchedulerCounters();
  private final ColdReads coldReads = new ColdReads();
  private final SharedReads sharedReads;
  private final Topology topology;
  private final ActorCodec codec;
  private final ActorOutbox outbox;
  private final KnownBusy knownBusy;
  private final ObjectOwner owner;
  private final Visits visits;
  private final RequestOrigin origin;

  /** The origin gets these before any later message. It is empty between envelopes. */
  private final List<ActorMessage.Result> results = new ArrayList<>();

  /** The shard writes and cuts the overlay. The caller drops each cut once it is stored. */
  public Shard(
      ActorContext context, int self, Overlay overlay, PendingIndex pending, CrashMarker marker) {
    topology = context.topology();
    codec = new ActorCodec(context.types());
    outbox = new ActorOutbox(context.topology(), self);
    owner = new ObjectOwner(context, overlay, pending, outbox, counters);
    knownBusy = new KnownBusy(context.hintMillis());
    origin = new RequestOrigin(context, outbox, marker, counters);
    sharedReads = new SharedReads(context.tuning().shareMillis(), origin::submit, counters);
    visits = new Visits(context, owner, knownBusy::contains, outbox, marker, counters);
  }

  /** For the shard of this worker's next generation. */
  public Inheritance inheritance() {
    return new Inheritance(origin.lessons(), owner.hostedObjects());
  }

  /** Call it before anything else. See {@link ObjectOwner#inherit}. */
  public void inherit(Inheritance inheritance, IntUnaryOperator successorOf, long nowNanos) {
    owner.inherit(inheritance.hostedObjects(), successorOf, nowNanos);
    origin.inherit(inheritance.lessons());
  }

  /** The caller bounds how many are open, by {@link #room} and {@link #openCount}. */
  public void submit(ClientRequest request, long nowNanos) {
    sharedReads.submit(request, nowNanos);
  }

  /** How many more submissions could run in good time. It may be negative. */
  public int room() {
    return origin.room();
  }

  /** The size of the replies that wait for their manifests. */
  public long heldReplyBytes() {
    return origin.heldReplyBytes();
  }

  /** See {@link ObjectOwner#heldBackBytes}. */
  public long heldBackBytes() {
    return owner.heldBackBytes();
  }

  public void receive(Envelope envelope, long nowNanos) {
    receiveAll(new ArrayDeque<>(List.of(envelope)), nowNanos);
  }

  /**
   * Empties the queue, and lets go of each envelope as it does. It is quicker than one by one,
   * since the store is read in groups that span the small ones.
   */
  public void receiveAll(Queue<Envelope> envelopes, long nowNanos) {
    knownBusy.advance(nowNanos);
    while (envelopes.poll() instanceof Envelope envelope) {
      sort(envelope.from(), envelope.bytes().reader(), coldReads, nowNanos);
    }
    emptyInbox(coldReads, nowNanos);
  }

  /**
   * Returns null, or keys for the caller to fetch from the disk on another thread, before it calls
   * {@link #fetched}.
   */
  public ColdReads.Fetch nextFetch() {
    return coldReads.begin();
  }

  /** Its messages are not set aside again, and none of them depends on who sent it. */
  public void fetched(ColdReads.Fetch fetch, long nowNanos) {
    coldReads.ended();
    owner.inbox().fetched(fetch.asked(), nowNanos);
    sort(outbox.self(), ByteSlice.of(fetch.messages()).reader(), null, nowNanos);
    emptyInbox(null, nowNanos);
  }

  /**
   * It decodes one group at a time, so that each is handled while it is in the processor's cache.
   */
  private void sort(int sender, ByteReader in, ColdReads cold, long nowNanos) {
    while (in.hasMore()) {
      int start = in.position();
      ActorMessage message = codec.read(in);
      if (message instanceof ActorMessage.Busy busy) {
        knownBusy.note(busy);
      }
      if (message instanceof ActorMessage.Result result) {
        results.add(result);
        if (results.size() == RESULTS_IN_A_GROUP) {
          deliverResults(nowNanos);
        }
      } else if (message instanceof ActorMessage.ToOrigin each) {
        deliverResults(nowNanos);
        origin.receive(each, nowNanos);
      } else if (message instanceof ActorMessage.UseHosts(List<Integer> workers)) {
        Topology inUse = topology.using(workers);
        origin.useHostsOf(inUse);
        owner.useHostsOf(inUse);
      } else {
        owner.inbox().add(sender, message, in.position() - start);
        if (owner.inbox().isFull()) {
          emptyInbox(cold, nowNanos);
        }
      }
    }
    deliverResults(nowNanos);
  }

  private void deliverResults(long nowNanos) {
    if (!results.isEmpty()) {
      origin.receiveAll(results, nowNanos);
      results.clear();
    }
  }

  private void emptyInbox(ColdReads cold, long nowNanos) {
    deliverResults(nowNanos);
    owner.inbox().deliver(cold, nowNanos, this::handle);
  }

  private void handle(OwnerInbox.Mail mail) {
    switch (mail.message()) {
      case ActorMessage.ToOwner each -> owner.receive(each, mail);
      case ActorMessage.ToVisits each -> visits.receive(each, mail);
      default -> throw new IllegalStateException("not for a shard: " + mail.message());
    }
  }

  public Output advance(long nowNanos) {
    List<RequestAnswer> answers = sharedReads.fanOut(origin.takeAnswers(), nowNanos);
    long wakeAtNanos = Math.min(sharedReads.advance(nowNanos), origin.advance(nowNanos));
    ObjectOwner.Part part = owner.advance(origin.settledPosition());
    return new Output(
        outbox.take(), origin.takeReports(), answers, origin.takeLogs(), part, wakeAtNanos);
  }

  /** The submissions that have run, and wait for their manifests. */
  public int heldCount() {
    return origin.heldCount();
  }

  /** The submissions that have no answer yet. Reads that share a run count as one. */
  public int openCount() {
    return origin.openCount();
  }

  /** Every position before it is committed or void. */
  public long settledPosition() {
    return origin.settledPosition();
  }

  /** How many batches it knows to be committed above the settled position. */
  public int unsettledCount() {
    return origin.unsettledCount();
  }

  /** A snapshot at or above this position holds every request that it knows to be committed. */
  public long positionAfterCommitted() {
    return origin.positionAfterCommitted();
  }

  /** The latest time that it knows to have been given out. */
  public long timeMillis() {
    return origin.timeMillis();
  }

  /** The stored size of its objects that requests and hosts have. It visits each. */
  public long lentBytes() {
    return owner.lentBytes();
  }

  /** Whether it remembers no request, loan or stamp. */
  public boolean isIdle() {
    return origin.openCount() == 0 && visits.stayCount() == 0 && owner.homeCount() == 0;
  }

  public SchedulerCounters counters() {
    return counters;
  }

  /** Frees what travellers have parked. It cannot be used afterwards. */
  public void discard() {
    visits.discard();
  }
}
