package baton.engine.async.host;

import static baton.engine.async.common.Invariants.require;

import baton.engine.async.common.AsyncContext;
import baton.engine.async.common.RequestRules;
import baton.engine.async.wire.AsyncCodec;
import baton.engine.async.wire.AsyncMessage;
import baton.engine.async.wire.Envelope;
import baton.engine.async.wire.KeyTypes;
import baton.engine.async.wire.Loan;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.steps.bytes.ByteReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Unpacks a host's envelopes, down to the entities in the luggage, so that its own thread need not.
 */
public final class HostDecoder {

  private final KeyTypes types;
  private final AsyncCodec codec;
  private final StepExecutor executor;

  public HostDecoder(AsyncContext context) {
    types = context.types();
    codec = new AsyncCodec(types);
    executor = new StepExecutor(context.program(), 0);
  }

  /** The host must get the results in the order that the envelopes came. */
  public BatchHost.Input decode(List<Envelope> envelopes) {
    BatchHost.Input input = new BatchHost.Input(new ArrayList<>(), new ArrayList<>());
    for (Envelope envelope : envelopes) {
      for (ByteReader in = new ByteReader(envelope.bytes()); in.hasMore(); ) {
        AsyncMessage message = codec.read(in);
        if (message instanceof AsyncMessage.Join join) {
          input.parcels().add(parcelOf(join));
        } else {
          input.messages().add(message);
        }
      }
    }
    return input;
  }

  public BatchHost.Input decode(Envelope envelope) {
    return decode(List.of(envelope));
  }

  private Parcel parcelOf(AsyncMessage.Join join) {
    Parcel parcel = new Parcel(join, RequestRules.firstKeyOf(join.submission(), types));
    for (Loan loan : join.luggage()) {
      require(loan.handle() != Loan.PEEKED, "luggage has been lent", loan);
      HostedSlot slot = parcel.luggage.add(new HostedSlot(loan.type(), loan.key()));
      slot.fill(loan, HostedSlot.Access.LUGGAGE);
      if (!types.isRecord(loan.type())) {
        slot.hash = SlotTable.hashOf(slot.type, slot.key);
        executor.decodeAhead(slot);
        if (executor.takeDecodedBytes() > AsyncContext.MAX_UNCOUNTED_BYTES) {
          slot.dropDecoded();
        }
      }
    }
    return parcel;
  }
}
