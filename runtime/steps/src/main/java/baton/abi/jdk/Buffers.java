package baton.abi.jdk;

import baton.abi.Replaces;
import baton.abi.values.Barriers;
import java.nio.ByteBuffer;

/**
 * Replaces the methods of {@code ByteBuffer} that write. A buffer's array may be part of an
 * entity's state, or frozen, so each write must pass the barrier.
 */
public final class Buffers {
  private Buffers() {}

  @Replaces(ByteBuffer.class)
  public static ByteBuffer put(ByteBuffer buffer, byte value) {
    return opened(buffer, buffer.position(), 1).put(value);
  }

  @Replaces(ByteBuffer.class)
  public static ByteBuffer put(ByteBuffer buffer, int index, byte value) {
    return opened(buffer, index, 1).put(index, value);
  }

  @Replaces(ByteBuffer.class)
  public static ByteBuffer putChar(ByteBuffer buffer, char value) {
    return opened(buffer, buffer.position(), Character.BYTES).putChar(value);
  }

  @Replaces(ByteBuffer.class)
  public static ByteBuffer putChar(ByteBuffer buffer, int index, char value) {
    return opened(buffer, index, Character.BYTES).putChar(index, value);
  }

  @Replaces(ByteBuffer.class)
  public static ByteBuffer putShort(ByteBuffer buffer, short value) {
    return opened(buffer, buffer.position(), Short.BYTES).putShort(value);
  }

  @Replaces(ByteBuffer.class)
  public static ByteBuffer putShort(ByteBuffer buffer, int index, short value) {
    return opened(buffer, index, Short.BYTES).putShort(index, value);
  }

  @Replaces(ByteBuffer.class)
  public static ByteBuffer putInt(ByteBuffer buffer, int value) {
    return opened(buffer, buffer.position(), Integer.BYTES).putInt(value);
  }

  @Replaces(ByteBuffer.class)
  public static ByteBuffer putInt(ByteBuffer buffer, int index, int value) {
    return opened(buffer, index, Integer.BYTES).putInt(index, value);
  }

  @Replaces(ByteBuffer.class)
  public static ByteBuffer putLong(ByteBuffer buffer, long value) {
    return opened(buffer, buffer.position(), Long.BYTES).putLong(value);
  }

  @Replaces(ByteBuffer.class)
  public static ByteBuffer putLong(ByteBuffer buffer, int index, long value) {
    return opened(buffer, index, Long.BYTES).putLong(index, value);
  }

  @Replaces(ByteBuffer.class)
  public static ByteBuffer put(ByteBuffer buffer, byte[] source) {
    return opened(buffer, buffer.position(), source.length).put(source);
  }

  @Replaces(ByteBuffer.class)
  public static ByteBuffer put(ByteBuffer buffer, byte[] source, int offset, int length) {
    return opened(buffer, buffer.position(), length).put(source, offset, length);
  }

  @Replaces(ByteBuffer.class)
  public static ByteBuffer put(ByteBuffer buffer, ByteBuffer source) {
    return opened(buffer, buffer.position(), source.remaining()).put(source);
  }

  @Replaces(ByteBuffer.class)
  public static ByteBuffer compact(ByteBuffer buffer) {
    return opened(buffer, 0, buffer.remaining()).compact();
  }

  /** Every buffer that an application can make has a whole array behind it. */
  private static ByteBuffer opened(ByteBuffer buffer, int index, int length) {
    Barriers.beforeWriting(buffer.array(), index, index + length);
    return buffer;
  }
}
