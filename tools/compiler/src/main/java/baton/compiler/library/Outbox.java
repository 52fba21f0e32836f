package baton.compiler.library;

import baton.abi.run.TimersAndEffects;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The pending effects of one {@code Sender}, in a field that the compiler adds to it. An entity
 * with none has no outbox. {@code HiddenState} reads these fields by name.
 */
public final class Outbox {
  private final Map<String, Object> effects = new LinkedHashMap<>();

  /**
   * Each is {@code @Name json} or {@code @Name/key json}, since a deploy may change the class but
   * not what was sent. The request of an {@code HttpEffect} follows on the next line.
   */
  private final Map<String, String> bodies = new LinkedHashMap<>();

  private long lastSendPosition = -1;
  private int sendsAtThatPosition;

  private Outbox() {}

  /** The outbox and the key may be null. Returns the outbox to keep. */
  public static Outbox add(Outbox existing, Object effect, String key, String json) {
    Outbox outbox = existing == null ? new Outbox() : existing;
    long position = TimersAndEffects.position();
    if (position != outbox.lastSendPosition) {
      outbox.lastSendPosition = position;
      outbox.sendsAtThatPosition = 0;
    }
    String id = TimersAndEffects.effectId(position, outbox.sendsAtThatPosition++);
    outbox.effects.put(id, effect);
    String name = effect.getClass().getSimpleName();
    outbox.bodies.put(id, "@" + (key == null ? name : name + "/" + key) + " " + json);
    return outbox;
  }

  /** Returns null if no such effect is pending. */
  public static Object take(Outbox outbox, String id) {
    return outbox == null || outbox.bodies.remove(id) == null ? null : outbox.effects.remove(id);
  }

  /** That of the effect which was sent last. */
  public static String lastId(Outbox outbox) {
    return ((LinkedHashMap<String, String>) outbox.bodies).lastEntry().getKey();
  }

  public static Outbox unlessEmpty(Outbox outbox) {
    return outbox.effects.isEmpty() ? null : outbox;
  }
}
