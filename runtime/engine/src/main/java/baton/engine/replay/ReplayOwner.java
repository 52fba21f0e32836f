package baton.engine.replay;

import baton.abi.EntityType;
import baton.engine.pending.PendingIndex;
import baton.engine.run.ValueSlot;
import baton.engine.state.Overlay;
import baton.engine.state.StateKey;
import baton.steps.PendingSummary;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * An owner's part in a {@link ReplayCoordinator}: it sends copies of its objects, and stores what
 * comes back. Nothing else may use the overlay until the replay has ended, except to cut it at a
 * pause.
 */
public final class ReplayOwner {
  private final List<EntityType> types;
  private final Overlay overlay;
  private final PendingIndex pending;
  private final BooleanSupplier isFull;

  /**
   * @param isFull whether it holds so many changes that a snapshot must come before any more
   */
  public ReplayOwner(
      List<EntityType> types, Overlay overlay, PendingIndex pending, BooleanSupplier isFull) {
    this.types = types;
    this.overlay = overlay;
    this.pending = pending;
    this.isFull = isFull;
  }

  /** Returns the answer, if that message has one. */
  Optional<byte[]> answer(byte[] message) {
    ByteReader in = new ByteReader(message);
    return switch (in.readByte()) {
      case ReplayMessages.FETCH -> Optional.of(fetch(in));
      case ReplayMessages.WRITE_BACK -> {
        writeAll(in);
        yield Optional.empty();
      }
      case ReplayMessages.END_OF_SLICE -> Optional.of(endSlice());
      default -> throw new IllegalStateException("not for an owner: " + message[0]);
    };
  }

  byte[] read(EntityType type, String key) {
    return Objects.requireNonNullElse(
        overlay.read(new StateKey(type.name(), key)), ValueSlot.ABSENT);
  }

  void writeAll(ByteReader in) {
    while (in.hasMore()) {
      write((int) in.readSigned(), in.readString(), ValueSlot.readStored(in));
    }
  }

  void write(ReplaySlot version) {
    write(version.type.number(), version.key, version.storedOrNull());
  }

  /** Returns the message that says so. */
  byte[] endSlice() {
    pending.flush();
    return ReplayMessages.begin(ReplayMessages.APPLIED)
        .writeBoolean(isFull.getAsBoolean())
        .toByteArray();
  }

  private byte[] fetch(ByteReader in) {
    ByteWriter out = ReplayMessages.begin(ReplayMessages.VALUES);
    long roomBytes = in.readUnsigned();
    for (boolean isNeeded = in.readBoolean(); in.hasMore() && roomBytes >= 0; isNeeded = false) {
      EntityType type = types.get((int) in.readSigned());
      String key = in.readString();
      byte[] stored = read(type, key);
      roomBytes -= isNeeded ? 0 : ValueSlot.memoryBytesOf(stored);
      if (roomBytes >= 0) {
        ReplayMessages.writeValue(out, type.number(), key, stored);
      }
    }
    return out.toByteArray();
  }

  private void write(int typeNumber, String key, byte[] stored) {
    if (typeNumber == ReplayMessages.RECORD) {
      overlay.write(StateKey.ofRequest(key), stored);
      return;
    }
    EntityType type = types.get(typeNumber);
    StateKey name = new StateKey(type.name(), key);
    if (type.hasPending()) {
      pending.update(name, PendingSummary.in(overlay.read(name)), PendingSummary.in(stored));
    }
    if (stored != ValueSlot.ABSENT) {
      overlay.write(name, stored);
    } else if (overlay.read(name) != null) { // One lane may delete what another has created.
      overlay.delete(name);
    }
  }
}
