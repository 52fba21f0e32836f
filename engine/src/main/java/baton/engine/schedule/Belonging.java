package baton.engine.schedule;

import baton.steps.EntityType;
import baton.steps.bytes.ByteReader;
import java.util.List;

/**
 * Where one of a transaction's {@link Belongings} lies in its packet.
 *
 * @param ticket the lender's number for the object
 * @param next the transaction's next, or null
 */
record Belonging(byte[] packet, int offset, int lender, int ticket, Belonging next) {
  /** A new timeline each time, in the settled state and not yet decoded. */
  Timeline unpack(List<EntityType> types, int transaction) {
    ByteReader in = new ByteReader(packet, offset, packet.length - offset);
    Timeline timeline = new Timeline(types.get(in.readBelow(types.size())), in.readString());
    timeline.setEncoded(in.readBytes());
    timeline.isBorrowed = true;
    timeline.visitors.add(transaction);
    return timeline;
  }
}
