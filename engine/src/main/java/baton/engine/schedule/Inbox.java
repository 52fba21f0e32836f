package baton.engine.schedule;

import baton.engine.batch.Reply;
import baton.engine.grid.Delivery;
import baton.engine.state.StateKey;
import baton.steps.EntityType;
import baton.steps.bytes.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** Reads what {@link Outbox} wrote, and hands each message to the part that it is for. */
final class Inbox {
  private final Worksite site;
  private final Speculation speculation;
  private final Ledger ledger;
  private final Lending lending;
  private final Belongings belongings;
  private final Scouts scouts;

  /** Pairs of transaction and hop. Like visits, aborts must wait for the round's retractions. */
  private final IntList aborts = new IntArrayList();

  private boolean acceptsOffers;

  Inbox(
      Worksite site,
      Speculation speculation,
      Ledger ledger,
      Lending lending,
      Belongings belongings,
      Scouts scouts) {
    this.belongings = belongings;
    this.scouts = scouts;
    this.site = site;
    this.speculation = speculation;
    this.ledger = ledger;
    this.lending = lending;
  }

  void readBroadcasts(Delivery delivery) {
    for (ByteReader in : delivery.broadcasts()) {
      while (in.hasMore()) {
        switch (Kind.readFrom(in)) {
          case RETRACTION -> speculation.stays().retract(readNumber(in), readNumber(in));
          case DUPLICATE -> speculation.stays().cancel(readNumber(in));
          case ABORT -> {
            aborts.add(readNumber(in));
            aborts.add(readNumber(in));
          }
          case WANDERER -> site.wanderers().add(readType(in));
          case REPLICA -> site.replicas().add(readType(in), in.readString(), in.readBytes());
          case Kind kind -> throw new IllegalStateException(kind + " was broadcast");
        }
      }
    }
  }

  /** Must follow {@link #readBroadcasts}. Returns how many there were. */
  int readMessages(Delivery delivery, boolean acceptsOffers) {
    this.acceptsOffers = acceptsOffers;
    for (int i = 0; i < aborts.size(); i += 2) {
      speculation.stays().abort(aborts.getInt(i), aborts.getInt(i + 1));
    }
    aborts.clear();
    int count = 0;
    for (ByteReader in : delivery.messages()) {
      for (; in.hasMore(); count++) {
        readMessage(Kind.readFrom(in), in);
      }
    }
    return count;
  }

  private void readMessage(Kind kind, ByteReader in) {
    switch (kind) {
      case START, CALL, RETURN -> speculation.arrive(Hop.readFrom(kind, in, site.entityTypes()));
      case CLAIM -> ledger.claim(readAsker(in), in.readString(), in.readLong());
      case LOOKUP -> ledger.lookup(readAsker(in), in.readString());
      case INSPECT -> {
        Ledger.Asker asker = readAsker(in);
        String key = in.readString();
        ledger.inspect(asker, new StateKey(in.readString(), key));
      }
      case SCOUT -> scouts.arrive(readNumber(in), readType(in), in.readString());
      case LOAN -> lending.borrow(readType(in), in.readString(), in.readBytes(), in.readBoolean());
      case HOMECOMING -> readHomecoming(readType(in), in.readString(), in.readBytes());
      case BELONGING -> belongings.arrive(in);
      case GIVE_BACK -> lending.takeBack(readNumber(in), in.readBytes());
      case RECALL -> lending.recall(readNumber(in));
      case RECORD, OUTCOME -> readOutcome(kind, readNumber(in), RequestRecord.readReply(in));
      case REPLY -> ledger.reply(readNumber(in), RequestRecord.readReply(in));
      default -> throw new IllegalStateException(kind + " was not broadcast");
    }
  }

  private void readHomecoming(EntityType type, String key, byte[] state) {
    if (acceptsOffers) {
      lending.welcomeHome(type, key, state);
    }
  }

  private void readOutcome(Kind kind, int transaction, Reply reply) {
    if (acceptsOffers && kind == Kind.RECORD) {
      ledger.record(transaction, reply);
    } else if (acceptsOffers) {
      ledger.reply(transaction, reply);
    }
  }

  private EntityType readType(ByteReader in) {
    return site.entityTypes().get(readNumber(in));
  }

  private static Ledger.Asker readAsker(ByteReader in) {
    return new Ledger.Asker(readNumber(in), readNumber(in));
  }

  private static int readNumber(ByteReader in) {
    return in.readBelow(Integer.MAX_VALUE);
  }
}
