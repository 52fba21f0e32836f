package baton.engine.schedule;

import baton.steps.EntityType;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.List;

/** A transaction on its way to its next visit. */
record Hop(int transaction, int number, ReplyRoute route, Visit.Input input) {
  void writeTo(ByteWriter out) {
    switch (input) {
      case Visit.Start start ->
          header(out, Kind.START).writeString(start.requestId()).writeBytes(start.call());
      case Visit.Call call ->
          header(out, Kind.CALL)
              .writeUnsigned(call.type().number())
              .writeString(call.key())
              .writeBytes(call.message());
      case Visit.Return answer -> header(out, Kind.RETURN).writeBytes(answer.message());
    }
  }

  static Hop readFrom(Kind kind, ByteReader in, List<EntityType> types) {
    int transaction = in.readBelow(Integer.MAX_VALUE);
    int number = in.readBelow(Integer.MAX_VALUE);
    ReplyRoute route =
        new ReplyRoute(in.readBelow(Integer.MAX_VALUE), in.readBelow(Integer.MAX_VALUE));
    Visit.Input input =
        switch (kind) {
          case START -> new Visit.Start(in.readString(), in.readBytes());
          case CALL ->
              new Visit.Call(
                  types.get(in.readBelow(types.size())), in.readString(), in.readBytes());
          default -> new Visit.Return(in.readBytes());
        };
    return new Hop(transaction, number, route, input);
  }

  private ByteWriter header(ByteWriter out, Kind kind) {
    out.writeByte(kind.ordinal()).writeUnsigned(transaction).writeUnsigned(number);
    return out.writeUnsigned(route.origin()).writeUnsigned(route.recordKeeper());
  }
}
