package baton.server.history;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.state.Partitioner;
import baton.server.archive.OrderedWork;
import baton.server.archive.Past;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds the stretches that have a wanted batch. It reads only input. It covers an unbroken end of
 * the past, and so never leaves out a request in its middle.
 */
final class Selection implements Past.Visitor {
  private final Past past;
  private final Predicate<DecodedBatch> isWanted;
  private final Allowance allowance;
  private final Allowance.Share memory;
  private final OrderedWork work;

  // What the visit has reached. The start is null before the first exact cut.
  private Snapshot start;
  private List<Past.Input> input = new ArrayList<>();

  // What has been selected from. The first is null if that is nothing yet.
  private final Deque<Stretch> stretches = new ArrayDeque<>();
  private long stretchBytes;
  private Snapshot first;
  private Reach.Limit limit = Reach.Limit.STATE;
  private Stretch last;

  private Selection(
      Past past, Predicate<DecodedBatch> isWanted, Allowance allowance, OrderedWork work) {
    this.past = past;
    this.isWanted = isWanted;
    this.allowance = allowance;
    this.work = work;
    memory = allowance.new Share();
  }

  /** It gives up the oldest stretches if they would take over half of the allowance. */
  static Selection of(Past past, Predicate<DecodedBatch> isWanted, Allowance allowance)
      throws IOException {
    try (OrderedWork work = allowance.newWork("history-input")) {
      Selection selection = new Selection(past, isWanted, allowance, work);
      past.visit(selection);
      selection.endStretch(null);
      work.finish();
      if (selection.first == null) {
        throw new HistoryRefused("There is no state yet from which requests could run again.");
      }
      return selection;
    }
  }

  Partitioner partitioner() {
    return first.partitioner();
  }

  /** Oldest first. */
  List<Stretch> stretches() {
    return List.copyOf(stretches);
  }

  Reach reach() {
    return new Reach(
        first.position(),
        first.timeMillis(),
        first.position() == 0 ? Reach.Limit.BEGINNING : limit,
        last.endPosition(),
        past.hasUnsettledEnd());
  }

  @Override
  public void cut(Snapshot snapshot) {
    allowance.pace();
    endStretch(snapshot);
    start = past.isExactAt(snapshot) ? snapshot : null;
  }

  @Override
  public void input(Past.Input more) {
    input.add(more);
  }

  private void endStretch(Snapshot end) {
    Snapshot from = start;
    List<Past.Input> all = input;
    input = new ArrayList<>();
    if (from != null) {
      work.submit(() -> select(from, end, all), this::add);
    }
  }

  private Stretch select(Snapshot from, Snapshot end, List<Past.Input> all) {
    try (Allowance.Share reading = allowance.new Share()) {
      List<LoggedBatch> batches = new ArrayList<>();
      all.forEach(each -> batches.addAll(each.read(reading::add)));
      return Stretch.select(
          from, end, batches, past.programAt(from.position()), isWanted, allowance);
    }
  }

  private void add(Stretch stretch) {
    last = stretch;
    if (!stretch.isWhole()) {
      stretches.clear();
      stretchBytes = 0;
      memory.close();
      first = null;
      limit = Reach.Limit.INPUT;
      return;
    }
    first = first == null ? stretch.start() : first;
    if (!stretch.batches().isEmpty()) {
      long before = stretchBytes;
      stretches.add(stretch);
      stretchBytes += stretch.bytes();
      while (stretchBytes > allowance.maxBytes() / 2 && stretches.size() > 1) {
        stretchBytes -= stretches.remove().bytes();
        first = stretches.element().start();
        limit = Reach.Limit.MEMORY;
      }
      memory.add(stretchBytes - before);
    }
  }
}
