package baton.steps.calls;

import baton.Records;
import baton.World;
import baton.steps.bytes.ByteWriter;
import baton.steps.release.CompilerRelease;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks one call's JSON against the declared types, and writes its {@link CallBytes}. Each method
 * starts on the first token of a value and ends on its last.
 */
final class ArgumentEncoder {
  /** An object whose "@type" comes late is read twice, so such objects may nest only this deep. */
  private static final int MOST_REREADINGS = 4;

  /** Each application has its own copy of this class. */
  private static final String KAFKA_RECORD = Records.Entry.class.getName();

  private JsonParser json;
  private int rereadings;

  /** Within a record from Kafka, since its producer may add a field at any time. */
  private boolean skipsUnknownFields;

  private final UnorderedArrays unordered;
  private final ByteWriter out = new ByteWriter(96);

  private ArgumentEncoder(JsonParser json, UnorderedArrays unordered) {
    this.unordered = unordered;
    this.json = json;
  }

  static byte[] encode(Endpoint endpoint, String key, JsonParser json, UnorderedArrays unordered)
      throws IOException {
    ArgumentEncoder encoder = new ArgumentEncoder(json, unordered);
    encoder
        .out
        .writeByte(key == null ? 0 : CallBytes.HAS_TARGET)
        .writeRaw(endpoint.encodedSignature, 0, endpoint.encodedSignature.length);
    if (key != null) {
      encoder.out.writeString(checkedKey(key));
    }
    if (json.currentToken() == JsonToken.START_ARRAY) {
      encoder.byPosition(endpoint);
    } else if (json.currentToken() == JsonToken.START_OBJECT) {
      encoder.byName(endpoint.parameters, null);
    } else {
      throw BadCall.malformed("the arguments must be a JSON array or object");
    }
    if (CallBytes.hasCollection(encoder.out.array())
        && endpoint.result().shapes.compiler.isAtLeast(CompilerRelease.V0_4_1)) {
      RetryTerms.append(encoder.out);
    }
    return encoder.out.toByteArray();
  }

  /** Checks one value, which begins at the parser's next token. */
  static void check(Shape shape, JsonParser json) throws IOException {
    if (json.nextToken() == null) {
      throw BadCall.malformed("the answer is empty");
    }
    new ArgumentEncoder(json, UnorderedArrays.NONE).value(shape);
  }

  private void byPosition(Endpoint endpoint) throws IOException {
    boolean hasEnded = false;
    for (Member parameter : endpoint.parameters) {
      hasEnded = hasEnded || json.nextToken() == JsonToken.END_ARRAY;
      if (!hasEnded) {
        member(parameter);
      } else if (parameter.isOptional()) {
        out.writeByte(CallBytes.NULL);
      } else {
        throw BadCall.malformed("too few arguments for " + endpoint);
      }
    }
    if (!hasEnded && json.nextToken() != JsonToken.END_ARRAY) {
      throw BadCall.malformed("too many arguments for " + endpoint);
    }
  }

  /** The fields of {@code owner}, or the parameters of a workflow if that is null. */
  private void byName(Member[] members, Shape owner) throws IOException {
    int base = out.size();
    int[] starts = new int[members.length];
    int[] ends = new int[members.length];
    boolean[] given = new boolean[members.length];
    String unknown = null;
    boolean skippedOutside = skipsUnknownFields;
    skipsUnknownFields |= owner != null && owner.raw.getName().equals(KAFKA_RECORD);
    for (String name; (name = json.nextFieldName()) != null; ) {
      int index = Member.indexOf(name, members);
      if (index < 0 && owner != null && (skipsUnknownFields || owner.hasCache(name))) {
        // A client cannot tell a cache from another transient field.
        unknown = owner.hasCache(name) ? unknown : name;
        json.nextToken();
        json.skipChildren();
        continue;
      } else if (index < 0 || given[index]) {
        throw BadCall.malformed(unexpectedName(name, index, members));
      }
      given[index] = true;
      Member member = members[index];
      starts[member.rank] = out.size() - base;
      boolean isNull = json.nextToken() == JsonToken.VALUE_NULL;
      // To a record, a null field and a missing one are the same.
      if (!(isNull && owner != null && owner.form == JsonKind.RECORD && isNullable(member))) {
        if (owner != null) {
          out.writeByte(CallBytes.STRING).writeString(name);
        }
        member(member);
      }
      ends[member.rank] = out.size() - base;
    }
    skipsUnknownFields = skippedOutside;
    for (int i = 0; i < members.length; i++) {
      if (!given[i] && unknown != null) {
        // It may be the missing field under another name, whose value would be lost.
        throw BadCall.malformed(unexpectedName(unknown, -1, members));
      } else if (!given[i] && owner == null && members[i].isOptional()) {
        starts[members[i].rank] = out.size() - base;
        ends[members[i].rank] = out.writeByte(CallBytes.NULL).size() - base;
      } else if (!given[i]
          && (owner == null || (owner.form == JsonKind.RECORD && !isNullable(members[i])))) {
        throw BadCall.malformed("'" + members[i].name() + "' is missing");
      }
    }
    if (owner != null && owner.plainClass() instanceof PlainClass plainClass) {
      Set<String> names =
          IntStream.range(0, members.length)
              .filter(i -> given[i])
              .mapToObj(i -> members[i].name())
              .collect(Collectors.toSet());
      if (plainClass.problemWith(names) instanceof String problem) {
        throw BadCall.malformed(problem);
      }
    }
    sortByRank(base, starts, ends);
  }

  private static boolean isNullable(Member member) {
    return !member.shape().raw.isPrimitive();
  }

  private static String unexpectedName(String name, int index, Member[] members) {
    List<String> names = Arrays.stream(members).map(Member::name).toList();
    return BadCall.quote(name) + (index < 0 ? " is not one of " + names : " is given twice");
  }

  private void sortByRank(int base, int[] starts, int[] ends) {
    byte[] unsorted = Arrays.copyOfRange(out.array(), base, out.size());
    int at = base;
    for (int rank = 0; rank < starts.length; rank++) {
      System.arraycopy(unsorted, starts[rank], out.array(), at, ends[rank] - starts[rank]);
      at += ends[rank] - starts[rank];
    }
  }

  private void member(Member member) throws IOException {
    try {
      value(member.shape());
    } catch (BadCall e) {
      throw e.under("." + member.name());
    }
  }

  private void value(Shape shape) throws IOException {
    JsonToken token = json.currentToken();
    if (shape.form == JsonKind.OPTIONAL) {
      value(shape.element());
      return;
    }
    switch (token) {
      case VALUE_NULL -> tag(CallBytes.NULL, !shape.raw.isPrimitive(), shape);
      case VALUE_TRUE, VALUE_FALSE -> truth(token == JsonToken.VALUE_TRUE, shape);
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
        if (shape.isUnsigned) { // Its range depends on whether the call is exact.
          number(readNumber(shape.shapes.of(BigInteger.class)), shape);
        } else if (!(isFraction(shape) && negativeZero(json.getText(), shape))) {
          number(readNumber(shape), shape);
        }
      }
      case VALUE_STRING -> text(json.getText(), shape);
      case START_ARRAY -> elements(shape);
      case START_OBJECT -> object(shape);
      default -> throw mismatch(shape);
    }
  }

  private void truth(boolean value, Shape shape) throws IOException {
    boolean fits = shape.boxed.isAssignableFrom(Boolean.class);
    tag(value ? CallBytes.TRUE : CallBytes.FALSE, fits, shape);
  }

  private static boolean isFraction(Shape shape) {
    return shape.form == JsonKind.FLOAT || shape.form == JsonKind.DOUBLE;
  }

  /** Writes the number and returns true if it is a zero with a sign, which a decimal would lose. */
  private boolean negativeZero(String text, Shape shape) {
    boolean isNegativeZero =
        text.startsWith("-")
            && !shape.shapes.isOutdated
            && parseNumber(text, shape) instanceof Number number
            && Double.doubleToLongBits(number.doubleValue()) == 0;
    if (isNegativeZero) {
      out.writeByte(CallBytes.DECIMAL).writeString(CallBytes.NEGATIVE_ZERO);
      out.array()[0] |= CallBytes.HAS_NEGATIVE_ZERO;
    }
    return isNegativeZero;
  }

  private Object readNumber(Shape shape) throws IOException {
    if (json.currentToken() == JsonToken.VALUE_NUMBER_INT
        && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      return ScalarConversions.integer(json.getLongValue(), shape);
    }
    return parseNumber(json.getText(), shape);
  }

  private static Object parseNumber(String text, Shape shape) {
    try {
      boolean isShort = text.length() <= ScalarConversions.MAX_DIGITS;
      return isShort
          ? ScalarConversions.decimal(ScalarConversions.parseDecimal(text), shape)
          : null;
    } catch (NumberFormatException e) {
      return null;
    }
  }

  private void number(Object number, Shape shape) throws IOException {
    if (number == null) {
      throw mismatch(shape);
    } else if (number instanceof Double || number instanceof Float) {
      long bits = Double.doubleToLongBits(((Number) number).doubleValue());
      out.writeByte(CallBytes.DOUBLE).writeLong(bits);
    } else if (number instanceof BigDecimal || number instanceof BigInteger) {
      out.writeByte(CallBytes.DECIMAL).writeString(number.toString());
      if (shape.shapes.compiler.isAtLeast(CompilerRelease.V0_3_1)) {
        out.array()[0] |= CallBytes.HAS_DECIMAL;
      }
    } else {
      out.writeByte(CallBytes.INTEGER).writeSigned(((Number) number).longValue());
    }
  }

  private void text(String text, Shape shape) throws IOException {
    String canonical =
        switch (shape.form) {
          case STRING, ENTITY -> text;
          case ENUM -> shape.constants().contains(text) ? text : null;
          case SOME_ENTITY -> ScalarConversions.entityClass(text, shape) == null ? null : text;
          default -> respell(text, shape);
        };
    tag(CallBytes.STRING, canonical != null, shape);
    if (shape.form == JsonKind.ENTITY || shape.form == JsonKind.SOME_ENTITY) {
      checkedKey(ScalarConversions.entityKey(text, shape));
    }
    out.writeString(canonical);
  }

  private static String checkedKey(String key) {
    if (World.problemWithKey(key) instanceof String problem) {
      throw BadCall.malformed(problem);
    }
    return key;
  }

  /**
   * Parses the text and prints it again, so that equal values are logged as equal bytes. A few
   * values, such as the year 10000, print in a form that cannot be parsed back.
   */
  private static String respell(String text, Shape shape) {
    boolean isStrict =
        !shape.shapes.isOutdated && (shape.form == JsonKind.UUID || shape.form == JsonKind.TIME);
    Object value = isStrict ? TextForms.read(text, shape.raw) : ScalarConversions.text(text, shape);
    if (value == null) {
      return null;
    }
    return value.equals(ScalarConversions.text(value.toString(), shape)) ? value.toString() : text;
  }

  private void elements(Shape shape) throws IOException {
    var kind = Containers.collectionFor(shape.raw);
    boolean isSet = Set.class.isAssignableFrom(shape.raw);
    if (!isSet && mayBeASet(shape)) {
      out.array()[0] |= CallBytes.HAS_COLLECTION;
      // The parser of a rereading does not know where in the arguments it is.
      isSet = rereadings == 0 && unordered.includes(json);
    }
    tag(
        isSet ? CallBytes.SET : CallBytes.LIST,
        kind != null || shape.form == JsonKind.ARRAY,
        shape);
    for (int index = 0; json.nextToken() != JsonToken.END_ARRAY; index++) {
      try {
        if (json.currentToken() == JsonToken.VALUE_NULL
            && kind != null
            && !kind.allowsNull()
            && shape.element().form != JsonKind.OPTIONAL) {
          throw mismatch(shape.element());
        }
        value(shape.element());
      } catch (BadCall e) {
        throw e.under("[" + index + "]");
      }
    }
    out.writeByte(CallBytes.END);
  }

  private static boolean mayBeASet(Shape shape) {
    return shape.form == JsonKind.COLLECTION
        && shape.raw.isAssignableFrom(Set.class)
        && shape.shapes.compiler.isAtLeast(CompilerRelease.V0_3_1);
  }

  private void variant(Shape sealed) throws IOException {
    if (!Shape.TYPE_MEMBER.equals(json.nextFieldName())) {
      rereadWithTypeFirst(sealed);
      return;
    }
    json.nextToken();
    Shape variant = sealed.variants().get(json.getText());
    if (variant == null) {
      throw untyped(sealed);
    }
    out.writeByte(CallBytes.OBJECT).writeByte(CallBytes.STRING).writeString(Shape.TYPE_MEMBER);
    out.writeByte(CallBytes.STRING).writeString(json.getText());
    byName(variant.members(), variant);
  }

  private void rereadWithTypeFirst(Shape sealed) throws IOException {
    String type = null;
    StringWriter others = new StringWriter();
    try (JsonGenerator copy = Catalogue.JSON.createGenerator(others)) {
      copy.writeStartObject();
      copy.writeNullField("");
      for (int depth = 1; depth > 0; ) {
        JsonToken token = json.currentToken();
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        if (depth == 1
            && token == JsonToken.FIELD_NAME
            && type == null
            && json.currentName().equals(Shape.TYPE_MEMBER)) {
          type = json.nextTextValue();
          if (type == null) {
            throw untyped(sealed);
          }
        } else if (token.isNumeric()) {
          copy.writeNumber(json.getText());
        } else {
          copy.copyCurrentEvent(json);
        }
        if (depth > 0) {
          json.nextToken();
        }
      }
    }
    if (type == null || !sealed.variants().containsKey(type)) {
      throw untyped(sealed);
    }
    if (++rereadings > MOST_REREADINGS) {
      throw BadCall.malformed("\"@type\" must come first in an object that is nested so deep");
    }
    JsonParser outer = json;
    String reordered =
        "{\"@type\":\"" + type + '"' + others.toString().substring("{\"\":null".length());
    try (JsonParser again = Catalogue.JSON.createParser(reordered)) {
      json = again;
      json.nextToken();
      variant(sealed);
    } finally {
      json = outer;
      rereadings--;
    }
  }

  private static BadCall untyped(Shape sealed) {
    return BadCall.malformed(
        "expected " + sealed + ", with an \"@type\" that is one of " + sealed.variants().keySet());
  }

  private void object(Shape shape) throws IOException {
    if (shape.form == JsonKind.SEALED) {
      variant(shape);
    } else if (shape.form == JsonKind.RECORD || shape.form == JsonKind.PLAIN) {
      tag(CallBytes.OBJECT, !Modifier.isAbstract(shape.raw.getModifiers()), shape);
      byName(shape.members(), shape);
    } else {
      tag(CallBytes.MAP, Containers.mapFor(shape.raw) != null, shape);
      Set<String> keys = new HashSet<>();
      Set<ByteBuffer> keysAsLogged = new HashSet<>();
      boolean mayRespell = shape.key().form != JsonKind.STRING && !shape.shapes.isOutdated;
      for (String name; (name = json.nextFieldName()) != null; ) {
        if (!keys.add(name)) {
          throw BadCall.malformed(BadCall.quote(name) + " is given twice");
        }
        try {
          int start = out.size();
          mapKey(name, shape.key());
          if (mayRespell
              && !keysAsLogged.add(
                  ByteBuffer.wrap(Arrays.copyOfRange(out.array(), start, out.size())))) {
            throw BadCall.malformed("this key is given twice, in two spellings");
          }
          json.nextToken();
          value(shape.element());
        } catch (BadCall e) {
          throw e.under("[" + BadCall.quote(name) + "]");
        }
      }
    }
    out.writeByte(CallBytes.END);
  }

  private void mapKey(String name, Shape shape) throws IOException {
    if (Number.class.isAssignableFrom(shape.boxed) && ScalarConversions.text(name, shape) == null) {
      if (!(isFraction(shape) && negativeZero(name, shape))) {
        number(parseNumber(name, shape), shape);
      }
    } else if (shape.form == JsonKind.BOOLEAN && (name.equals("true") || name.equals("false"))) {
      truth(name.equals("true"), shape);
    } else {
      text(name, shape);
    }
  }

  private void tag(int tag, boolean fits, Shape shape) throws IOException {
    if (!fits) {
      throw mismatch(shape);
    }
    out.writeByte(tag);
    if (tag == CallBytes.SET || tag == CallBytes.MAP) {
      out.array()[0] |= CallBytes.HAS_SET_OR_MAP;
    }
  }

  private BadCall mismatch(Shape shape) throws IOException {
    String found =
        switch (json.currentToken()) {
          case START_ARRAY -> "an array";
          case START_OBJECT -> "an object";
          case VALUE_STRING -> "the string " + BadCall.quote(json.getText());
          default -> BadCall.quote(json.getText());
        };
    String hint =
        switch (shape.form) {
          case ENUM -> ", one of " + shape.constants();
          case ENTITY -> ", as its key";
          case SOME_ENTITY -> ", as \"Class/key\"";
          default -> shape.shapes.isOutdated ? "" : TextForms.hintFor(shape.raw);
        };
    return BadCall.malformed("expected " + shape + hint + ", but got " + found);
  }
}
