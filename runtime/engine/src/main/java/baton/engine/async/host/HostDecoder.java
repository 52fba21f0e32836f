package baton.engine.async.host;

import baton.engine.async.common.AsyncContext;
import baton.engine.async.common.RequestRules;
import baton.engine.async.wire.AsyncCodec;
import baton.engine.async.wire.AsyncMessage;
import baton.engine.async.wire.Envelope;
import baton.engine.async.wire.KeyTypes;
import baton.steps.bytes.ByteReader;
import java.util.ArrayList;
import java.util.List;

/** Sorts a host's envelopes into requests and other messages. Luggage stays packed. */
public final class HostDecoder {

  private final KeyTypes types;
  private final AsyncCodec codec;

  public HostDecoder(AsyncContext context) {
    types = context.types();
    codec = new AsyncCodec(types);
  }

  /** The host must get the results in the order that the envelopes came. */
  public BatchHost.Input decode(List<Envelope> envelopes) {
    BatchHost.Input input = new BatchHost.Input(new ArrayList<>(), new ArrayList<>());
    for (Envelope envelope : envelopes) {
      for (ByteReader in = envelope.bytes().reader(); in.hasMore(); ) {
        AsyncMessage message = codec.read(in);
        if (message instanceof AsyncMessage.Join join) {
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
