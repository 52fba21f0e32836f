package baton.engine.replay;

import baton.abi.EntityType;
import baton.engine.run.ValueSlot;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.List;

/**
 * What a {@link SerialReplay} and its {@link ReplayOwner}s say to each other. Each message is its
 * kind and then a run of items. A replay moves every object that it touches twice, so they are
 * written without reflection.
 */
final class ReplayMessages {
  /** To an owner: the room in bytes, whether the first name is needed at any size, and names. */
  static final int FETCH = 0;

  /** The answer to that: as many of the objects as fit. */
  static final int VALUES = 1;

  /** To an owner: changed objects, and records under the type {@link #RECORD}. */
  static final int WRITE_BACK = 2;

  /** To an owner: the slice's changes have all been sent. */
  static final int END_OF_SLICE = 3;

  /** The answer to that: whether the owner needs a snapshot before it can take more. */
  static final int APPLIED = 4;

  /** In place of the number of an entity's class, for the record of a request ID. */
  static final int RECORD = -1;

  private ReplayMessages() {}

  static ByteWriter begin(int kind) {
    return new ByteWriter().writeByte(kind);
  }

  static ByteWriter writeName(ByteWriter out, int typeNumber, String key) {
    return out.writeSigned(typeNumber).writeString(key);
  }

  static void writeValue(ByteWriter out, int typeNumber, String key, byte[] stored) {
    ValueSlot.writeStored(writeName(out, typeNumber, key), stored);
  }

  static ReplaySlot readValue(ByteReader in, List<EntityType> types) {
    return new ReplaySlot(
        types.get((int) in.readSigned()), in.readString(), ValueSlot.readStored(in));
  }
}
