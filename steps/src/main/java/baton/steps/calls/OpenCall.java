package baton.steps.calls;

import baton.Entity;
import baton.steps.EntityType;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.MalformedBytes;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** A logged call whose workflow has been found, and whose arguments can now be built. */
public final class OpenCall {
  /** Gives the reference for each entity that a call names. */
  public interface Resolver {
    Entity resolve(EntityType type, String key);
  }

  private final Endpoint endpoint;
  private final byte[] call;
  private final int bodyOffset;

  OpenCall(Endpoint endpoint, byte[] call, int bodyOffset) {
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
    try {
      ByteReader in = readerAt(bodyOffset);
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

  private ByteReader readerAt(int offset) {
    return new ByteReader(call, offset, call.length - offset);
  }

  private Object value(ByteReader in, Shape shape, Resolver resolver) {
    return value(in.readByte(), in, shape, resolver);
  }

  private Object value(int tag, ByteReader in, Shape shape, Resolver resolver) {
    if (tag == CallBytes.NULL) {
      return absent(shape);
    } else if (shape.form == Form.OPTIONAL) {
      return Optionals.of(shape.raw, value(tag, in, shape.element(), resolver));
    }
    Object value =
        switch (tag) {
          case CallBytes.FALSE, CallBytes.TRUE -> tag == CallBytes.TRUE;
          case CallBytes.INTEGER -> Scalars.integer(in.readSigned(), shape);
          case CallBytes.DECIMAL -> Scalars.decimal(Scalars.parseDecimal(in.readString()), shape);
          case CallBytes.DOUBLE -> fraction(Double.longBitsToDouble(in.readLong()), shape);
          case CallBytes.STRING -> text(in.readString(), shape, resolver);
          case CallBytes.LIST, CallBytes.SET -> elements(in, shape, resolver);
          case CallBytes.MAP -> map(in, shape, resolver);
          case CallBytes.OBJECT -> object(in, shape, resolver);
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
    return shape.form == Form.OPTIONAL ? Optionals.of(shape.raw, null) : null;
  }

  private static Object fraction(double value, Shape shape) {
    return shape.form == Form.FLOAT ? (Object) (float) value : (Object) value;
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // The form says that it is an enum.
  private static Object text(String text, Shape shape, Resolver resolver) {
    return switch (shape.form) {
      case ENUM -> shape.constants().contains(text) ? Enum.valueOf((Class) shape.raw, text) : null;
      case ENTITY, SOME_ENTITY -> {
        Shapes.EntityClass found = Scalars.entityClass(text, shape);
        yield found == null ? null : resolver.resolve(found.type(), Scalars.entityKey(text, shape));
      }
      default -> Scalars.text(text, shape);
    };
  }

  private Object elements(ByteReader in, Shape shape, Resolver resolver) {
    if (shape.form == Form.ARRAY) {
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
      values.add(value(in, shape.element(), resolver));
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
      map.put(value(in, shape.key(), resolver), value(in, shape.element(), resolver));
    }
    return map;
  }

  private Object object(ByteReader in, Shape shape, Resolver resolver) {
    if (shape.form != Form.RECORD && shape.form != Form.PLAIN) {
      return null;
    }
    Member[] members = shape.members();
    int[] offsets = locateFields(in, shape);
    try {
      Object plain = shape.form == Form.PLAIN ? shape.constructor().newInstance() : null;
      Object[] values = new Object[members.length];
      for (int i = 0; i < members.length; i++) {
        if (offsets[i] >= 0) {
          values[i] = value(readerAt(offsets[i]), members[i].shape(), resolver);
          if (plain != null) {
            members[i].field.set(plain, values[i]);
          }
        } else if (plain == null) {
          values[i] = absent(members[i].shape());
        }
      }
      return plain != null ? plain : shape.constructor().newInstance(values);
    } catch (InvocationTargetException e) {
      throw OpenCall.<RuntimeException>unchecked(e.getCause());
    } catch (ReflectiveOperationException e) {
      throw stale(shape);
    }
  }

  /** Fields are logged in the order of their names, but built in the order of declaration. */
  private static int[] locateFields(ByteReader in, Shape shape) {
    int[] offsets = new int[shape.members().length];
    Arrays.fill(offsets, -1);
    while (in.readByte() != CallBytes.END) {
      String name = in.readString();
      int index = Member.indexOf(name, shape.members());
      if (index < 0) {
        throw new StaleCall(shape + " has no field " + name);
      }
      offsets[index] = in.position();
      CallBytes.skipValue(in);
    }
    return offsets;
  }

  private static StaleCall stale(Shape shape) {
    return new StaleCall("an argument is not a " + shape);
  }

  @SuppressWarnings("unchecked") // Erasure lets a checked exception through.
  private static <T extends Throwable> T unchecked(Throwable error) throws T {
    throw (T) error;
  }
}
