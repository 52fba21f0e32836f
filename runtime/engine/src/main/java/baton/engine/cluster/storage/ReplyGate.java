package baton.engine.cluster.storage;

import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.control.Acknowledgment;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Holds a worker's replies until its own disk has a synced note of their manifests. So a disk
 * outside the log can show the loss of any request that a client has heard of. Effects wait for
 * that note too.
 *
 * <p>One note is in flight, and the next covers all that was heard meanwhile (group commit). Only
 * replies wait, so a slow disk delays neither batches nor other workers' clients. A worker with no
 * reply to give writes at most one note a tick, and is thus a witness of the others' too.
 */
public final class ReplyGate {
  private record Held(
      Acknowledgment needed,
      long sinceMillis,
      SubmissionReply[] replies,
      long bytes,
      Consumer<SubmissionReply[]> client) {}

  private final Settings settings;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Jobs jobs;
  private final AcknowledgmentNotes notes;
  private final Queue<Held> held = new ArrayDeque<>();

  // Each is null until this process has one.
  private Acknowledgment heard;
  private Acknowledgment synced;

  private boolean isSyncing;
  private boolean hasSyncedInThisTick;
  private long syncBeganAt;
  private long lastSyncMillis;
  private long heldCount;
  private long heldBytes;

  public ReplyGate(
      Settings settings, WorkerClock clock, Telemetry telemetry, Jobs jobs, Witness witness) {
    this.settings = settings;
    this.clock = clock;
    this.telemetry = telemetry;
    this.jobs = jobs;
    notes = witness.notes();
  }

  /** Call it for each manifest, before any of its replies is passed. */
  public void heardOf(Acknowledgment latest) {
    heard = latest;
    notes.hear(latest);
    syncIfDue();
  }

  /** Gives the client its replies once the disk has all that has been heard so far. */
  public void pass(SubmissionReply[] replies, Consumer<SubmissionReply[]> client) {
    if (Objects.equals(heard, synced) || Arrays.stream(replies).allMatch(Objects::isNull)) {
      client.accept(replies);
      return;
    }
    long bytes = 0;
    for (SubmissionReply reply : replies) {
      bytes += reply == null ? 0 : reply.body().length;
    }
    held.add(new Held(heard, clock.now(), replies, bytes, client));
    heldCount += replies.length;
    heldBytes += bytes;
    syncIfDue();
  }

  /** The disk has a note that every position before this one is committed or void. */
  public long notedPosition() {
    return synced == null ? 0 : synced.settledPosition();
  }

  public boolean isEmpty() {
    return held.isEmpty();
  }

  /** Whether the worker must refuse submissions, since their replies could only pile up. */
  public boolean isFull() {
    return heldCount >= settings.admission().maxHeldSubmissions()
        || heldBytes >= settings.admission().maxHeldBytes();
  }

  /**
   * Clients that wait for a stalled disk are told to retry, which another worker can answer. The
   * time of two syncs comes on top, since on a disk that is only slow every retry needs them too.
   */
  public void tick() {
    long slownessMillis = settings.membership().slownessMillis();
    long overdueMillis =
        clock.now() - slownessMillis / 2 - 2 * Math.min(lastSyncMillis, slownessMillis);
    while (!held.isEmpty() && held.element().sinceMillis() < overdueMillis) {
      Held overdue = removeOldest();
      telemetry.count("submissions_handed_back", overdue.replies().length);
      overdue.client().accept(new SubmissionReply[overdue.replies().length]);
    }
    hasSyncedInThisTick = false;
    syncIfDue();
  }

  private void syncIfDue() {
    if (isSyncing || Objects.equals(heard, synced) || (hasSyncedInThisTick && held.isEmpty())) {
      return;
    }
    isSyncing = true;
    syncBeganAt = clock.now();
    hasSyncedInThisTick = true;
    jobs.insist(_ -> notes.sync().orElseThrow(), this::release);
  }

  private void release(Acknowledgment onDisk) {
    isSyncing = false;
    lastSyncMillis = clock.now() - syncBeganAt;
    synced = onDisk;
    while (!held.isEmpty() && onDisk.covers(held.element().needed())) {
      Held next = removeOldest();
      next.client().accept(next.replies());
    }
    syncIfDue();
  }

  private Held removeOldest() {
    Held oldest = held.remove();
    heldCount -= oldest.replies().length;
    heldBytes -= oldest.bytes();
    return oldest;
  }
}
