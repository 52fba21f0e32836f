package baton.simulator.cluster;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.control.AgreedSettings;
import baton.engine.cluster.control.ControlEntry;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.LargestWorker;
import baton.engine.cluster.control.LastBlobs;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.OpenSpools;
import baton.engine.cluster.control.Quarantine;
import baton.engine.cluster.control.Restored;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.control.UnfinishedBase;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.Log;
import baton.steps.Facts;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.InternalCall;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The simulator's judge of what has happened. It sees every control record as it reaches the log,
 * decides by its own copy of the fencing rules whether that is committed, and runs each committed
 * request on the serial reference. Replies and disks are compared with that.
 */
final class LogOracle {
  /** The first use of a request ID. */
  record Verdict(Facts facts, Predicate<SubmissionReply> isRight) {}

  Consumer<Quarantine> quarantineObserver = _ -> {};

  /** Told of each roster, which is logged with each snapshot and each new generation. */
  Runnable rosterObserver = () -> {};

  Runnable snapshotObserver = () -> {};

  /** A committed batch that cannot run on the reference yet, and the checks that wait for that. */
  private record Unsettled(Batch batch, Manifest.Listed listed, List<Runnable> checks) {}

  private record Read(int index, SubmissionReply reply) {}

  private final EventLoop eventLoop;
  private final List<Read> reads = new ArrayList<>();
  private final TreeMap<Long, Batch> batches = new TreeMap<>();
  private final TreeMap<Long, Unsettled> unsettled = new TreeMap<>();
  private final List<ReplayAudit.Stretch> stretches = new ArrayList<>();

  /** By position, what was run on the reference, so that another can be taken to any point. */
  private final TreeMap<Long, Consumer<SimulatedWorkload.Reference>> history = new TreeMap<>();

  private final SimulatedLog log;
  private final SimulatedWorkload workload;
  private final Map<String, Integer> callIndexes = new HashMap<>();
  private final Map<String, Verdict> verdicts = new HashMap<>();
  private final Set<String> idleWakeIds = new HashSet<>();
  private final Set<Integer> releasesRun = new HashSet<>();
  private final SimulatedWorkload.Reference reference;
  private final SimulatedReceiver receiver;
  private final TreeMap<Long, Map<ByteBuffer, ByteBuffer>> firstStates = new TreeMap<>();
  private long auditedGeneration = -1;
  private long generation = -1;
  private long lastCommitted = -1;
  private long position;
  private long nextPosition;
  private Timeline timeline = Timeline.EMPTY;
  private long digest;
  private long timeMillis;
  private int release = -1;
  private Roster roster;
  private Snapshot snapshot;
  private long horizonMillis;

  /** That of the last base to be written in more than one slice. */
  private long slicedNumber;

  LogOracle(EventLoop eventLoop, SimulatedLog log, SimulatedWorkload workload) {
    this.eventLoop = eventLoop;
    this.log = log;
    this.workload = workload;
    workload.calls().forEach(call -> callIndexes.put(call.requestId(), callIndexes.size()));
    reference = workload.newReference();
    receiver = new SimulatedReceiver(eventLoop, workload, reference);
    log.observeControl(
        (bytes, offset) -> landed(ControlRecord.from(new Log.Entry(offset, bytes)), offset));
  }

  Optional<Verdict> verdictOn(String requestId) {
    return Optional.ofNullable(verdicts.get(requestId));
  }

  Set<String> requestIds() {
    return verdicts.keySet();
  }

  /** Whether the ID is only that of a wake which did nothing, and may or may not have a record. */
  boolean isIdleWake(String requestId) {
    return idleWakeIds.contains(requestId) && !verdicts.containsKey(requestId);
  }

  List<Submission.Call> reads() {
    return workload.reads();
  }

  SimulatedWorkload.Reference reference() {
    return reference;
  }

  SimulatedReceiver receiver() {
    return receiver;
  }

  long timeMillis() {
    return timeMillis;
  }

  Optional<Roster> roster() {
    return Optional.ofNullable(roster);
  }

  /** That of the highest committed batch, which need not be settled. */
  long horizonMillis() {
    return unsettled.isEmpty()
        ? horizonMillis
        : unsettled.lastEntry().getValue().batch.idRules().horizonMillis();
  }

  long generation() {
    return generation;
  }

  boolean hasRun(int someRelease) {
    return releasesRun.contains(someRelease);
  }

  /** Every settled batch so far. */
  List<ReplayAudit.Stretch> stretches() {
    return stretches;
  }

  /** By position, what each generation's first snapshot holds, and so what it has recovered. */
  NavigableMap<Long, Map<ByteBuffer, ByteBuffer>> firstStates() {
    return firstStates;
  }

  long fingerprintKey() {
    return snapshot.fingerprintKey();
  }

  /** The latest, or null before the first. */
  Snapshot snapshot() {
    return snapshot;
  }

  long snapshotNumber() {
    return snapshot.number();
  }

  boolean isSnapshotWithinABatch() {
    return snapshot.position() < position && !batches.containsKey(snapshot.position());
  }

  boolean isAllInSnapshot() {
    return snapshot != null && snapshot.position() == nextPosition;
  }

  /** The reference has moved on by now, so the result waits for {@link #checkReads}. */
  void noteRead(int readIndex, SubmissionReply reply) {
    require(isCommitted(reply.position()), "a read is as of a position that does not count");
    reads.add(new Read(readIndex, reply));
  }

  /** Whether a committed manifest has listed the batch with that position. */
  boolean isCommitted(long some) {
    return some < position
        || (unsettled.floorEntry(some) != null
            && some < unsettled.floorEntry(some).getValue().listed.endPosition());
  }

  /** Runs the check as soon as the reference has passed that committed position. */
  void onceSettled(long some, Runnable check) {
    if (some < position) {
      check.run();
    } else {
      eventLoop.count("replies_above_the_settled_position", 1);
      unsettled.floorEntry(some).getValue().checks.add(check);
    }
  }

  /** Each must equal the serial run through the position that it is as of. */
  void checkReads() {
    require(unsettled.isEmpty(), "a committed batch was never settled");
    SimulatedWorkload.Reference again = workload.newReference();
    long next = 0;
    reads.sort(Comparator.comparingLong(read -> read.reply.position()));
    for (Read read : reads) {
      long asOf = read.reply.position();
      history.subMap(next, asOf + 1).values().forEach(call -> call.accept(again));
      next = asOf + 1;
      Facts facts = batches.floorEntry(asOf).getValue().factsAt(asOf);
      require(
          read.reply.timeMillis() == facts.timeMillis(), "a read has another time than its batch");
      require(
          again.isRightRead(read.index, facts, read.reply),
          "read " + read.index + " differs from the serial run through " + asOf);
      eventLoop.count("reads_checked", 1);
    }
  }

  private void landed(ControlRecord record, long offset) {
    switch (record) {
      case ControlRecord.Claim claim when claim.deposes() == generation -> {
        generation = lastCommitted = offset;
        OutlineAudit.check(log.view());
      }
      case ControlRecord.LeaderAppend append
          when append.generation() == generation && append.previous() == lastCommitted -> {
        lastCommitted = offset;
        append.entries().forEach(this::committed);
      }
      case ControlRecord.LeaderAppend append ->
          eventLoop.count(
              append.generation() < generation ? "appends_of_deposed_leaders" : "appends_repeated",
              1);
      case ControlRecord.Claim _, ControlRecord.LeaderProbe _ -> {}
    }
  }

  private void committed(ControlEntry entry) {
    switch (entry) {
      case Snapshot next -> {
        require(next.position() <= position, "a snapshot is ahead of the manifests");
        if (snapshot != null && next.base().number() != snapshot.base().number()) {
          BaseAudit.check(next, this::bytesOf);
          eventLoop.count("bases_checked", 1);
          eventLoop.count("bases_of_several_slices", slicedNumber == next.base().number() ? 1 : 0);
        } else if (snapshot != null && !next.base().equals(snapshot.base())) {
          BaseAudit.check(next, this::bytesOf);
          eventLoop.count(
              next.base().lastIndex().isInBucket() ? "layers_in_a_bucket" : "layers_in_the_log", 1);
        }
        snapshot = next;
        if (next.generation() != auditedGeneration && !isSnapshotWithinABatch()) {
          auditedGeneration = next.generation();
          firstStates.put(next.position(), BaseAudit.stateFrom(next.base(), next, this::bytesOf));
        }
        snapshotObserver.run();
        eventLoop.count("snapshots_within_batches", isSnapshotWithinABatch() ? 1 : 0);
      }
      case UnfinishedBase base when !base.finished().isEmpty() ->
          slicedNumber = base.start().number();
      case AgreedSettings _,
          LargestWorker _,
          LastBlobs _,
          OpenSpools _,
          Restored _,
          UnfinishedBase _ -> {}
      case Timeline next -> {
        timeline = next;
        require(
            snapshot == null
                || next.epochBefore(snapshot.position()).stream()
                    .allMatch(epoch -> epoch.firstTimeMillis() <= snapshot.timeMillis()),
            "a snapshot is older than its epoch");
      }

      case Quarantine next -> quarantineObserver.accept(next);
      case Roster next -> {
        int nextRelease = bytesOf(next.code().blobRef())[0];
        require(
            roster == null || nextRelease == release || isAllInSnapshot(),
            "the code changed with input left to replay");
        roster = next;
        rosterObserver.run();
        release = nextRelease;
        releasesRun.add(release);
      }
      case Manifest manifest -> take(manifest);
      case LoggedBatch _ -> throw new AssertionError("a batch is logged in the form of format 14");
    }
  }

  /** Batches run on the reference in order, so each waits until it is settled. */
  private void take(Manifest manifest) {
    require(manifest.next().firstPosition() >= nextPosition, "positions were taken back");
    position = timeline.nextPosition(position);
    nextPosition = manifest.next().firstPosition();
    for (Manifest.Listed listed : manifest.batches()) {
      require(
          listed.endPosition() <= nextPosition, "a batch has positions that were not given out");
      require(listed.timeMillis() <= manifest.next().timeMillis(), "a time was not given out");
      Unsettled batch = new Unsettled(manifest.batchOf(listed), listed, new ArrayList<>());
      require(unsettled.put(listed.firstPosition(), batch) == null, "a batch is listed twice");
    }
    while (!unsettled.isEmpty() && unsettled.firstKey() < manifest.settledPosition()) {
      Unsettled first = unsettled.pollFirstEntry().getValue();
      take(first.batch, first.listed);
      first.checks.forEach(Runnable::run);
    }
    require(position == manifest.settledPosition(), "a settled position is in no batch");
    require(digest == manifest.settledDigest(), "the settled digest is not the sum");
    require(!unsettled.containsKey(position), "a batch could be settled, and is not");
  }

  private void take(Batch batch, Manifest.Listed listed) {
    digest += listed.digest();
    List<byte[]> parts = listed.parts().stream().map(this::bytesOf).toList();
    if (stretches.isEmpty() || stretches.getLast().release() != release) {
      stretches.add(new ReplayAudit.Stretch(release, new ArrayList<>()));
    }
    List<Payload> inline = parts.stream().<Payload>map(Payload.InlinePayload::new).toList();
    stretches
        .getLast()
        .batches()
        .add(
            new LoggedBatch(
                batch,
                listed.endPosition(),
                inline,
                digest,
                listed.memoryBytes(),
                listed.runner()));
    batches.put(batch.firstPosition(), batch);
    require(batch.firstPosition() == position, "a batch does not follow the last");
    require(batch.timeMillis() >= timeMillis, "time went back");
    timeMillis = batch.timeMillis();
    require(batch.idRules().horizonMillis() >= horizonMillis, "the horizon went back");
    horizonMillis = batch.idRules().horizonMillis();
    List<BatchPart.LoggedCall> calls =
        BatchPart.effectiveCalls(parts.stream().map(BatchPart::decode).toList());
    for (BatchPart.LoggedCall logged : calls) {
      require(logged.position() >= position, "two calls have one position");
      require(logged.position() < listed.endPosition(), "a call lies beyond its batch");
      position = logged.position() + 1;
      run(logged.call(), batch.factsAt(logged.position()));
    }
    position = listed.endPosition();
  }

  private void run(Submission.Call call, Facts facts) {
    require(!call.isRead(), "a read was logged");
    require(!verdicts.containsKey(call.requestId()), "a request ID has taken effect twice");
    if (InternalCall.isInternal(call.call())) {
      runInternal(call.requestId(), InternalCall.decode(call.call()), facts);
      return;
    }
    int index = callIndexes.get(call.requestId());
    require(
        Arrays.equals(call.call(), workload.calls().get(index).call()),
        "a request is not what its client sent");
    int code = release;
    history.put(facts.position(), other -> other.run(index, code, facts));
    verdicts.put(call.requestId(), new Verdict(facts, reference.run(index, release, facts)));
  }

  /** No client hears of these, so they are judged by the state and the records that they leave. */
  private void runInternal(String requestId, InternalCall call, Facts facts) {
    require(
        !(call instanceof InternalCall.Answer answer) || receiver.hasGiven(answer),
        "no receiver gave " + call);
    history.put(facts.position(), other -> other.run(requestId, call, facts));
    if (reference.run(requestId, call, facts)) {
      verdicts.put(requestId, new Verdict(facts, _ -> false));
    } else if (reference.mayCommitIdly(call)) {
      idleWakeIds.add(requestId);
    }
  }

  private byte[] bytesOf(Payload payload) {
    return switch (payload) {
      case Payload.InlinePayload(byte[] bytes) -> bytes;
      case BlobRef blobRef -> bytesOf(blobRef);
    };
  }

  byte[] bytesOf(BlobRef blobRef) {
    if (blobRef.isInBucket()) {
      return log.bucket().orElseThrow().archived(blobRef);
    }
    ByteWriter out = new ByteWriter();
    for (long offset : blobRef.offsets()) {
      byte[] fragment = log.archived(blobRef.stream(), offset);
      out.writeRaw(fragment, 0, fragment.length);
    }
    return out.toByteArray();
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
