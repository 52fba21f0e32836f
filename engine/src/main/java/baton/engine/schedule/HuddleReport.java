package baton.engine.schedule;

import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Tells the {@link HuddlePlanner} who shared this worker's written objects. Each transaction that
 * is held back is reported as if it had a hot object of its own. If the guess is cut short, so is
 * every shared object: its conflicts are yet to come.
 */
final class HuddleReport {
  /** How many bytes of an object weigh as much as one visitor, when choosing whose stays put. */
  private static final int BYTES_PER_VISITOR = 64;

  private static final int FEW_READERS = 8;
  private static final int PLANNING_BYTES_PER_OBJECT = 48;

  private final Worksite site;
  private final Scouts scouts;
  private final Guess guess;
  private final List<Timeline> shared = new ArrayList<>();

  HuddleReport(Worksite site, Scouts scouts, Guess guess) {
    this.site = site;
    this.scouts = scouts;
    this.guess = guess;
    BitSet writtenTypes = site.timelines().writtenTypes();
    for (Timeline timeline : site.timelines().inPrefix()) {
      int count = timeline.visitors.count();
      // The guess may have missed a write, and writing a copy spoils the whole prefix.
      timeline.wasWritten |=
          (count <= FEW_READERS || timeline.scoutCount > 0)
              && !timeline.isCopied
              && writtenTypes.get(timeline.type.number());
      // A large object draws even a lone transaction to itself.
      int leastCount = guess.huddlesEveryone() && !timeline.isSmall() ? 1 : 2;
      if (timeline.isHot || (timeline.wasWritten && count >= leastCount)) {
        shared.add(timeline);
      }
    }
  }

  /** What a planner would have to hold, if every worker reported as much. */
  long planningBytes() {
    long objectCount = shared.size() + scouts.leads().size() / 2L;
    return PLANNING_BYTES_PER_OBJECT * objectCount * site.placement().workerCount();
  }

  /** {@code isVoid} if the prefix is being given up, so that nobody need hold the report. */
  void writeTo(ByteWriter out, boolean isVoid) {
    site.hosting().bid(out);
    if (isVoid) {
      out.writeUnsigned(0);
      return;
    }
    out.writeUnsigned(scouts.leads().size() / 2);
    scouts.leads().forEach(out::writeInt);
    scouts.heldBack().stream()
        .forEach(
            held -> out.writeBoolean(true).writeUnsigned(1).writeUnsigned(1).writeUnsigned(held));
    for (Timeline timeline : shared) {
      int count = timeline.visitors.count();
      out.writeBoolean(timeline.isHot || guess.isBeingCutShort());
      out.writeUnsigned(count + timeline.encodedBytes / BYTES_PER_VISITOR).writeUnsigned(count);
      for (int i = 0; i < count; i++) {
        out.writeUnsigned(timeline.visitors.get(i) - (i == 0 ? 0 : timeline.visitors.get(i - 1)));
      }
    }
  }
}
