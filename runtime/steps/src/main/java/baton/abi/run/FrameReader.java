package baton.abi.run;

import baton.Entity;
import baton.abi.codec.ValueReader;
import baton.steps.bytes.ByteReader;

/** Reads what a {@link FrameWriter} wrote. */
public final class FrameReader {
  private final Execution execution;
  private ByteReader in;
  private ValueReader values;

  FrameReader(Execution execution) {
    this.execution = execution;
  }

  ByteReader begin(byte[] message, int offset, int length) {
    in = new ByteReader(message, offset, length);
    values = null;
    return in;
  }

  Frame readFrame() {
    int site = (int) in.readUnsigned();
    if (site == Frame.BOUNDARY) {
      return new BoundaryFrame(null);
    }
    Frame frame =
        switch (site) {
          case Frame.GET, Frame.FIND -> new LookupFrame(site);
          case Frame.ENTRY -> new EntryFrame(null);
          case Frame.WORKFLOW_CALL -> new WorkflowCallFrame(null);
          case Frame.TAIL -> new TailCallFrame(0);
          default -> (Frame) execution.program.steps().newFrame(site);
        };
    frame.depth = (int) in.readUnsigned();
    frame.read(this);
    return frame;
  }

  public int readInt() {
    return (int) in.readSigned();
  }

  public long readLong() {
    return in.readSigned();
  }

  public float readFloat() {
    return Float.intBitsToFloat(in.readInt());
  }

  public double readDouble() {
    return Double.longBitsToDouble(in.readLong());
  }

  public String readString() {
    return switch (in.readByte()) {
      case FrameWriter.NULL -> null;
      case FrameWriter.REQUEST_ID -> execution.transaction.requestId;
      default -> in.readString();
    };
  }

  public Entity readEntity() {
    int tag = (int) in.readUnsigned();
    return tag == FrameWriter.NULL
        ? null
        : execution.stubs.stub(execution.entityType(tag - 1), in.readString());
  }

  public Object readObject() {
    if (values == null) {
      values = execution.values.reader(in);
    }
    return values.readValue();
  }

  Object[] readObjects() {
    Object[] objects = new Object[(int) in.readUnsigned()];
    for (int i = 0; i < objects.length; i++) {
      objects[i] = readObject();
    }
    return objects;
  }
}
