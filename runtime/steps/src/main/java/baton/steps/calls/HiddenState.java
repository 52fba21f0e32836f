package baton.steps.calls;

import baton.EffectIds;
import baton.Entity;
import baton.abi.codec.StoredClasses;
import baton.steps.Limits;
import baton.steps.PendingEffect;
import baton.steps.PendingSummary;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads the fields that the compiler has added to one entity class for its timer and its effects.
 */
public final class HiddenState {
  /** The fields of the compiler's {@code Outbox}. Its methods would charge a request's meter. */
  private record Outbox(
      Map<String, Object> effects, Map<String, String> bodies, long lastSendPosition) {}

  private static final ClassValue<HiddenState> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected HiddenState computeValue(Class<?> type) {
          return new HiddenState(StoredClasses.fieldsOf(type));
        }
      };

  private final Map<String, Field> fields;

  private HiddenState(Map<String, Field> fields) {
    this.fields = fields;
  }

  public static PendingSummary summaryOf(Entity entity) {
    long dueMillis =
        read(entity, HiddenMembers.TIMER) instanceof Long timer ? timer - 1 : PendingSummary.NONE;
    if (!(outboxOf(entity) instanceof Outbox outbox)) {
      return new PendingSummary(dueMillis, PendingSummary.NONE, PendingSummary.NONE);
    }
    String oldest = outbox.effects().keySet().iterator().next();
    return new PendingSummary(dueMillis, EffectIds.timeMillisOf(oldest), outbox.lastSendPosition());
  }

  /** Returns the value that the field had. The caller must journal the change. */
  public static long replaceTimer(Entity entity, long timer) {
    Field field = BY_CLASS.get(entity.getClass()).fields.get(HiddenMembers.TIMER);
    try {
      long before = field.getLong(entity);
      field.setLong(entity, timer);
      return before;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  public static boolean hasEffects(Entity entity) {
    return read(entity, HiddenMembers.OUTBOX) != null;
  }

  /** Oldest first. */
  public static List<PendingEffect> effectsOf(Entity entity) {
    List<PendingEffect> effects = new ArrayList<>();
    if (outboxOf(entity) instanceof Outbox outbox) {
      outbox
          .effects()
          .forEach((id, effect) -> effects.add(pending(id, effect, outbox.bodies().get(id))));
    }
    return effects;
  }

  /** The code of 0.2.0 keeps no name in front of the JSON. */
  private static PendingEffect pending(String id, Object effect, String body) {
    String className = effect.getClass().getSimpleName();
    if (!body.startsWith("@")) {
      String name = OldEffectNames.of(effect.getClass()).orElse(className);
      return new PendingEffect(id, name, body, className, id);
    }
    int end = body.indexOf(' ');
    String[] nameAndKey = body.substring(1, end).split("/", 2);
    String key = nameAndKey.length == 2 ? nameAndKey[1] : id;
    String[] jsonAndRequest = body.substring(end + 1).split("\n", 2);
    String request = jsonAndRequest.length == 2 ? jsonAndRequest[1] : null;
    return new PendingEffect(id, nameAndKey[0], jsonAndRequest[0], className, key, request);
  }

  /**
   * Whether a body has a value under one of those names that its effect would no longer be given.
   * The name alone proves nothing, since a later deploy may have added such a field again.
   */
  public static boolean hasBodyWithLostMember(
      Entity entity, Set<String> names, Catalogue catalogue) {
    if (outboxOf(entity) instanceof Outbox outbox) {
      for (Map.Entry<String, Object> effect : outbox.effects().entrySet()) {
        String body = outbox.bodies().get(effect.getKey());
        Set<String> sent =
            valuesUnder(names, pending(effect.getKey(), effect.getValue(), body).json());
        if (!sent.isEmpty()
            && !valuesUnder(names, presentBodyOf(effect.getValue(), catalogue)).containsAll(sent)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Empty if it has none, so that every dropped name counts. */
  private static String presentBodyOf(Object effect, Catalogue catalogue) {
    try {
      return new String(
          catalogue.jsonOf(effect, Limits.DEFAULT.valueBytes()), StandardCharsets.UTF_8);
    } catch (RuntimeException unwritable) {
      return "";
    }
  }

  /** The texts, numbers and names within the members that have one of those names. */
  private static Set<String> valuesUnder(Set<String> names, String json) {
    Set<String> values = new HashSet<>();
    try (JsonParser parser = Catalogue.JSON.createParser(json)) {
      int memberDepth = Integer.MAX_VALUE;
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        int depth = parser.getParsingContext().getNestingDepth();
        if (token == JsonToken.FIELD_NAME && depth <= memberDepth) {
          memberDepth = names.contains(parser.currentName()) ? depth : Integer.MAX_VALUE;
        } else if (depth < memberDepth) {
          memberDepth = Integer.MAX_VALUE;
        } else if (token != JsonToken.VALUE_NULL) {
          values.add(parser.getText());
        }
      }
    } catch (IOException pastALimit) {
      values.add(json); // Only the very same body then holds all of it.
    }
    return values;
  }

  @SuppressWarnings("unchecked")
  private static Outbox outboxOf(Entity entity) {
    Object outbox = read(entity, HiddenMembers.OUTBOX);
    return outbox == null
        ? null
        : new Outbox(
            (Map<String, Object>) read(outbox, "effects"),
            (Map<String, String>) read(outbox, "bodies"),
            (long) read(outbox, "lastSendPosition"));
  }

  /** Null if its class has no such field. */
  static Object read(Object owner, String name) {
    return BY_CLASS.get(owner.getClass()).fields.get(name) instanceof Field field
        ? StoredClasses.read(field, owner)
        : null;
  }
}
