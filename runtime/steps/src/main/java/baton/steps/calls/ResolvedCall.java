package baton.steps.calls;

import baton.Entity;
import baton.abi.EntityType;
import baton.description.NotAsSent;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.MalformedBytes;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** A logged call whose workflow has been found, and whose arguments can now be built. */
public final class ResolvedCall {
  /** Gives the reference for each entity that a call names. */
  public interface Resolver {
    Entity resolve(EntityType type, String key);
  }

  private static final int ABSENT = -1;
  private static final int READ = -2;

  private final Endpoint endpoint;
  private final byte[] call;
  private final int bodyOffset;

  /** Null but in the copy that builds the arguments of an exact call, once. */
  private final ExactObjects exact;

  ResolvedCall(Endpoint endpoint, byte[] call, int bodyOffset) {
    this(endpoint, call, bodyOffset, null);
  }

  private ResolvedCall(Endpoint endpoint, byte[] call, int bodyOffset, ExactObjects exact) {
    this.exact = exact;
    this.endpoint = endpoint;
    this.call = call;
    this.bodyOffset = bodyOffset;
  }

  public Endpoint endpoint() {
    return endpoint;
  }

  /**
   * The target, if there is one, and then the arguments. Entities are resolved and constructors are
   * run from left to right, depth first. What either throws comes out unchanged, even if it is a
   * checked exception. Each call builds fresh objects.
   *
   * @throws StaleCall if the types have changed since the call was accepted
   */
  public Object[] arguments(Resolver resolver) {
    if ((call[0] & CallBytes.IS_EXACT) == 0) {
      return build(resolver);
    } else if ((call[0] & CallBytes.IS_DESCRIBED) != 0) {
      return rebuild(resolver);
    }
    ExactObjects objects = new ExactObjects();
    Object[] arguments = new ResolvedCall(endpoint, call, bodyOffset, objects).build(resolver);
    try {
      objects.requireAsGiven();
    } catch (InvocationTargetException e) {
      throw ResolvedCall.<RuntimeException>unchecked(e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new StaleCall(e.getMessage());
    }
    return arguments;
  }

  private Object[] rebuild(Resolver resolver) {
    // The copy is exact, and so takes the bits of an unsigned number.
    ResolvedCall scalars = new ResolvedCall(endpoint, call, bodyOffset, new ExactObjects());
    try {
      ByteReader in = new ByteReader(call, bodyOffset, call.length - bodyOffset);
      return new DescribedArguments(endpoint, in, shape -> scalars.value(in, shape, resolver))
          .build(resolver);
    } catch (InvocationTargetException e) {
      throw ResolvedCall.<RuntimeException>unchecked(e.getCause());
    } catch (NotAsSent e) {
      throw new IllegalArgumentException(e.getMessage());
    } catch (ReflectiveOperationException | MalformedBytes e) {
      throw new StaleCall(e.getMessage());
    }
  }

  private Object[] build(Resolver resolver) {
    try {
      ByteReader in = new ByteReader(call, bodyOffset, call.length - bodyOffset);
      int first = endpoint.isStatic() ? 0 : 1;
      Object[] arguments = new Object[first + endpoint.parameters.length];
      if (first == 1) {
        arguments[0] = resolver.resolve(endpoint.targetType(), in.readString());
      }
      for (int i = first; i < arguments.length; i++) {
        arguments[i] = value(in, endpoint.parameters[i - first].shape(), resolver);
      }
      return arguments;
    } catch (MalformedBytes e) {
      throw new StaleCall(e.getMessage());
    }
  }

  private Object value(ByteReader in, Shape shape, Resolver resolver) {
    int tag = in.readByte();
    if (shape.isUnsigned && tag != CallBytes.NULL) {
      Object number = value(tag, in, shape.shapes.of(BigInteger.class), resolver);
      return UnsignedNumbers.bitsOf((BigInteger) number, shape.raw, exact != null);
    }
    // The commonest arguments, which need no conversion and no check.
    if (tag == CallBytes.STRING && shape.raw == String.class) {
      return in.readString();
    } else if (tag == CallBytes.INTEGER && shape.form == JsonKind.LONG) {
      return in.readSigned();
    } else if (tag == CallBytes.INTEGER && shape.form == JsonKind.INT) {
      long number = in.readSigned();
      if (number != (int) number) {
        throw stale(shape);
      }
      return (int) number;
    }
    return value(tag, in, shape, resolver);
  }

  private Object value(int tag, ByteReader in, Shape shape, Resolver resolver) {
    if (tag == CallBytes.NULL) {
      return absent(shape);
    } else if (shape.form == JsonKind.OPTIONAL) {
      return Optionals.of(shape.raw, value(tag, in, shape.element(), resolver));
    }
    Object value =
        switch (tag) {
          case CallBytes.FALSE, CallBytes.TRUE -> tag == CallBytes.TRUE;
          case CallBytes.INTEGER -> ScalarConversions.integer(in.readSigned(), shape);
          case CallBytes.DECIMAL -> decimal(in.readString(), shape);
          case CallBytes.DOUBLE -> fraction(Double.longBitsToDouble(in.readLong()), shape);
          case CallBytes.STRING -> text(in.readString(), shape, resolver);
          case CallBytes.LIST, CallBytes.SET -> elements(in, shape, resolver);
          case CallBytes.MAP -> map(in, shape, resolver);
          case CallBytes.OBJECT ->
              object(in, shape.form == JsonKind.SEALED ? variant(in, shape) : shape, resolver);
          default -> null;
        };
    if (!shape.boxed.isInstance(value)) {
      throw stale(shape);
    }
    return value;
  }

  private static Object absent(Shape shape) {
    if (shape.raw.isPrimitive()) {
      throw stale(shape);
    }
    return shape.form == JsonKind.OPTIONAL ? Optionals.of(shape.raw, null) : null;
  }

  private static Object decimal(String text, Shape shape) {
    boolean isFraction = shape.form == JsonKind.FLOAT || shape.form == JsonKind.DOUBLE;
    return isFraction && text.equals(CallBytes.NEGATIVE_ZERO)
        ? fraction(-0.0, shape)
        : ScalarConversions.decimal(ScalarConversions.parseDecimal(text), shape);
  }

  private static Object fraction(double value, Shape shape) {
    return shape.form == JsonKind.FLOAT ? (Object) (float) value : (Object) value;
  }

  private static Object text(String text, Shape shape, Resolver resolver) {
    return switch (shape.form) {
      case ENUM -> shape.constantNamed(text);
      case ENTITY, SOME_ENTITY -> {
        Shapes.EntityClass found = ScalarConversions.entityClass(text, shape);
        yield found == null
            ? null
            : resolver.resolve(found.type(), ScalarConversions.entityKey(text, shape));
      }
      default -> ScalarConversions.text(text, shape);
    };
  }

  private Object elements(ByteReader in, Shape shape, Resolver resolver) {
    if (shape.form == JsonKind.ARRAY) {
      List<Object> values = new ArrayList<>();
      fill(values, in, shape, resolver);
      Object array = Array.newInstance(shape.raw.componentType(), values.size());
      for (int i = 0; i < values.size(); i++) {
        Array.set(array, i, values.get(i));
      }
      return array;
    }
    var kind = Containers.collectionFor(shape.raw);
    return kind == null ? null : fill(kind.maker().apply(shape.element().raw), in, shape, resolver);
  }

  private Object fill(Collection<Object> values, ByteReader in, Shape shape, Resolver resolver) {
    while (!CallBytes.takeEnd(in)) {
      Object element = value(in, shape.element(), resolver);
      if (!values.add(element) && !shape.shapes.isOutdated) {
        MergedKeys.requireKept(values, element);
      }
    }
    return values;
  }

  private Object map(ByteReader in, Shape shape, Resolver resolver) {
    var kind = Containers.mapFor(shape.raw);
    if (kind == null) {
      return null;
    }
    Map<Object, Object> map = kind.maker().apply(shape.key().raw);
    while (!CallBytes.takeEnd(in)) {
      int size = map.size();
      Object key = value(in, shape.key(), resolver);
      map.put(key, value(in, shape.element(), resolver));
      if (map.size() == size && !shape.shapes.isOutdated) {
        throw MergedKeys.refusalOf(key);
      }
    }
    return map;
  }

  static Shape variant(ByteReader in, Shape sealed) {
    boolean isTyped =
        in.readByte() == CallBytes.STRING
            && in.readString().equals(Shape.TYPE_MEMBER)
            && in.readByte() == CallBytes.STRING;
    if (isTyped && sealed.variants().get(in.readString()) instanceof Shape variant) {
      return variant;
    }
    throw stale(sealed);
  }

  private Object object(ByteReader in, Shape shape, Resolver resolver) {
    if (shape.form != JsonKind.RECORD && shape.form != JsonKind.PLAIN) {
      return null;
    }
    Member[] members = shape.members();
    Object[] values = new Object[members.length];
    int[] offsets = readSimpleFields(in, shape, values);
    int end = in.position();
    try {
      if (shape.plainClass() instanceof PlainClass plainClass) {
        SequencedMap<String, Object> given = new LinkedHashMap<>();
        for (int i = 0; i < members.length; i++) {
          if (offsets[i] >= 0) {
            in.moveTo(offsets[i]);
            given.put(members[i].name(), value(in, members[i].shape(), resolver));
          } else if (offsets[i] == READ) {
            given.put(members[i].name(), values[i]);
          }
        }
        in.moveTo(end);
        if (plainClass.problemWith(given.keySet()) instanceof String problem) {
          throw new StaleCall(problem);
        }
        return exact == null ? plainClass.make(given) : exact.make(plainClass, given);
      }
      Object plain = shape.form == JsonKind.PLAIN ? shape.constructor().newInstance() : null;
      for (int i = 0; i < members.length; i++) {
        if (offsets[i] >= 0) {
          in.moveTo(offsets[i]);
          values[i] = value(in, members[i].shape(), resolver);
        }
        if (plain != null && offsets[i] != ABSENT) {
          members[i].field.set(plain, values[i]);
        } else if (plain == null && offsets[i] == ABSENT) {
          values[i] = absent(members[i].shape());
        }
      }
      in.moveTo(end);
      return plain != null ? plain : shape.constructor().newInstance(values);
    } catch (InvocationTargetException e) {
      throw ResolvedCall.<RuntimeException>unchecked(e.getCause());
    } catch (ReflectiveOperationException e) {
      throw stale(shape);
    }
  }

  /**
   * Fields are logged in the order of their names, but those that may name an entity or run a
   * constructor must be built in the order of declaration. Reads the others, and returns for each
   * field where it begins, or {@link #READ} or {@link #ABSENT}.
   */
  private int[] readSimpleFields(ByteReader in, Shape shape, Object[] values) {
    Member[] members = shape.members();
    int[] offsets = new int[members.length];
    for (int index : shape.indexesByRank()) {
      Member member = members[index];
      if (!in.skipIf(member.encodedName)) {
        offsets[index] = ABSENT;
      } else if (member.shape().isScalar) {
        offsets[index] = READ;
        values[index] = value(in, member.shape(), null);
      } else {
        offsets[index] = in.position();
        CallBytes.skipValue(in);
      }
    }
    if (in.readByte() != CallBytes.END) {
      throw new StaleCall(shape + " has no field " + in.readString());
    }
    return offsets;
  }

  static StaleCall stale(Shape shape) {
    return new StaleCall("an argument is not a " + shape);
  }

  @SuppressWarnings("unchecked") // Erasure lets a checked exception through.
  private static <T extends Throwable> T unchecked(Throwable error) throws T {
    throw (T) error;
  }
}
