package baton.engine.replay;

import baton.abi.EntityType;
import baton.engine.run.ValueSlot;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.List;

/**
 * What a {@link ReplayCoordinator} and its {@link ReplayMember}s say to each other. Each message is
 * its kind and then a run of items. A replay moves every object that it touches twice, so they are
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

  /** To a worker: the number of lanes, and the batches of its own with their indexes. */
  static final int SHARE = 5;

  /** From a lane to an owner: names, each with the batches that use it. */
  static final int CLAIMS = 6;

  /** The answer to all of those: steps, each about one of the lane's claims. */
  static final int PLAN = 7;

  /** From one lane to another: objects, each with the batch that awaits it. */
  static final int VERSIONS = 8;

  /** From a lane to an owner: like {@link #WRITE_BACK}, but kept only if all lanes are complete. */
  static final int RESULTS = 9;

  /** From a lane to every worker: whether it is complete. */
  static final int END_OF_LANE = 10;

  /** From a lane to the coordinator: its {@link ReplayedCalls}. */
  static final int DIGESTS = 11;

  /** In place of {@link #APPLIED}, if a lane has given up. */
  static final int ABANDONED = 12;

  /** To a worker, before its share: its {@link KeptBatches}. From cluster version 17. */
  static final int HAND_OVER = 13;

  /** From there to an owner, before its claims: versions, each with its batch and position. */
  static final int KEPT = 14;

  /** A step of a plan: the owner's value. */
  static final int LOAD = 0;

  /** A step of a plan: that batch needs a version from another lane. */
  static final int AWAIT = 1;

  /** A step of a plan: after that batch, the version goes to that worker, for that batch. */
  static final int PASS = 2;

  /** A step of a plan: the lane's last version goes home. */
  static final int RETURN = 3;

  /** The only step of a plan that does not fit its owner's memory. */
  static final int NO_ROOM = 4;

  /** A step of a plan: the version for that batch, which a kept batch wrote. */
  static final int SUPPLY = 5;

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
