package baton.workloads.tickets;

import baton.workloads.JsonArguments;
import baton.workloads.SetupPhase;
import baton.workloads.WorkloadCall;
import baton.workloads.WorkloadRandom;
import baton.workloads.WorkloadSize;
import java.util.ArrayList;
import java.util.List;

/**
 * What is on sale. Scale 1 has one event of 18 million seats and 2,100 of 20,000. The warm-up has
 * events of its own, and a run that would sell out gets more: further cold events from the start,
 * and a next hot event when one is nearly gone.
 */
final class Events {
  record Event(int number, String key, int sections) {}

  /** The events for the requests from {@code firstIndex} on. Hot ones take turns. */
  private record Season(
      long firstIndex,
      long requestsPerHot,
      long requestsForCold,
      List<Event> hot,
      List<Event> cold) {}

  static final int SEATS_PER_SECTION = 500;
  static final int SEATS_PER_ORDER = 4;
  static final int ORDERS_PER_SECTION = SEATS_PER_SECTION / SEATS_PER_ORDER;
  private static final int HOT_SECTIONS = 36_000;
  private static final int COLD_SECTIONS = 40;
  private static final int STADIUM_SECTIONS = 160;

  /** A stadium gets this many requests for each order that it has room for. */
  private static final double STADIUM_DEMAND = 1.4;

  /**
   * Buyers who choose their seats leave gaps. This many ask for each row, so a seventh are too
   * late.
   */
  private static final double PICK_DEMAND = 1.0 / 3;

  private final WorkloadSize size;
  private final int hotPercent;
  private final Tickets.Style style;
  private final List<Event> all = new ArrayList<>();
  private final Season warmUp;
  private final Season measured;

  Events(WorkloadSize size, int hotPercent, Tickets.Style style) {
    this.size = size;
    this.hotPercent = hotPercent;
    this.style = style;
    warmUp = season(0, size.warmUpRequests(), 0);
    measured = season(size.warmUpRequests(), size.requests() - size.warmUpRequests(), size.scale());
  }

  /** Sizes events for every request. The 6% that are declined leave room for chance. */
  private Season season(long firstIndex, long requests, double scale) {
    boolean stadiums = style == Tickets.Style.STADIUM;
    double perSection = ORDERS_PER_SECTION * (style == Tickets.Style.PICK ? PICK_DEMAND : 1);
    double hotRequests = requests * hotPercent / 100.0;
    int sectionsNeeded = (int) Math.max(HOT_SECTIONS * scale, hotRequests / perSection + 4);
    int hotSections = stadiums ? STADIUM_SECTIONS : Math.min(HOT_SECTIONS, sectionsNeeded);
    double perHotEvent = hotSections * perSection * (stadiums ? STADIUM_DEMAND : 1);
    long requestsPerHot = (long) (perHotEvent * 100 / Math.max(hotPercent, 1));
    long hotCount = hotPercent == 0 ? 0 : Math.ceilDiv(requests, requestsPerHot);
    double perColdEvent = COLD_SECTIONS * perSection;
    long coldCount =
        (long) Math.ceil(Math.max(2_100 * scale, (requests - hotRequests) / perColdEvent));
    long requestsForCold = (long) (coldCount * perColdEvent * 100 / Math.max(100 - hotPercent, 1));
    return new Season(
        firstIndex,
        requestsPerHot,
        requestsForCold,
        add(hotCount, hotSections),
        add(coldCount, COLD_SECTIONS));
  }

  private List<Event> add(long count, int sections) {
    int first = all.size();
    for (int i = 0; i < count; i++) {
      all.add(new Event(all.size(), size.tag() + "e" + all.size(), sections));
    }
    return List.copyOf(all.subList(first, all.size()));
  }

  /** As Kestrel's {@code Setup} prices them. */
  static long centsPerSeat(int section) {
    return 14_000 - 1_000 * (section % 10);
  }

  List<Event> all() {
    return all;
  }

  /** Without hot events, any event is as hot as another. */
  Event hot(long index) {
    Season season = seasonOf(index);
    return season.hot().isEmpty()
        ? season.cold().getFirst()
        : season.hot().get((int) ((index - season.firstIndex()) / season.requestsPerHot()));
  }

  Event cold(long index, WorkloadRandom random) {
    return coldAmong(Integer.MAX_VALUE, index, random);
  }

  /** One of the first so many. */
  Event coldAmong(int count, long index, WorkloadRandom random) {
    List<Event> cold = seasonOf(index).cold();
    return cold.get(random.below(Math.min(count, cold.size())));
  }

  /** How far the sale of a hot or a cold event has come by this request, from 0 to 1. */
  double progress(long index, boolean hot) {
    Season season = seasonOf(index);
    long length = hot ? season.requestsPerHot() : season.requestsForCold();
    return (double) ((index - season.firstIndex()) % length) / length;
  }

  private Season seasonOf(long index) {
    return index < measured.firstIndex() ? warmUp : measured;
  }

  List<SetupPhase> phases() {
    List<WorkloadCall> sections = new ArrayList<>();
    for (Event event : all) {
      for (int from = 0; from < event.sections(); from += size.bulk()) {
        String args =
            JsonArguments.array(event.key(), from, Math.min(event.sections(), from + size.bulk()));
        sections.add(
            WorkloadCall.of("open-" + event.key() + "." + from, "Setup", "sections", args));
      }
    }
    return List.of(
        new SetupPhase("events", all.size(), number -> open(all.get(number))),
        new SetupPhase("sections", sections.size(), sections::get));
  }

  private static WorkloadCall open(Event event) {
    String args = JsonArguments.array(event.key(), event.sections());
    return WorkloadCall.of("open-" + event.key(), "Setup", "event", args);
  }
}
