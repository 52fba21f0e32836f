package baton.engine.scheduler.host;

import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.RequestRules;
import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.KeyTypes;
import baton.steps.bytes.ByteReader;
import java.util.ArrayList;
import java.util.List;

/** Sorts a host's envelopes into requests and other messages. Luggage stays packed. */
public final class HostDecoder {

  private final KeyTypes types;
  private final ActorCodec codec;

  public HostDecoder(ActorContext context) {
    types = context.types();
    codec = new ActorCodec(types);
  }

  /** The host must get the results in the order that the envelopes came. */
  public BatchHost.Input decode(List<Envelope> envelopes) {
    BatchHost.Input input = new BatchHost.Input(new ArrayList<>(), new ArrayList<>());
    for (Envelope envelope : envelopes) {
      for (ByteReader in = envelope.bytes().reader(); in.hasMore(); ) {
        ActorMessage message = codec.read(in);
        if (message instanceof ActorMessage.Join join) {
          input.parcels().add(new Parcel(join, RequestRules.firstKeyOf(join.submission(), types)));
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
}
