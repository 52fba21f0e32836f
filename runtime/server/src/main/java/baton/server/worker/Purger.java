package baton.server.worker;

import baton.engine.batch.Submission;
import baton.engine.cluster.Worker;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Streams;
import baton.server.archive.LogReader;
import baton.server.disk.HashDisk;
import baton.server.files.PurgeableLog;
import baton.server.http.backend.Admin;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Removes the old copies of entities, calls and replies from the log's files and from this
 * worker's. It only hastens bases, trims and compaction, and the loss of dropped fields, so it may
 * stop at any point and be run again.
 */
final class Purger {
  private static final long POLL_MILLIS = 100;

  private final EngineThread engine;
  private final PurgeableLog log;
  private final LogReader reader;
  private final HashDisk disk;
  private final String name;
  private final DroppedValueRemover droppedValues;
  private String latestId;
  private CompletableFuture<String> latest = CompletableFuture.completedFuture("");

  Purger(EngineThread engine, PurgeableLog log, LogReader reader, HashDisk disk, String name) {
    this.engine = engine;
    this.log = log;
    this.reader = reader;
    this.disk = disk;
    this.name = name;
    droppedValues = new DroppedValueRemover(engine, reader);
  }

  synchronized CompletableFuture<String> purge(String id, boolean includesLog) {
    if (id.equals(latestId)) {
      return latest;
    } else if (!latest.isDone()) {
      return CompletableFuture.failedFuture(
          new Admin.Refused(name + " is busy with another purge."));
    }
    CompletableFuture<String> result = new CompletableFuture<>();
    latestId = id;
    latest = result;
    Thread.ofPlatform()
        .name("purge")
        .daemon()
        .start(
            () -> {
              try {
                // It is looked for first, but holds up no other erasure.
                Optional<String> sender =
                    includesLog ? droppedValues.findSender() : Optional.empty();
                String aboutLog = includesLog ? purgeLog() : "";
                purgeStore();
                if (sender.isPresent()) {
                  throw new IllegalStateException(
                      sender.get()
                          + Admin.PURGED_BUT_FOR_AN_EFFECT
                          + ". Purge again once it has its answer, which `baton answer` can give.");
                }
                result.complete(aboutLog + name + " has purged its store.");
              } catch (InterruptedException | RuntimeException failure) {
                result.completeExceptionally(
                    new Admin.Refused("the purge did not finish: " + failure.getMessage()));
              }
            });
    return result;
  }

  /**
   * One step of a purge that leaves the feed its history: it begins new files, and perhaps a base.
   * What lies before them goes once the next base has been written.
   */
  void renewLog(boolean needsBase) throws InterruptedException {
    log.eraseTrimmed();
    moveHorizon();
    long[] newFiles = log.beginNewFiles();
    engine.post(worker -> worker.renewLog(newFiles, needsBase));
    droppedValues.removeAll(); // Last, so that a failure here holds up no other erasure.
  }

  /**
   * Has the runs at dropped waits woken, so that their {@code keepFor()} need not await a purge.
   */
  void endDroppedRuns() {
    droppedValues.removeAll();
  }

  /**
   * Asks for a base while the state rests on records that a retention time could expire, and
   * returns whether that is over. The input and the control stream need nothing, since recovery
   * reads them only from the latest snapshot on.
   */
  boolean finishUpgrade() throws InterruptedException {
    log.finishUpgrade();
    long[] ends = log.expirableEnds();
    List<Long> needed = reader.head().snapshot().base().streamOffsets();
    boolean isSafe =
        IntStream.range(0, Streams.COUNT)
            .filter(Streams::isRestored)
            .allMatch(stream -> needed.get(stream) >= ends[stream]);
    if (!isSafe) {
      engine.post(worker -> worker.renewLog(ends, true));
    }
    return isSafe;
  }

  /** The horizon of request IDs moves only with a batch, and an idle cluster has none. */
  private void moveHorizon() throws InterruptedException {
    List<Submission> anything = List.of(new Submission.Lookup("purge"));
    awaitTrue(
        (worker, answer) ->
            worker.submit(0, anything, replies -> answer.accept(replies[0] != null)));
  }

  private String purgeLog() throws InterruptedException {
    droppedValues.removeAll();
    moveHorizon();
    long[] newFiles = log.beginNewFiles();

    // The next snapshot may have been cut already, so the one after is the first to lie in new
    // files.
    long number = reader.head().snapshot().number() + 2;
    Snapshot snapshot;
    do {
      engine.post(worker -> worker.purgeBefore(number));
      snapshot = reader.poll().snapshot();
    } while (snapshot.oldestKeptNumber() < number);

    // The leader's trims miss a stream that no worker has written since. The control stream can be
    // read only from a mark.
    newFiles[Streams.CONTROL] = snapshot.spare().streamOffsets().get(Streams.CONTROL);
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (newFiles[stream] > 0) {
        log.trim(stream, newFiles[stream]);
      }
    }
    log.eraseTrimmed();
    return snapshot.horizonMillis() == 0
        ? "The log is purged. It keeps every reply, since keepRepliesSeconds is not set.\n"
        : "The log is purged. It keeps the replies to undated IDs, and to those dated from %s on.\n"
            .formatted(Instant.ofEpochMilli(snapshot.horizonMillis()));
  }

  void purgeStore() throws InterruptedException {
    long number = reader.head().snapshot().spare().number();
    awaitTrue((worker, answer) -> answer.accept(worker.hasNoStateBefore(number)));
    disk.compactAll();
  }

  /** Asks on the engine's thread, again and again. */
  private void awaitTrue(BiConsumer<Worker, Consumer<Boolean>> question)
      throws InterruptedException {
    while (true) {
      CompletableFuture<Boolean> answer = new CompletableFuture<>();
      engine.post(worker -> question.accept(worker, answer::complete));
      if (answer.join()) {
        return;
      }
      Thread.sleep(POLL_MILLIS);
    }
  }
}
