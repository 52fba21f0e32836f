package baton.engine.cluster.control;

import baton.engine.cluster.control.OpenSpools.Opened;
import baton.engine.cluster.control.SpoolReadings.Reading;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Spool;
import baton.engine.cluster.port.SpoolNote;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads one listed spool. While its epoch lasts, each read goes on from where the last one ended or
 * failed. Its methods block, and jobs call them one at a time.
 */
final class SpoolReader {
  private final Log log;
  private final OpenSpools listed;
  private final Opened opened;
  private final List<SpooledManifest> records = new ArrayList<>();
  private final List<SpoolNote> notes = new ArrayList<>();
  private long epoch;
  private long nextOffset;
  private boolean hasSealed;

  /** Only the job that reads writes it. */
  private volatile long recordCount;

  SpoolReader(Log log, OpenSpools listed, Opened opened) {
    this.log = log;
    this.listed = listed;
    this.opened = opened;
    epoch = opened.epoch();
    nextOffset = opened.firstOffset();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
  private void countRecord() {
    recordCount++;
  }

  /** Does not block. It rises with each record that is read. */
  long progress() {
    return recordCount;
  }

  Reading read() {
    try (Spool spool = log.spool(opened.node())) {
      followEpochOf(spool);
      return readOn(spool);
    }
  }

  /** After the seal, this spool commits nothing more for the last leader. */
  Reading sealAndRead() {
    try (Spool spool = log.spool(opened.node())) {
      followEpochOf(spool);
      if (epoch != opened.epoch()
          && readOn(spool) instanceof Reading first
          && first.hasGoneBack()) {
        return first; // Its node has restarted, which fenced the leader. Seals would hide the loss.
      }
      if (!hasSealed && !spool.isFenced()) {
        var _ = spool.append(SpooledManifest.seal());
        hasSealed = true;
      }
      Reading reading = readOn(spool);
      if (!hasSealed && reading.currentNotes().findAny().isEmpty()) {
        throw new LogUnavailable(
            "log node %d is fenced, and has yet to seal its spool".formatted(opened.node()));
      }
      return reading;
    }
  }

  /** A node that has restarted may hold the manifests at other offsets. */
  private void followEpochOf(Spool spool) {
    if (spool.epoch() != epoch) {
      epoch = spool.epoch();
      nextOffset = 0;
      hasSealed = false;
      records.clear();
      notes.clear();
    }
  }

  private Reading readOn(Spool spool) {
    nextOffset =
        spool.visitFrom(
            nextOffset,
            entry -> {
              SpooledManifest found = SpooledManifest.from(entry.bytes());
              if (listed.lacks(found)) {
                records.add(found);
              }
              nextOffset = entry.offset() + 1;
              countRecord();
            },
            notes::add);
    return new Reading(opened, epoch, nextOffset, List.copyOf(notes), List.copyOf(records));
  }
}
