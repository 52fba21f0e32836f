package baton.abi.run;

import baton.Entity;
import baton.IndexValues;
import baton.abi.meter.Meter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;

/** The runtime's part of the trees that the compiler puts behind {@code baton.Index}. */
public final class Indexes {
  /** Users choose the groups, so nobody may be able to find two that share a name. */
  private static final int NAME_BYTES = 24;

  private static final int TURNS_FOR_A_NAME = 16;

  private Indexes() {}

  /** The key of the node that this text stands for. Stored state depends on it. */
  public static String nameOf(String text) {
    Execution.current().meter.spendTicks(TURNS_FOR_A_NAME * Meter.TICKS_PER_TURN + text.length());
    // An encoder would make all lone surrogates the same.
    ByteBuffer characters = ByteBuffer.allocate(Character.BYTES * text.length());
    characters.asCharBuffer().put(text);
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(characters.array());
      return Base64.getUrlEncoder().encodeToString(Arrays.copyOf(digest, NAME_BYTES));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** It makes no hop. If there is no such node, a call to it throws {@code NotFound}. */
  public static Entity referenceTo(Class<?> nodeClass, String name) {
    return Entities.unchecked(nodeClass, name);
  }

  /** Aborts unless an index may hold the value, and in a read, even if the entry is there. */
  public static void checkPut(Object value) {
    Meter meter = Execution.current().meter;
    meter.spendTicks(IndexValues.check(value, meter::unsupported, meter::limitExceeded));
    Execution.current().readOnly.refuseIfReading();
  }
}
