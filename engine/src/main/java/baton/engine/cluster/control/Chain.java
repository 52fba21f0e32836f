package baton.engine.cluster.control;

import baton.engine.cluster.control.ControlRecord.Claim;
import baton.engine.cluster.control.ControlRecord.Knock;
import baton.engine.cluster.control.ControlRecord.Link;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Notice;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.support.Jobs;
import java.util.ArrayList;
import java.util.List;

/**
 * A leader's end of the control stream. It has one link in flight, and whatever is recorded
 * meanwhile shares the next. A link that lands right after the last counts without a read.
 */
public final class Chain {
  private static final long QUIET_MILLIS = 400;

  /** What has been learnt of the stream below {@code nextOffset}. */
  private record View(long lastCounted, long nextOffset, boolean knocked, boolean ended) {}

  private final Environment environment;
  private final Jobs jobs;
  private final long generation;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private View view;
  private boolean appending;
  private boolean looking;
  private long lookAt;

  /** The history must end with this worker's claim. */
  public Chain(Environment environment, History history) {
    this.environment = environment;
    jobs = new Jobs(environment);
    generation = history.generation();
    view =
        new View(history.lastCounted(), history.nextOffset(), history.hasUnansweredKnock(), false);
    lookAt = environment.now() + QUIET_MILLIS;
  }

  /** Records the entries together, and calls back if and when they count. */
  public void record(List<Entry> together, Runnable counted) {
    entries.addAll(together);
    listeners.add(counted);
    append();
  }

  /** Once true, nothing more will count. */
  public boolean hasEnded() {
    return view.ended();
  }

  public long lastCounted() {
    return view.lastCounted();
  }

  public long troubleMillis() {
    return jobs.troubleMillis();
  }

  public void tick() {
    jobs.tick();
    append();
    if (!appending && !looking && !view.ended() && environment.now() >= lookAt) {
      look();
    }
  }

  public void close() {
    jobs.close();
  }

  private void append() {
    if (appending || view.ended() || (listeners.isEmpty() && !view.knocked())) {
      return;
    }
    View before = view;
    Link link = new Link(generation, before.lastCounted(), List.copyOf(entries));
    List<Runnable> waiting = List.copyOf(listeners);
    entries.clear();
    listeners.clear();
    appending = true;
    jobs.insist(
        _ -> land(link, before),
        after -> {
          learn(after);
          if (after.lastCounted() != before.lastCounted()) {
            waiting.forEach(Runnable::run);
          }
          appending = false;
          append();
        });
  }

  /** An idle leader appends nothing, so it must read to hear of a knock or a claim. */
  private void look() {
    View before = view;
    looking = true;
    jobs.insist(
        _ -> readOn(before),
        after -> {
          looking = false;
          if (!appending && view.equals(before)) {
            learn(after);
          }
        });
  }

  private void learn(View after) {
    view = after;
    lookAt = environment.now() + QUIET_MILLIS;
    if (after.ended()) {
      environment.notice(Notice.DEPOSED, "generation " + generation + " has been ended in the log");
    }
  }

  /** Runs in a job. A retry appends the same link again, and only the first copy counts. */
  private View land(Link link, View before) {
    long offset = link.appendTo(environment.log);
    if (offset == before.nextOffset()) {
      return new View(offset, offset + 1, false, false);
    }
    View after = readOn(before);
    if (!after.ended() && after.lastCounted() == before.lastCounted()) {
      throw new LogUnavailable("the control log does not show offset " + offset + " yet");
    }
    return after;
  }

  /** Runs in a job. */
  private View readOn(View before) {
    long lastCounted = before.lastCounted();
    long nextOffset = before.nextOffset();
    boolean knocked = before.knocked();
    for (Log.Entry logged : environment.log.readFrom(Streams.CONTROL, nextOffset)) {
      ControlRecord record = ControlRecord.from(logged);
      boolean trimmedBySuccessor = logged.offset() != nextOffset++;
      if (trimmedBySuccessor || (record instanceof Claim claim && claim.deposes() == generation)) {
        return new View(lastCounted, nextOffset, false, true);
      }
      if (record instanceof Link link
          && link.generation() == generation
          && link.previous() == lastCounted) {
        lastCounted = logged.offset();
        knocked = false;
      }
      knocked |= record instanceof Knock;
    }
    return new View(lastCounted, nextOffset, knocked, false);
  }
}
