package baton.server.rehearsal;

import baton.steps.calls.Catalogue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A call whose strings and integers can be replaced. The sizes of its lists stay. */
final class CallPattern {
  /** What a string or an integer is replaced by. */
  sealed interface Slot {}

  record Fixed(String text) implements Slot {}

  /** A text that no other call has. */
  record Fresh() implements Slot {}

  /** The key of any entity of that class. */
  record KeyOf(String typeName) implements Slot {}

  /** Any of that many integers. */
  record Integers(int first, int count) implements Slot {}

  private final ScriptedCall model;

  /** The JSON before each slot of the arguments, and after the last. */
  private final List<String> literals;

  /** The target's key, if there is one, and then the slots of the arguments. */
  private final List<Slot> slots;

  private CallPattern(ScriptedCall model, List<String> literals, List<Slot> slots) {
    this.model = model;
    this.literals = literals;
    this.slots = slots;
  }

  /** One that gives only that very call. */
  static CallPattern of(ScriptedCall call) {
    List<String> literals = new ArrayList<>();
    List<Slot> slots = new ArrayList<>();
    if (call.key() != null) {
      slots.add(new Fixed(call.key()));
    }
    int from = 0;
    try (JsonParser json = Catalogue.JSON.createParser(call.arguments().toCharArray())) {
      while (json.nextToken() != null) {
        boolean isInteger =
            json.currentToken() == JsonToken.VALUE_NUMBER_INT
                && json.getNumberType() == JsonParser.NumberType.INT;
        if (isInteger || json.currentToken() == JsonToken.VALUE_STRING) {
          int start = (int) json.currentTokenLocation().getCharOffset();
          literals.add(call.arguments().substring(from, start));
          String text = json.getText();
          slots.add(isInteger ? new Integers(json.getIntValue(), 1) : new Fixed(text));
          from = isInteger ? start + text.length() : (int) json.currentLocation().getCharOffset();
        }
      }
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
    literals.add(call.arguments().substring(from));
    return new CallPattern(call, literals, List.copyOf(slots));
  }

  String workflow() {
    return model.workflow();
  }

  List<Slot> slots() {
    return slots;
  }

  CallPattern with(int index, Slot slot) {
    List<Slot> changed = new ArrayList<>(slots);
    changed.set(index, slot);
    return new CallPattern(model, literals, List.copyOf(changed));
  }

  List<String> textsBy(Function<Slot, String> choice) {
    return slots.stream().map(choice).toList();
  }

  /** The call with those texts in its slots. */
  ScriptedCall call(List<String> texts) {
    int next = 0;
    String key = model.key() == null ? null : texts.get(next++);
    StringBuilder arguments = new StringBuilder(literals.getFirst());
    for (String literal : literals.subList(1, literals.size())) {
      if (slots.get(next) instanceof Integers) {
        arguments.append(texts.get(next));
      } else {
        ScriptedCall.appendQuoted(texts.get(next), arguments);
      }
      next++;
      arguments.append(literal);
    }
    return new ScriptedCall(model.className(), key, model.methodName(), arguments.toString());
  }
}
