package baton.server.worker;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.state.BytesKey;
import baton.engine.state.Change;
import baton.engine.state.DatedIds;
import baton.engine.state.StateKey;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.archive.RetainedSnapshots;
import baton.steps.UnreadableState;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import baton.steps.release.CompilerRelease;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Has each entity stored anew whose bytes still hold the value of a dropped field, or an object
 * that awaits its migration. Bases and compaction only copy bytes, so a purge would keep those
 * values otherwise. A deploy ends with a snapshot, and what is written after it has none, so the
 * latest snapshot shows them all. A run at a dropped wait counts as such an entity, and storing it
 * anew sets its timer.
 */
final class DroppedValueRemover {
  private static final int MAX_AT_ONCE = 256;

  /** Beyond this, an entity may be rewritten for several of its versions, which only takes time. */
  private static final int MAX_REMEMBERED_KEY_BYTES = 32 << 20;

  private static final int BYTES_AROUND_A_KEY = 96;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  private final EngineThread engine;
  private final LogReader reader;

  /** Only another deploy can make more work. */
  private BlobRef doneFor;

  private BlobRef noSenderFor;
  private boolean hasRenewedFences;

  /** An entity that the last pass could not read, or null. */
  private String unreadable;

  DroppedValueRemover(EngineThread engine, LogReader reader) {
    this.engine = engine;
    this.reader = reader;
  }

  /** Throws, and names the entity, if one cannot be stored anew. */
  synchronized void removeAll() {
    removeFromReadable(() -> true);
    if (unreadable != null) {
      throw new IllegalStateException(unreadable + UnreadableState.PROBLEM);
    }
  }

  /**
   * The same, but it passes over the entities that cannot be read, which no rewrite could help.
   *
   * @throws CancellationException once it is no longer wanted
   */
  synchronized void removeFromReadable(BooleanSupplier isWanted) {
    LogHead head = reader.head();
    if (head.code().blobRef().equals(doneFor)) {
      return;
    }
    unreadable = null;
    Program program = reader.program(head.code());
    program.newDroppedValueTest().ifPresent(test -> rewriteAll(head, test, isWanted));
    doneFor = unreadable == null ? head.code().blobRef() : null;
  }

  /**
   * An entity with a pending effect whose body holds a dropped field, as {@code Class/key}. The
   * receiver must get the body that was sent, so no rewrite removes that.
   */
  synchronized Optional<String> findSender() {
    LogHead head = reader.head();
    if (head.code().blobRef().equals(noSenderFor)) {
      return Optional.empty();
    }
    // The snapshot may be older than the last answer.
    Optional<String> sender =
        senderIn(head).flatMap(_ -> senderIn(reader.awaitSnapshot().orElse(head)));
    noSenderFor = sender.isEmpty() ? head.code().blobRef() : null;
    return sender;
  }

  /**
   * Takes removed keys out of the fences of indexes, where the code of 0.3.0 left them. Later code
   * leaves none. Returns false if there may be some, and the running code is too old for this.
   */
  synchronized boolean renewFences() {
    LogHead head = reader.head();
    Program program = reader.program(head.code());
    boolean isAllOfLaterCode =
        head.code().ancestors().isEmpty() && program.compiler().isAtLeast(CompilerRelease.V0_3_1);
    boolean canRenew = program.catalogue().canRenewFences();
    if (hasRenewedFences
        || isAllOfLaterCode
        || (!canRenew && program.compiler().isAtLeast(CompilerRelease.V0_4_0))) {
      return true;
    }
    Program.StateTest isInnerNode = program.newInnerNodeTest();
    Set<String> nodes = new LinkedHashSet<>();
    forEachWrite(
        head,
        (name, change) -> {
          try {
            if (!change.isDeletion()
                && isInnerNode.test(name.typeName(), name.key(), change.value())) {
              nodes.add(name.key());
            }
          } catch (UnreadableState _) {
            // It is a leaf, since only those hold the application's classes.
          }
        });
    if (!canRenew) {
      return nodes.isEmpty();
    }
    // One at a time, since each reads all of its children.
    nodes.forEach(
        key -> runAll(new ArrayList<>(List.of(new InternalCall.RenewFences(key))), () -> true));
    hasRenewedFences = true;
    return true;
  }

  private Optional<String> senderIn(LogHead head) {
    Program program = reader.program(head.code());
    Set<String> senders = new LinkedHashSet<>();
    if (program.newDroppedValueTest().isPresent()) {
      Program.StateTest test = program.newDroppedComponentTest();
      forEachWrite(
          head,
          (name, change) -> {
            String entity = name.typeName() + "/" + name.key();
            senders.remove(entity);
            if (!change.isDeletion() && test.test(name.typeName(), name.key(), change.value())) {
              senders.add(entity);
            }
          });
    }
    return senders.stream().findFirst();
  }

  /** A form that cannot be read may have been mended since, so its entity is tried too. */
  private void rewriteAll(
      LogHead head, Program.StateTest holdsDroppedValues, BooleanSupplier isWanted) {
    List<InternalCall> waiting = new ArrayList<>();
    forEachLatestWrite(
        head,
        (name, change) -> {
          InternalCall call = new InternalCall.Rewrite(name.typeName(), name.key());
          try {
            if (!change.isDeletion()
                && holdsDroppedValues.test(name.typeName(), name.key(), change.value())) {
              waiting.add(call);
            }
          } catch (UnreadableState _) {
            waiting.add(call);
          }
          if (waiting.size() == MAX_AT_ONCE) {
            runAll(waiting, isWanted);
          }
        });
    runAll(waiting, isWanted);
  }

  /** Visits the changes to entities that make up the snapshot or a later one, oldest first. */
  private void forEachWrite(LogHead head, BiConsumer<StateKey, Change> visitor) {
    RetainedSnapshots.forEachChunkCatchingUp(
        reader,
        head,
        changes -> {
          for (Change change : changes) {
            StateKey name = StateKey.decode(change.key());
            if (name.isEntity()) {
              visitor.accept(name, change);
            }
          }
        });
  }

  /** Visits each entity's latest change. An overwritten one comes only once memory runs short. */
  private void forEachLatestWrite(LogHead head, BiConsumer<StateKey, Change> visitor) {
    RetainedSnapshots snapshots = new RetainedSnapshots(reader, head.snapshot());
    Set<BytesKey> visited = new HashSet<>();
    AtomicLong room = new AtomicLong(MAX_REMEMBERED_KEY_BYTES);
    snapshots.forEachIndexFromLatest(
        index -> {
          for (SnapshotPart part : index.parts().reversed()) {
            for (Change change : snapshots.changes(index, part).reversed()) {
              StateKey name = StateKey.decode(change.key());
              BytesKey key = new BytesKey(change.key());
              if (name.isEntity() && !visited.contains(key)) {
                if (room.addAndGet(-change.keyLength() - BYTES_AROUND_A_KEY) >= 0) {
                  visited.add(key);
                }
                visitor.accept(name, change);
              }
            }
          }
        });
  }

  /** Empties the list. A rewrite may run twice, so each try has a new ID. */
  private void runAll(List<InternalCall> calls, BooleanSupplier isWanted) {
    while (!calls.isEmpty()) {
      if (!isWanted.getAsBoolean()) {
        throw new CancellationException("another worker has taken it over");
      }
      long logMillis = engine.logTimeMillis();
      List<Submission> submissions =
          calls.stream().<Submission>map(call -> withId(call, logMillis)).toList();
      CompletableFuture<SubmissionReply[]> answer = new CompletableFuture<>();
      engine.post(worker -> worker.submit(0, submissions, answer::complete));
      SubmissionReply[] replies = answer.join();
      for (int i = replies.length - 1; i >= 0; i--) {
        if (replies[i] != null) {
          requireDone(calls.remove(i), replies[i]);
        }
      }
      if (!calls.isEmpty()) {
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      }
    }
  }

  /** An ID would have expired if it were dated by a clock that is far behind the log's time. */
  static Submission.Call withId(InternalCall call, long logMillis) {
    String id = DatedIds.of(Math.max(System.currentTimeMillis(), logMillis), UUID.randomUUID());
    return new Submission.Call(id, call.toBytes());
  }

  /** A gap means that the entity has been deleted. */
  private void requireDone(InternalCall call, SubmissionReply reply) {
    String body = new String(reply.body(), StandardCharsets.UTF_8);
    if (reply.status() == SubmissionReply.Status.ABORTED
        && body.contains(UnreadableState.PROBLEM)) {
      unreadable = call.entity();
    } else if (reply.status() != SubmissionReply.Status.COMMITTED && !reply.isGap()) {
      throw new IllegalStateException(
          "%s may still hold a value that was dropped or removed, and could not be stored anew: %s %s"
              .formatted(call.entity(), reply.status(), body));
    }
  }
}
