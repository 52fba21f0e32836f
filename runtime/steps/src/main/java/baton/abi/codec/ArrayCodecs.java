package baton.abi.codec;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.lang.reflect.Array;
import java.util.Arrays;

/** Arrays, which are made empty and then filled. */
final class ArrayCodecs {
  private static final int LONGEST = Integer.MAX_VALUE / Sizes.REFERENCE_BYTES;

  private ArrayCodecs() {}

  static final class OfReferences extends TypeCodec {
    private static final int ELEMENTS_IN_A_PREFETCH = 512;

    OfReferences() {
      super(true, true);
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
      for (int start = 0, end, fetched = 0; start < elements.length; start = end) {
        if (start >= fetched) {
          fetched = Math.min(elements.length, start + ELEMENTS_IN_A_PREFETCH);
          out.prefetched += prefetch(elements, start, fetched);
        }
        end = endOfRun(elements, start);
        if (end - start > 1) {
          out.bytes.writeByte(Tags.RUN).writeUnsigned(end - start);
          out.count((end - start - 1L) * Sizes.REFERENCE_BYTES);
        }
        out.writeValue(elements[start]);
      }
      out.requireWithinLimit();
    }

    /** Brings the strings into the processor's cache, with their misses overlapped. */
    @SuppressWarnings("ReferenceEquality") // Equal strings that are two objects miss twice.
    private static int prefetch(Object[] elements, int from, int to) {
      int sum = 0;
      if (elements instanceof String[] strings) {
        String last = null;
        for (int i = from; i < to; i++) {
          String text = strings[i];
          // The fewer instructions lie between two misses, the more of them overlap.
          if (text != last && text != null) {
            sum += text.length();
            last = text;
          }
        }
      }
      return sum;
    }

    private static int endOfRun(Object[] elements, int start) {
      Object first = elements[start];
      int end = start + 1;
      if (first == null) {
        while (end < elements.length && elements[end] == null) {
          end++;
        }
      } else if (first instanceof String text) {
        while (end < elements.length
            && (elements[end] == first
                || (elements[end] instanceof String next
                    && mayEqual(text, next)
                    && text.equals(next)))) {
          end++;
        }
      }
      return end;
    }

    /** Spares most neighbours that differ a call of {@code equals}. */
    private static boolean mayEqual(String first, String second) {
      int last = first.length() - 1;
      return last == second.length() - 1 && (last < 0 || first.charAt(last) == second.charAt(last));
    }

    @Override
    void readBody(ValueReader in, Object array) {
      Object[] elements = (Object[]) array;
      for (int start = 0, end; start < elements.length; start = end) {
        end =
            start
                + (in.bytes.skipIf(Tags.RUN) ? in.bytes.readBelow(elements.length - start + 1) : 1);
        if (elements.getClass() == String[].class) {
          fill((String[]) elements, start, end, in.readString());
        } else if (in.readValue() instanceof Object element
            // What is gone lies in a dropped field, and may not fit the array's type.
            && !(element instanceof MigratingCodec.Gone && elements.getClass() != Object[].class)) {
          Arrays.fill(elements, start, end, element);
        }
      }
    }

    /** The JIT knows the exact class here, and drops the check of each store. */
    private static void fill(String[] strings, int start, int end, String text) {
      for (int i = start; text != null && i < end; i++) {
        strings[i] = text;
      }
    }
  }

  static final class OfPrimitives extends TypeCodec {
    OfPrimitives() {
      super(true, false);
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
        writeRuns(out.bytes, ints);
      } else {
        for (int i = 0; i < length; i++) {
          writeElement(out, array, i);
        }
      }
      out.requireWithinLimit();
    }

    /** Each number's lowest bit says whether a count of its repeats follows. */
    private static void writeRuns(ByteWriter out, int[] values) {
      for (int start = 0, end; start < values.length; start = end) {
        int value = values[start];
        end = start + 1;
        if (end < values.length && values[end] == value) {
          int differing =
              Arrays.mismatch(values, start, values.length - 1, values, end, values.length);
          end = differing < 0 ? values.length : end + differing;
          out.writeSigned(2L * value + 1).writeUnsigned(end - start);
        } else {
          out.writeSigned(2L * value);
        }
      }
    }

    private static int[] readRuns(ByteReader in, int length) {
      int[] values = new int[length];
      for (int start = 0; start < length; ) {
        long marked = in.readSigned();
        if ((marked & 1) == 0) {
          values[start++] = (int) (marked >> 1);
        } else {
          int end = start + in.readBelow(length - start + 1);
          Arrays.fill(values, start, end, (int) (marked >> 1));
          start = end;
        }
      }
      return values;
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
      if (type == 'I') {
        return readRuns(in.bytes, in.bytes.readBelow(LONGEST));
      }
      int length = in.bytes.readCount();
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
