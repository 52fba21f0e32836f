package baton.engine.cluster.support;

import baton.engine.cluster.port.Delay;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Effects;
import baton.engine.cluster.port.Halt;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Member;
import baton.engine.cluster.port.Notice;
import baton.engine.cluster.port.Ports;
import baton.engine.cluster.port.Programs;
import baton.engine.cluster.port.Settings;
import baton.engine.settings.SettingsTable;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** One worker's surroundings. Jobs may use the final fields, and nothing else. */
public final class Environment {
  /** For a time that has not come, and is not due. */
  public static final long NEVER = Long.MAX_VALUE;

  /** No tick counts for more, so a worker that was itself stalled blames nobody for the silence. */
  private static final long MAX_TICK_MILLIS = 4L * Settings.TICK_MILLIS;

  public final Member self;
  public final Settings settings;
  public final Effects effects;
  public final Log log;
  public final Disk disk;
  public final Programs programs;

  private final Map<String, Long> counters = new TreeMap<>();
  private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
  private final SettingsTable settingsTable;
  private final SortedMap<String, String> proposedSettings;
  private long lastTickMillis;
  private long attentiveMillis;

  public Environment(Member self, Settings settings, Ports ports) {
    this.self = self;
    this.settings = settings;
    settingsTable = new SettingsTable(settings, Long.MAX_VALUE);
    proposedSettings = Collections.unmodifiableSortedMap(settingsTable.agreed());
    effects = ports.effects();
    log = ports.log();
    disk = ports.disk();
    programs = ports.programs();
    lastTickMillis = realMillis();
  }

  /**
   * The milliseconds that this worker has spent paying attention. Every timeout uses them, as does
   * any field named like {@code heardAt} or {@code failingSince}.
   */
  public long now() {
    return attentiveMillis;
  }

  /** This worker's own values of the agreed settings, which apply whenever it leads. */
  public SortedMap<String, String> proposedSettings() {
    return proposedSettings;
  }

  /** Call it only between generations, since their parts copy settings when they are built. */
  public void adoptSettings(Map<String, String> agreed) {
    if (!agreed.keySet().equals(proposedSettings.keySet())) {
      throw new Halt("The leader has other settings, so it runs another version of Baton.");
    }
    settingsTable.adopt(agreed);
    agreed.forEach(
        (name, text) -> {
          String own = proposedSettings.get(name);
          if (!text.equals(own)) {
            notice(Notice.USING_LEADERS_SETTING, "%s=%s instead of %s".formatted(name, text, own));
          }
        });
  }

  public long realMillis() {
    return effects.monotonicNanos() / 1_000_000;
  }

  public void tick() {
    long millis = realMillis();
    attentiveMillis += Math.clamp(millis - lastTickMillis, 0, MAX_TICK_MILLIS);
    lastTickMillis = millis;
  }

  /** Runs the event after the present one, so that no part is entered twice at once. */
  public void defer(Runnable event) {
    deferred.add(event);
  }

  public boolean hasDeferred() {
    return !deferred.isEmpty();
  }

  public void runDeferred() {
    for (Runnable event = deferred.poll(); event != null; event = deferred.poll()) {
      event.run();
    }
  }

  public void notice(Notice notice, String detail) {
    count(notice.name().toLowerCase(Locale.ROOT), 1);
    effects.notice(notice, detail);
  }

  /** Reports the time if it is long. */
  public void took(Delay delay, long millis, Supplier<String> detail) {
    if (millis >= settings.delayMillis) {
      effects.delayed(delay, millis, detail.get());
    }
  }

  public void count(String counter, long amount) {
    counters.merge(counter, amount, Long::sum);
  }

  public Map<String, Long> counters() {
    return new TreeMap<>(counters);
  }
}
