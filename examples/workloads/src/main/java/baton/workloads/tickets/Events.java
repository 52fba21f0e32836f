package baton.workloads.tickets;

import baton.workloads.Call;
import baton.workloads.Dice;
import baton.workloads.Json;
import baton.workloads.Phase;
import baton.workloads.Plan;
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

  private final Plan plan;
  private final int hotPercent;
  private final Tickets.Style style;
  private final List<Event> all = new ArrayList<>();
  private final Season warmUp;
  private final Season measured;

  Events(Plan plan, int hotPercent, Tickets.Style style) {
    this.plan = plan;
    this.hotPercent = hotPercent;
    this.style = style;
    warmUp = season(0, plan.warmUpRequests(), 0);
    measured = season(plan.warmUpRequests(), plan.requests() - plan.warmUpRequests(), plan.scale());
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
      all.add(new Event(all.size(), plan.tag() + "e" + all.size(), sections));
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

  Event cold(long index, Dice dice) {
    List<Event> cold = seasonOf(index).cold();
    return cold.get(dice.below(cold.size()));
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

  List<Phase> phases() {
    List<Call> sections = new ArrayList<>();
    for (Event event : all) {
      for (int from = 0; from < event.sections(); from += plan.bulk()) {
        String args = Json.array(event.key(), from, Math.min(event.sections(), from + plan.bulk()));
        sections.add(Call.of("open-" + event.key() + "." + from, "Setup", "sections", args));
      }
    }
    return List.of(
        new Phase("events", all.size(), number -> open(all.get(number))),
        new Phase("sections", sections.size(), sections::get));
  }

  private static Call open(Event event) {
    String args = Json.array(event.key(), event.sections());
    return Call.of("open-" + event.key(), "Setup", "event", args);
  }
}
