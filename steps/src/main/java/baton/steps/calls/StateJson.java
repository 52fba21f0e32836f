package baton.steps.calls;

import baton.Entity;
import baton.steps.codec.StoredClasses;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * An entity's fields as JSON, for people to read. It is cut short with "…" where it is long or
 * deep, and calls no method of the application's.
 */
public final class StateJson {
  private static final int MOST_VALUES = 20_000;
  private static final int MOST_ELEMENTS = 1_000;
  private static final int DEEPEST = 32;
  private static final String CUT = "…";

  private final JsonGenerator json;
  private final Set<Object> path = Collections.newSetFromMap(new IdentityHashMap<>());
  private int valuesLeft = MOST_VALUES;

  private StateJson(JsonGenerator json) {
    this.json = json;
  }

  public static String of(Entity entity) {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = new JsonFactory().createGenerator(text)) {
      new StateJson(json).writeFields(entity);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  private void write(Object value) throws IOException {
    valuesLeft--;
    switch (value) {
      case null -> json.writeNull();
      case Boolean flag -> json.writeBoolean(flag);
      case Enum<?> constant -> json.writeString(constant.name());
      case Entity entity -> json.writeString(entity.toString());
      case Optional<?> optional -> write(optional.orElse(null));
      case Number number
          when !StoredClasses.isOwn(number.getClass()) && Double.isFinite(number.doubleValue()) ->
          json.writeNumber(number.toString());
      default -> {
        if (valuesLeft < 0 || path.size() > DEEPEST || !path.add(value)) {
          json.writeString(CUT);
        } else {
          writeComposite(value);
          path.remove(value);
        }
      }
    }
  }

  private void writeComposite(Object value) throws IOException {
    if (StoredClasses.isOwn(value.getClass())) {
      writeFields(value);
    } else if (value.getClass().isArray()) {
      int length = Array.getLength(value);
      writeElements(IntStream.range(0, length).mapToObj(i -> Array.get(value, i)).iterator());
    } else if (value instanceof Collection<?> elements) {
      writeElements(elements.iterator());
    } else if (value instanceof Map<?, ?> map) {
      writeMap(map);
    } else if (value instanceof Map.Entry<?, ?> entry) {
      json.writeStartArray();
      write(entry.getKey());
      write(entry.getValue());
      json.writeEndArray();
    } else {
      json.writeString(value.toString());
    }
  }

  private void writeFields(Object owner) throws IOException {
    json.writeStartObject();
    for (Map.Entry<String, Field> field : StoredClasses.fieldsOf(owner.getClass()).entrySet()) {
      json.writeFieldName(field.getKey());
      write(StoredClasses.read(field.getValue(), owner));
    }
    json.writeEndObject();
  }

  private void writeElements(Iterator<?> elements) throws IOException {
    json.writeStartArray();
    for (int i = 0; i < MOST_ELEMENTS && valuesLeft > 0 && elements.hasNext(); i++) {
      write(elements.next());
    }
    if (elements.hasNext()) {
      json.writeString(CUT);
    }
    json.writeEndArray();
  }

  /** An object if the keys are plain, and otherwise an array of pairs. */
  private void writeMap(Map<?, ?> map) throws IOException {
    if (map.size() > MOST_ELEMENTS || !map.keySet().stream().allMatch(StateJson::isPlainKey)) {
      writeElements(map.entrySet().iterator());
      return;
    }
    json.writeStartObject();
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      Object key = entry.getKey();
      json.writeFieldName(key instanceof Enum<?> constant ? constant.name() : key.toString());
      write(entry.getValue());
    }
    json.writeEndObject();
  }

  private static boolean isPlainKey(Object key) {
    return key instanceof String
        || key instanceof Enum
        || key instanceof Entity
        || (key instanceof Number && !StoredClasses.isOwn(key.getClass()));
  }
}
