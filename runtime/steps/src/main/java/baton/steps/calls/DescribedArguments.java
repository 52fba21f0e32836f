package baton.steps.calls;

import baton.description.Description;
import baton.description.NotAsSent;
import baton.description.Part;
import baton.description.PartKind;
import baton.description.Rebuilder;
import baton.description.ValueWalker;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;

/**
 * Builds the arguments of a call that has a {@link Description}. The declared types alone decide
 * which classes are made, and {@link PlainClass} how, so a description passes by no check.
 */
final class DescribedArguments extends Rebuilder {
  private static final int MAX_DESCRIPTION_CHARS = 1 << 20;

  /** A part takes a byte of the call at least, but for an optional or an entry around others. */
  private static final int MAX_PARTS_PER_BYTE = 2;

  private static final int ABSENT = -1;

  private final Endpoint endpoint;
  private final ByteReader in;
  private final Map<Description, Shape> shapesOfShared = new IdentityHashMap<>();

  /** Reads the one at the reader's position. */
  private final Function<Shape, Object> scalars;

  DescribedArguments(Endpoint endpoint, ByteReader in, Function<Shape, Object> scalars) {
    super(endpoint.result().shapes.walker);
    this.endpoint = endpoint;
    this.in = in;
    this.scalars = scalars;
  }

  /**
   * @throws BadCall if the description is malformed
   */
  static byte[] append(byte[] call, String description) {
    if (description.length() > MAX_DESCRIPTION_CHARS) {
      throw BadCall.malformed("the description is over 1 MB");
    }
    try {
      var _ = Description.parse(description, maxPartsOf(call));
    } catch (IllegalArgumentException e) {
      throw BadCall.malformed(e.getMessage());
    }
    ByteWriter out = new ByteWriter(call.length + description.length() + 8);
    out.writeRaw(call, 0, call.length).writeByte(CallBytes.DESCRIPTION).writeString(description);
    out.array()[0] |= (byte) (CallBytes.IS_EXACT | CallBytes.IS_DESCRIBED);
    return out.toByteArray();
  }

  private static int maxPartsOf(byte[] call) {
    return MAX_PARTS_PER_BYTE * call.length + 256;
  }

  /** The target, if there is one, and then the arguments. They are described as one array. */
  Object[] build(ResolvedCall.Resolver resolver) throws ReflectiveOperationException {
    if (walker == null) {
      throw new StaleCall("this code takes no description of arguments");
    }
    List<Object> arguments = new ArrayList<>();
    if (!endpoint.isStatic()) {
      arguments.add(resolver.resolve(endpoint.targetType(), in.readString()));
    }
    List<Source> sources = new ArrayList<>();
    for (Member parameter : endpoint.parameters) {
      sources.add(next(parameter.shape()));
    }
    CallBytes.skipTerms(in);
    in.skip(1);
    Description all = Description.parse(in.readString(), maxPartsOf(in.array()));
    // A client with older classes describes none of the optional parameters that were added since.
    int count = Math.min(sources.size(), all.elements().size());
    Source list = _ -> Part.of(PartKind.ARRAY, Object[].class, null, sources.subList(0, count));
    arguments.addAll(Arrays.asList((Object[]) rebuild(list, all)));
    for (Source rest : sources.subList(count, sources.size())) {
      Part<Source> part = rest.open(null);
      if (part.kind() != PartKind.OPTIONAL || !part.parts().isEmpty()) {
        throw new NotAsSent("the description does not fit the JSON");
      }
      arguments.add(Optionals.of(part.type(), null));
    }
    return arguments.toArray();
  }

  private Source next(Shape shape) {
    int offset = in.position();
    CallBytes.skipValue(in);
    return described -> open(offset, shape, described);
  }

  private Part<Source> open(int offset, Shape shape, Description described) {
    int tag = offset == ABSENT ? CallBytes.NULL : in.array()[offset];
    if (tag != CallBytes.OBJECT) {
      requireOneType(described, shape);
    }
    if (shape.form == JsonKind.OPTIONAL) {
      if (described != null && described.kind() == PartKind.NULL && tag == CallBytes.NULL) {
        return Part.scalar(null);
      }
      boolean isEmpty =
          tag == CallBytes.NULL && (described == null || described.elements().isEmpty());
      List<Source> content =
          isEmpty ? List.of() : List.of(inner -> open(offset, shape.element(), inner));
      return Part.of(PartKind.OPTIONAL, shape.raw, null, content);
    } else if (tag == CallBytes.NULL && !shape.raw.isPrimitive()) {
      return Part.scalar(null);
    } else if (offset == ABSENT) {
      throw ResolvedCall.stale(shape);
    } else if (tag < CallBytes.LIST) {
      in.moveTo(offset);
      return Part.scalar(scalars.apply(shape));
    }
    in.moveTo(offset + 1);
    if (tag == CallBytes.OBJECT) {
      return fields(
          shape.form == JsonKind.SEALED ? ResolvedCall.variant(in, shape) : shape, described);
    }
    List<Source> parts = new ArrayList<>();
    while (!CallBytes.takeEnd(in)) {
      if (tag == CallBytes.MAP) {
        List<Source> pair = List.of(next(shape.key()), next(shape.element()));
        parts.add(_ -> Part.of(PartKind.ENTRY, null, null, pair));
      } else {
        parts.add(next(shape.element()));
      }
    }
    if (tag == CallBytes.MAP) {
      return Part.of(PartKind.LINKED_MAP, shape.raw, shape.key().raw, parts);
    }
    PartKind kind = shape.form == JsonKind.ARRAY ? PartKind.ARRAY : PartKind.LIST;
    return Part.of(kind, shape.raw, shape.element().raw, parts);
  }

  private Part<Source> fields(Shape shape, Description described) {
    if (shape.form != JsonKind.RECORD && shape.form != JsonKind.PLAIN) {
      throw ResolvedCall.stale(shape);
    }
    requireOneType(described, shape);
    Map<String, Source> given = new HashMap<>();
    for (int index : shape.indexesByRank()) {
      Member member = shape.members()[index];
      if (in.skipIf(member.encodedName)) {
        given.put(member.name(), next(member.shape()));
      } else if (shape.form == JsonKind.RECORD) {
        given.put(member.name(), row -> open(ABSENT, member.shape(), row));
      }
    }
    if (in.readByte() != CallBytes.END) {
      throw new StaleCall(shape + " has no field " + in.readString());
    }
    SequencedMap<String, Source> parts = new LinkedHashMap<>();
    walker
        .fieldsOf(shape.raw)
        .forEach(
            (name, field) -> {
              if (given.containsKey(name)) {
                parts.put(name, given.get(name));
              } else if (!ValueWalker.isInJson(name, field)
                  && described != null
                  && described.field(name) != null) {
                parts.put(name, DescribedArguments::unsent);
              }
            });
    return new Part<>(
        PartKind.OBJECT, shape.raw, null, List.copyOf(parts.keySet()), parts.values());
  }

  /** Otherwise a list of strings could be stored where one of numbers is declared. */
  private void requireOneType(Description described, Shape shape) {
    if (described != null
        && described.isShared()
        && shapesOfShared.putIfAbsent(described, shape) instanceof Shape first
        && first != shape
        && !(first.form == shape.form
            && (shape.form == JsonKind.COLLECTION || shape.form == JsonKind.MAP)
            && first.key() == shape.key()
            && first.element() == shape.element())) {
      throw new NotAsSent("one object is given as a " + first + " and as a " + shape);
    }
  }

  /** Nothing sets a field that JSON lacks. It must come out as it is described. */
  private static Part<Source> unsent(Description described) {
    if (!described.kind().isLeaf()) {
      throw new NotAsSent("it is transient, and both filled on first use and assigned");
    }
    return Part.leaf(described.kind(), null);
  }

  @Override
  protected Object makeObject(Class<?> type, Map<String, Object> values)
      throws ReflectiveOperationException {
    Map<String, Field> fields = walker.fieldsOf(type);
    SequencedMap<String, Object> given = new LinkedHashMap<>(values);
    given.keySet().removeIf(name -> !ValueWalker.isInJson(name, fields.get(name)));
    PlainClass plainClass = endpoint.result().shapes.of(type).maker();
    if (plainClass.problemWith(given.keySet()) instanceof String problem) {
      throw new StaleCall(problem);
    }
    return plainClass.make(given, true);
  }

  @Override
  protected boolean trustsSender() {
    return false;
  }
}
