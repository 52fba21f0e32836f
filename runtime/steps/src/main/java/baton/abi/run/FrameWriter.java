package baton.abi.run;

import baton.Entity;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.ValueWriter;
import baton.steps.bytes.ByteWriter;

/** Writes the fields of frames into a message. {@link FrameReader} reads them. */
public final class FrameWriter {
  static final int NULL = 0;
  static final int REQUEST_ID = 1;
  static final int OTHER_TEXT = 2;

  private final Execution execution;
  private final ByteWriter out = new ByteWriter(1024);
  private ValueWriter values;

  FrameWriter(Execution execution) {
    this.execution = execution;
  }

  /** Starts a new message. */
  ByteWriter begin() {
    forgetValues();
    return out.clear();
  }

  /**
   * Makes what is written next refer to nothing that was written before, so that it can be decoded
   * or passed on by itself.
   */
  void forgetValues() {
    values = null;
  }

  void writeFrame(Frame frame) {
    if (frame instanceof EncodedFrames encoded) {
      out.writeRaw(encoded.message, encoded.offset, encoded.length);
      return;
    }
    out.writeUnsigned(frame.site).writeUnsigned(frame.depth);
    frame.write(this);
  }

  public void writeInt(int value) {
    out.writeSigned(value);
  }

  public void writeLong(long value) {
    out.writeSigned(value);
  }

  public void writeFloat(float value) {
    out.writeInt(Float.floatToRawIntBits(value));
  }

  public void writeDouble(double value) {
    out.writeLong(Double.doubleToRawLongBits(value));
  }

  /** The request ID is often an argument or a key, and the message has it already. */
  public void writeString(String text) {
    if (text == null) {
      out.writeByte(NULL);
    } else if (text.equals(execution.transaction.requestId)) {
      out.writeByte(REQUEST_ID);
    } else {
      out.writeByte(OTHER_TEXT).writeString(text);
    }
  }

  public void writeEntity(Entity entity) {
    if (entity == null) {
      out.writeUnsigned(NULL);
    } else {
      out.writeUnsigned(((CompiledEntity) entity).batonTypeNumber + 1L).writeString(entity.key());
    }
  }

  public void writeObject(Object value) {
    if (values == null) {
      values = execution.values.writer(out);
    }
    values.writeValue(value);
  }

  void writeObjects(Object[] objects) {
    out.writeUnsigned(objects.length);
    for (Object object : objects) {
      writeObject(object);
    }
  }
}
