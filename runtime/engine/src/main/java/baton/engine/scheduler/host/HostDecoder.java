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
  private final JoinAssembler assembler;

  public HostDecoder(ActorContext context) {
    types = context.types();
    codec = new ActorCodec(types);
    assembler = new JoinAssembler(codec);
  }

  /** The host must get the results in the order that the envelopes came. */
  public BatchHost.Input decode(List<Envelope> envelopes) {
    BatchHost.Input input = new BatchHost.Input(new ArrayList<>(), new ArrayList<>());
    for (Envelope envelope : envelopes) {
      for (ByteReader in = envelope.bytes().reader(); in.hasMore(); ) {
        switch (codec.read(in)) {
          case ActorMessage.Forwarded part -> addIfWhole(assembler.add(part), input);
          case ActorMessage.Announced part -> addIfWhole(assembler.add(part), input);
          case ActorMessage.Withheld part -> addIfWhole(assembler.add(part), input);
          case ActorMessage.Join join -> addIfWhole(join, input);
          case ActorMessage other -> input.messages().add(other);
        }
      }
    }
    return input;
  }

  public BatchHost.Input decode(Envelope envelope) {
    return decode(List.of(envelope));
  }

  private void addIfWhole(ActorMessage.Join join, BatchHost.Input input) {
    if (join != null) {
      input.parcels().add(new Parcel(join, RequestRules.firstKeyOf(join.submission(), types)));
    }
  }
}
