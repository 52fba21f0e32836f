package baton.steps.calls;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.StringWriter;
import java.util.regex.Pattern;

/**
 * Takes from a receiver's response what the effect's type of answer has a place for. That happens
 * before the answer is logged, so the log holds no other field, and a replay reads it strictly.
 */
final class ResponseReader {
  /** A member of the answer that gets the response's status, unless the body has one so named. */
  private static final String STATUS_MEMBER = "httpStatus";

  private static final int NO_STATUS = 0;
  private static final Pattern LONE_SURROGATE = Pattern.compile("\\p{Cs}");

  private final char[] text;
  private final JsonParser in;
  private final JsonGenerator out;

  private ResponseReader(char[] text, JsonParser in, JsonGenerator out) {
    this.text = text;
    this.in = in;
    this.out = out;
  }

  /**
   * Gives JSON, which has yet to be checked against the shape.
   *
   * @throws BadCall if the answer needs a body, and that is not JSON
   */
  static String answerIn(Shape shape, int status, String body) {
    String json = (body.startsWith("\uFEFF") ? body.substring(1) : body).strip();
    boolean isStatusEnough = json.isEmpty() || (status / 100 != 2 && !json.startsWith("{"));
    if (isStatusEnough && memberOf(required(shape), STATUS_MEMBER) != null) {
      json = "{}";
    } else if (json.isEmpty()) {
      return "null";
    }
    return valueIn(shape, status, json, "the answer");
  }

  /** The same for a webhook's body, which has no status. */
  static String valueIn(Shape shape, String json) {
    if (json.isBlank()) {
      throw BadCall.malformed("the body is empty");
    }
    return valueIn(shape, NO_STATUS, json, "the body");
  }

  private static String valueIn(Shape shape, int status, String json, String what) {
    char[] text = json.toCharArray();
    return JsonInput.read(
        text,
        what,
        in -> {
          StringWriter answer = new StringWriter();
          try (JsonGenerator out = Catalogue.JSON.createGenerator(answer)) {
            in.nextToken();
            new ResponseReader(text, in, out).copy(shape, status);
          }
          // UTF-8 has no form for half of a surrogate pair, so it must stay escaped.
          return LONE_SURROGATE
              .matcher(answer.toString())
              .replaceAll(half -> "\\\\u" + Integer.toHexString(half.group().charAt(0)));
        });
  }

  /** A null shape takes everything, so that the later check can say what does not fit. */
  private void copy(Shape declared, int status) throws IOException {
    Shape shape = required(declared);
    switch (in.currentToken()) {
      case START_OBJECT -> copyObject(shape, status);
      case START_ARRAY -> {
        boolean hasElements =
            is(shape, JsonKind.ARRAY)
                || (shape != null && Containers.collectionFor(shape.raw) != null);
        out.writeStartArray();
        while (in.nextToken() != JsonToken.END_ARRAY) {
          copy(hasElements ? shape.element() : null, NO_STATUS);
        }
        out.writeEndArray();
      }
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> out.writeNumber(in.getText());
      default -> out.copyCurrentEvent(in);
    }
  }

  private void copyObject(Shape declared, int status) throws IOException {
    boolean isSealed = is(declared, JsonKind.SEALED);
    Shape shape = isSealed ? variantOf(declared) : declared;
    out.writeStartObject();
    boolean lacksStatus = status != NO_STATUS && memberOf(shape, STATUS_MEMBER) != null;
    for (String name; (name = in.nextFieldName()) != null; ) {
      in.nextToken();
      lacksStatus &= !name.equals(STATUS_MEMBER);
      Shape member = memberOf(shape, name);
      if (hasMembers(shape) && member == null && !(isSealed && name.equals(Shape.TYPE_MEMBER))) {
        in.skipChildren();
      } else {
        out.writeFieldName(name);
        boolean isMap = shape != null && Containers.mapFor(shape.raw) != null;
        copy(isMap ? shape.element() : member, NO_STATUS);
      }
    }
    if (lacksStatus) {
      out.writeNumberField(STATUS_MEMBER, status);
    }
    out.writeEndObject();
  }

  /** Looks ahead in the object that begins here. Null if it names none of the variants. */
  private Shape variantOf(Shape sealed) throws IOException {
    int start = (int) in.currentTokenLocation().getCharOffset();
    try (JsonParser ahead = Catalogue.JSON.createParser(text, start, text.length - start)) {
      ahead.nextToken();
      for (String name; (name = ahead.nextFieldName()) != null; ahead.skipChildren()) {
        ahead.nextToken();
        if (name.equals(Shape.TYPE_MEMBER)) {
          return sealed.variants().get(ahead.getText());
        }
      }
    }
    return null;
  }

  private static Shape required(Shape shape) {
    return is(shape, JsonKind.OPTIONAL) ? required(shape.element()) : shape;
  }

  /** Null if there is no such member. */
  private static Shape memberOf(Shape shape, String name) {
    int index = hasMembers(shape) ? Member.indexOf(name, shape.members()) : -1;
    return index < 0 ? null : shape.members()[index].shape();
  }

  private static boolean hasMembers(Shape shape) {
    return is(shape, JsonKind.RECORD) || is(shape, JsonKind.PLAIN);
  }

  private static boolean is(Shape shape, JsonKind form) {
    return shape != null && shape.form == form;
  }
}
