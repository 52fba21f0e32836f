package baton.abi.run;

import baton.abi.EntityType;
import baton.steps.Facts;
import baton.steps.Outcome;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * The messages between visits, and the choice of which frames go in them.
 *
 * <pre>
 * call:   transaction, meter, CALL, target, callee's frame, travelling frames, return address
 * answer: transaction, meter, RESULT or EXCEPTION, value, return address
 * ending: transaction, meter, COMMITTED or ABORTED, the reply's JSON
 * </pre>
 *
 * The last byte is the length of the return address, so that the frames before it can be skipped.
 */
final class Messages {
  private static final int CALL = 0;
  private static final int RESULT = 1;
  private static final int EXCEPTION = 2;
  private static final int TRACED_EXCEPTION = 3;
  private static final int COMMITTED = 4;
  private static final int ABORTED = 5;

  private final Execution execution;
  private final FrameWriter writer;
  private final FrameReader reader;
  private final FrameMobility mobility;

  Messages(Execution execution) {
    this.execution = execution;
    writer = new FrameWriter(execution);
    reader = new FrameReader(execution);
    mobility = new FrameMobility(execution);
  }

  /** Sends off a continuation whose top frame is the callee's, and parks what cannot go along. */
  Outcome call(Continuation rest, ParkedFrames parking) {
    ByteWriter out = begin(CALL).writeUnsigned(execution.targetType.number());
    writer.writeString(execution.targetKey);
    writer.writeFrame(rest.pop());
    int sizeLimit = out.size() + FrameMobility.MAX_BYTES;
    while (rest.top != null) {
      BoundaryFrame boundary = (BoundaryFrame) rest.pop();
      out.writeUnsigned(Frame.BOUNDARY);
      if (!writeUpToBoundary(rest, boundary, out, sizeLimit)) {
        // This entity's frames must park, so the answer has to come back here. Nothing is gained by
        // sending the frames beneath them.
        long ticket = execution.transaction.ticket();
        ReturnAddress address =
            new ReturnAddress(execution.host.worker(), ticket, siteOf(rest.top));
        parking.park(address, boundary.cell, rest.top, rest.next);
        rest.top = null;
        rest.next = address;
      }
    }
    write(out, rest.next);
    return new Outcome.Call(execution.targetType, execution.targetKey, out.toByteArray());
  }

  private static int siteOf(Frame top) {
    return top instanceof EncodedFrames encoded
        ? (int) new ByteReader(encoded.message, encoded.offset, encoded.length).readUnsigned()
        : top.site;
  }

  /**
   * Writes one entity's frames and takes them off the continuation. If any of them cannot travel,
   * it writes none, and returns false.
   */
  private boolean writeUpToBoundary(
      Continuation rest, BoundaryFrame above, ByteWriter out, int sizeLimit) {
    mobility.owner = above.cell;
    Frame end = rest.top;
    for (; end != null && end.site != Frame.BOUNDARY; end = end.caller) {
      if (mobility.isOwnerTooLarge() || !end.canTravel(mobility)) {
        return false;
      }
    }
    int sizeBefore = out.size();
    writer.forgetValues();
    for (Frame frame = rest.top; frame != end && out.size() <= sizeLimit; frame = frame.caller) {
      writer.writeFrame(frame);
    }
    if (rest.top != null && out.size() > sizeLimit) {
      out.truncate(sizeBefore);
      return false;
    }
    rest.top = end;
    return true;
  }

  Outcome answer(ReturnAddress address) {
    Throwable thrown = execution.thrown;
    boolean traced = thrown != null && execution.program.isTracing();
    ByteWriter out = begin(thrown == null ? RESULT : traced ? TRACED_EXCEPTION : EXCEPTION);
    writer.writeObject(thrown == null ? execution.answer : thrown);
    if (traced) {
      StackTraces.write(out, thrown);
    }
    return new Outcome.Return(address.worker(), write(out, address).toByteArray());
  }

  /**
   * A message that carries the workflow's outcome to the next worker that {@link Completion} must
   * visit.
   */
  byte[] ending(Outcome outcome) {
    ByteWriter out =
        outcome instanceof Outcome.Committed committed
            ? begin(COMMITTED).writeBytes(committed.resultJson())
            : begin(ABORTED).writeBytes(((Outcome.Aborted) outcome).errorJson());
    return write(out, null).toByteArray();
  }

  private ByteWriter begin(int kind) {
    ByteWriter out = writer.begin();
    execution.transaction.write(out);
    if (execution.program.endpoint(execution.transaction.endpoint).isSignedIn()) {
      execution.transaction.writeCaller(out);
    }
    execution.unverified.write(out);
    execution.meter.save(out);
    execution.values.save(out);
    return out.writeByte(kind);
  }

  /** Restores the execution and the continuation. For a call, it also sets the target. */
  void receive(Facts facts, byte[] message, Continuation into) {
    int addressLength = message[message.length - 1];
    int addressOffset = message.length - 1 - addressLength;
    into.next =
        addressLength == 0
            ? null
            : readAddress(new ByteReader(message, addressOffset, addressLength));
    ByteReader in = reader.begin(message, 0, addressOffset);
    execution.transaction.read(facts, in);
    if (execution.program.endpoint(execution.transaction.endpoint).isSignedIn()) {
      execution.transaction.readCaller(in);
    }
    execution.announceVisit();
    execution.unverified.read(in, execution);
    execution.meter.restore(facts.limits(), in);
    execution.values.restore(in);
    int kind = in.readByte();
    if (kind == CALL) {
      EntityType type = execution.entityType((int) in.readUnsigned());
      execution.targetKey = reader.readString();
      execution.targetType = type;
      into.top = readUpToBoundary(in);
    } else if (kind == COMMITTED) {
      execution.answer = new Outcome.Committed(in.readBytes());
    } else if (kind == ABORTED) {
      execution.answer = new Outcome.Aborted(in.readBytes());
    } else if (kind == RESULT) {
      execution.answer = reader.readObject();
    } else {
      execution.thrown = (Throwable) reader.readObject();
      if (kind == TRACED_EXCEPTION) {
        StackTraces.read(in, execution.thrown);
      }
    }
  }

  Frame decode(EncodedFrames encoded) {
    return readUpToBoundary(reader.begin(encoded.message, encoded.offset, encoded.length));
  }

  /** Decodes one entity's frames and the boundary beneath them, and leaves the others encoded. */
  private Frame readUpToBoundary(ByteReader in) {
    Frame top = reader.readFrame();
    Frame bottom = top;
    while (bottom.site != Frame.BOUNDARY && in.hasMore()) {
      bottom.caller = reader.readFrame();
      bottom = bottom.caller;
    }
    bottom.caller =
        in.hasMore() ? new EncodedFrames(in.array(), in.position(), in.remaining()) : null;
    return top;
  }

  private static ByteWriter write(ByteWriter out, ReturnAddress address) {
    int start = out.size();
    if (address != null) {
      out.writeUnsigned(address.worker())
          .writeUnsigned(address.ticket())
          .writeUnsigned(address.site());
    }
    return out.writeByte(out.size() - start);
  }

  private static ReturnAddress readAddress(ByteReader in) {
    return new ReturnAddress((int) in.readUnsigned(), in.readUnsigned(), (int) in.readUnsigned());
  }
}
