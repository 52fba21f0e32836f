package baton.steps.codec;

import baton.steps.bytes.MalformedBytes;
import java.lang.reflect.Array;

/** Arrays, which are made empty and then filled. */
final class ArrayKinds {
  private ArrayKinds() {}

  static final class OfReferences extends Kind {
    private static final int LONGEST = Integer.MAX_VALUE / Sizes.REFERENCE_BYTES;

    @Override
    boolean hasIdentity() {
      return true;
    }

    @Override
    void writeHead(ValueWriter out, Object array) {
      out.writeClass(array.getClass().componentType());
      out.bytes.writeUnsigned(((Object[]) array).length);
    }

    @Override
    Object readHead(ValueReader in) {
      return Array.newInstance(in.readClass(), in.bytes.readBelow(LONGEST));
    }

    @Override
    void writeBody(ValueWriter out, Object array) {
      Object[] elements = (Object[]) array;
      for (int start = 0, end; start < elements.length; start = end) {
        end = endOfRun(elements, start);
        if (end - start > 1) {
          out.bytes.writeByte(Tags.RUN).writeUnsigned(end - start);
          out.count((end - start - 1L) * Sizes.REFERENCE_BYTES);
        }
        out.writeValue(elements[start]);
      }
      out.requireWithinLimit();
    }

    private static int endOfRun(Object[] elements, int start) {
      Object first = elements[start];
      int end = start + 1;
      if (first == null) {
        while (end < elements.length && elements[end] == null) {
          end++;
        }
      } else if (first instanceof String text) {
        while (end < elements.length && text.equals(elements[end])) {
          end++;
        }
      }
      return end;
    }

    @Override
    void readBody(ValueReader in, Object array) {
      Object[] elements = (Object[]) array;
      for (int start = 0, end; start < elements.length; start = end) {
        end =
            start
                + (in.bytes.skipIf(Tags.RUN) ? in.bytes.readBelow(elements.length - start + 1) : 1);
        Object element = in.readValue();
        for (int i = start; element != null && i < end; i++) {
          elements[i] = element;
        }
      }
    }
  }

  static final class OfPrimitives extends Kind {
    @Override
    boolean hasIdentity() {
      return true;
    }

    @Override
    boolean hasBody() {
      return false;
    }

    @Override
    void writeHead(ValueWriter out, Object array) {
      int length = Array.getLength(array);
      out.bytes.writeByte(array.getClass().getName().charAt(1)).writeUnsigned(length);
      if (array instanceof byte[] bytes) {
        out.count(length);
        out.bytes.writeRaw(bytes, 0, length);
      } else if (array instanceof int[] ints) {
        out.count((long) length * Integer.BYTES);
        out.bytes.writeSigned(ints);
      } else {
        for (int i = 0; i < length; i++) {
          writeElement(out, array, i);
        }
      }
      out.requireWithinLimit();
    }

    private static void writeElement(ValueWriter out, Object array, int index) {
      switch (array) {
        case long[] longs -> out.writeLong(longs[index]);
        case boolean[] flags -> out.writeBoolean(flags[index]);
        case double[] doubles -> out.writeDouble(doubles[index]);
        case float[] floats -> out.writeFloat(floats[index]);
        case char[] characters -> writeShort(out, characters[index]);
        default -> writeShort(out, ((short[]) array)[index]);
      }
    }

    private static void writeShort(ValueWriter out, int value) {
      out.count(Short.BYTES);
      out.bytes.writeSigned(value);
    }

    @Override
    Object readHead(ValueReader in) {
      int type = in.bytes.readByte();
      if (type == 'B') {
        return in.bytes.readBytes();
      }
      int length = in.bytes.readCount();
      if (type == 'I') {
        return in.bytes.readSignedInts(length);
      }
      Object array = newArray(type, length);
      for (int i = 0; i < length; i++) {
        readElement(in, array, i);
      }
      return array;
    }

    private static Object newArray(int type, int length) {
      return switch (type) {
        case 'J' -> new long[length];
        case 'Z' -> new boolean[length];
        case 'D' -> new double[length];
        case 'F' -> new float[length];
        case 'C' -> new char[length];
        case 'S' -> new short[length];
        default -> throw new MalformedBytes("no array has the type " + type);
      };
    }

    private static void readElement(ValueReader in, Object array, int index) {
      switch (array) {
        case long[] longs -> longs[index] = in.readLong();
        case boolean[] flags -> flags[index] = in.readBoolean();
        case double[] doubles -> doubles[index] = in.readDouble();
        case float[] floats -> floats[index] = in.readFloat();
        case char[] characters -> characters[index] = (char) in.readInt();
        default -> ((short[]) array)[index] = (short) in.readInt();
      }
    }
  }
}
