package baton.steps.calls;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import baton.steps.bytes.SipHash;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The logged form of a call. It has names and no class or field numbers, so it outlives a deploy.
 *
 * <pre>
 * call  = flags, signature, the target's key if there is one, a value for each parameter,
 *         (TERMS text)*, perhaps DESCRIPTION text, and perhaps CALLER bytes
 * value = NULL | FALSE | TRUE | INTEGER signed | DECIMAL text | DOUBLE bits | STRING text
 *       | LIST value* END | SET value* END | MAP (value value)* END | OBJECT (STRING text value)* END
 * </pre>
 *
 * An object's fields are sorted by name. Sets and maps keep the client's order, which the workflow
 * can see.
 */
public final class CallBytes {
  static final int HAS_TARGET = 1;
  static final int HAS_SET_OR_MAP = 2;
  static final int HAS_NEGATIVE_ZERO = 4;

  /** It may have {@link RetryTerms}. No bit is free, and both uses only say to look further. */
  static final int MAY_HAVE_TERMS = HAS_NEGATIVE_ZERO;

  /**
   * The calls of a jar of 0.3.0 have neither of these flags, so their identities stay as logged.
   */
  static final int HAS_DECIMAL = 8;

  static final int HAS_COLLECTION = 16;

  /** Its plain objects are {@link ExactObjects}. That is no part of its identity. */
  static final int IS_EXACT = 32;

  /**
   * It ends with the description of its {@link DescribedArguments}. That is no part of its identity
   * either, since other kinds of client send none.
   */
  static final int IS_DESCRIBED = 128;

  /**
   * It ends with {@link CallerBytes}. Only the subject is part of its identity, since a retry may
   * come with a newer token.
   */
  static final int HAS_CALLER = 64;

  private static final int NOT_OF_IDENTITY =
      HAS_NEGATIVE_ZERO | HAS_DECIMAL | IS_EXACT | IS_DESCRIBED;

  /**
   * The text of the DECIMAL that stands for a number such as {@code -0.0} in a float or a double.
   * No BigDecimal prints so. Baton 0.2 logged such a number as zero, and a retry of that call must
   * match it, so {@link #identity} takes this for zero.
   */
  static final String NEGATIVE_ZERO = "-0.0";

  /**
   * Begins an {@link InternalCall}, which has a form of its own. The zero is where a client's call
   * has the length of its signature. The rest tells it from the calls of programs that are written
   * by hand.
   */
  static final byte[] INTERNAL = {64, 0, (byte) 0xA7, (byte) 0xFF};

  static final int END = 0;
  static final int NULL = 1;
  static final int FALSE = 2;
  static final int TRUE = 3;
  static final int INTEGER = 4;
  static final int DECIMAL = 5;
  static final int DOUBLE = 6;
  static final int STRING = 7;
  static final int LIST = 8;
  static final int SET = 9;
  static final int MAP = 10;
  static final int OBJECT = 11;
  static final int DESCRIPTION = 12;
  static final int CALLER = 13;
  static final int TERMS = 14;

  private static final int DIGITS_OF_ANY_LONG = 18;

  private static final byte[] ENCODED_NEGATIVE_ZERO =
      new ByteWriter().writeByte(DECIMAL).writeString(NEGATIVE_ZERO).toByteArray();

  private CallBytes() {}

  /**
   * The bytes by which a retry is recognised as the same call. They are equal for calls with equal
   * targets, methods and values, even if a client listed a set or a map in another order, or gave a
   * decimal more trailing zeros. Usually this returns the very array that was passed in.
   */
  public static byte[] identity(byte[] call) {
    if (call.length == 0
        || ((call[0] & (HAS_SET_OR_MAP | NOT_OF_IDENTITY)) == 0 && !CallerBytes.isIn(call))) {
      return call;
    }
    try {
      ByteReader in = atArguments(call);
      ByteWriter out = new ByteWriter(call.length).writeRaw(call, 0, in.position());
      out.array()[0] &= ~NOT_OF_IDENTITY;
      while (hasArgument(in)) {
        copySorted(in, out);
      }
      if (CallerBytes.in(call) instanceof byte[] caller) {
        out.writeByte(CALLER).writeString(new ByteReader(caller).readString());
      }
      return out.toByteArray();
    } catch (MalformedBytes | NumberFormatException | ArithmeticException e) {
      return call; // It will abort when it runs.
    }
  }

  /**
   * A keyed hash of the call's identity. The key is secret, or an attacker could use someone's ID
   * first with a colliding call, and the victim would get that call's reply instead of a conflict.
   */
  public static long fingerprint(byte[] call, long secretKey) {
    return SipHash.of(secretKey, ~secretKey, identity(call));
  }

  /** Whether the call's identity depends on its {@link UnorderedArrays}. */
  static boolean hasCollection(byte[] call) {
    return call.length > 0 && (call[0] & HAS_COLLECTION) != 0;
  }

  /**
   * The user's subject, the target's key, and then the strings and whole numbers among the
   * arguments in their order, up to that many. Of bytes that are no client's call, it gives
   * whatever can be read.
   */
  public static List<String> textsIn(byte[] call, int maxCount) {
    return textsIn(call, maxCount, /* takesNumbers= */ true);
  }

  /** The same without the numbers. */
  public static List<String> stringsIn(byte[] call, int maxCount) {
    return textsIn(call, maxCount, /* takesNumbers= */ false);
  }

  private static List<String> textsIn(byte[] call, int maxCount, boolean takesNumbers) {
    List<String> texts = new ArrayList<>();
    try {
      if (CallerBytes.in(call) instanceof byte[] caller) {
        texts.add(new ByteReader(caller).readString());
      }
      ByteReader in = new ByteReader(call);
      boolean hasTarget = (in.readByte() & HAS_TARGET) != 0;
      in.skipString();
      if (hasTarget) {
        texts.add(in.readString());
      }
      while (hasArgument(in) && texts.size() < maxCount) {
        switch (in.readByte()) {
          case STRING -> texts.add(in.readString());
          case INTEGER -> {
            long number = in.readSigned();
            if (takesNumbers) {
              texts.add(Long.toString(number));
            }
          }
          case DECIMAL -> in.skipString();
          case DOUBLE -> in.skip(Long.BYTES);
          default -> {}
        }
      }
    } catch (MalformedBytes _) {
      // The texts before that are the result.
    }
    return texts;
  }

  /** A read has no ID, so one that crashes a worker is known by its workflow. */
  public static String nameOfRead(byte[] call) {
    ByteReader in = new ByteReader(call);
    in.skip(1);
    return nameOfRead(in.readString());
  }

  /**
   * What a client's call is named in reports of crashes: its ID, unless that could be taken for one
   * of the names that reads, whole workflows and internal calls have there.
   */
  public static String nameOfCall(String requestId) {
    boolean looksReserved =
        requestId.startsWith("read-")
            || requestId.startsWith("all-")
            || requestId.startsWith("internal-")
            || requestId.startsWith("escaped-");
    return looksReserved ? "escaped-" + requestId : requestId;
  }

  static String nameOfRead(String signature) {
    return "read-" + signature.substring(0, signature.indexOf('/')).replace('#', '.');
  }

  static ByteReader atArguments(byte[] call) {
    ByteReader in = new ByteReader(call);
    boolean hasTarget = (in.readByte() & HAS_TARGET) != 0;
    in.readString();
    if (hasTarget) {
      in.readString();
    }
    return in;
  }

  static ByteReader afterArguments(byte[] call) {
    ByteReader in = atArguments(call);
    while (hasArgument(in)) {
      skipValue(in);
    }
    return in;
  }

  static void skipTerms(ByteReader in) {
    while (in.skipIf(TERMS)) {
      in.skipString();
    }
  }

  static boolean hasArgument(ByteReader in) {
    return in.hasMore()
        && in.array()[in.position()] != TERMS
        && in.array()[in.position()] != DESCRIPTION
        && in.array()[in.position()] != CALLER;
  }

  static void skipValue(ByteReader in) {
    int depth = 0;
    do {
      switch (in.readBelow(OBJECT + 1)) {
        case END -> depth--;
        case INTEGER -> in.readSigned();
        case DOUBLE -> in.readLong();
        case DECIMAL, STRING -> in.skipString();
        case LIST, SET, MAP, OBJECT -> depth++;
        default -> {}
      }
    } while (depth > 0);
  }

  /** Moves past the end of a container, if that is what comes next. */
  static boolean takeEnd(ByteReader in) {
    if (in.hasMore() && in.array()[in.position()] != END) {
      return false;
    }
    in.skip(1);
    return true;
  }

  static void copySorted(ByteReader in, ByteWriter out) {
    int start = in.position();
    if (in.skipIf(ENCODED_NEGATIVE_ZERO)) {
      out.writeByte(DOUBLE).writeLong(Double.doubleToLongBits(0.0));
      return;
    } else if ((in.array()[0] & HAS_DECIMAL) != 0 && in.hasMore() && in.array()[start] == DECIMAL) {
      in.skip(1);
      writeShortest(new BigDecimal(in.readString()).stripTrailingZeros(), out);
      return;
    } else if (!in.hasMore() || in.array()[start] < LIST) {
      skipValue(in);
      out.writeRaw(in.array(), start, in.position() - start);
      return;
    }
    int tag = in.readByte();
    List<byte[]> items = new ArrayList<>();
    while (!takeEnd(in)) {
      ByteWriter item = new ByteWriter(16);
      copySorted(in, item);
      if (tag == MAP) {
        copySorted(in, item);
      }
      items.add(item.toByteArray());
    }
    if (tag == SET || tag == MAP) {
      items.sort(Arrays::compare);
    }
    out.writeByte(tag);
    items.forEach(item -> out.writeRaw(item, 0, item.length));
    out.writeByte(END);
  }

  /** Where the declared type is open, 1 is logged as an integer and 1.0 as a decimal. */
  private static void writeShortest(BigDecimal stripped, ByteWriter out) {
    if (stripped.scale() <= 0 && stripped.precision() - stripped.scale() <= DIGITS_OF_ANY_LONG) {
      out.writeByte(INTEGER).writeSigned(stripped.longValueExact());
    } else {
      out.writeByte(DECIMAL).writeString(stripped.toString());
    }
  }
}
