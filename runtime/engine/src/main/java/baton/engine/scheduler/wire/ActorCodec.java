package baton.engine.scheduler.wire;

import baton.abi.EntityType;
import baton.engine.batch.IdRules;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.RequestRecord;
import baton.engine.batch.Submission;
import baton.engine.run.ValueSlot;
import baton.engine.waits.HostWait;
import baton.steps.Outcome;
import baton.steps.RequestLog;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteSlice;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The bytes of each {@link ActorMessage}: its kind, and then its fields in order. A sale takes
 * about a dozen messages, so this uses no reflection. They never outlive a generation, so a new
 * kind or field needs only a new cluster version.
 */
public final class ActorCodec {
  private static final int START = 0;
  private static final int VISIT = 1;
  private static final int KEEP = 2;
  private static final int LEAVE = 3;
  private static final int TAKE = 4;
  private static final int ASK = 5;
  private static final int MOVED = 6;
  private static final int SAVED = 7;
  private static final int RETURNED = 8;
  private static final int BARRIER = 9;
  private static final int ARRIVED = 10;
  private static final int LENT = 11;
  private static final int BUSY = 12;
  private static final int RESULT = 13;
  private static final int JOIN = 14;
  private static final int GRANTED = 15;
  private static final int RECALL = 16;
  private static final int SEAL = 17;
  private static final int PLACED = 18;
  private static final int CUT = 19;
  private static final int COMMITTED = 20;
  private static final int REFUSED = 21;
  private static final int DELAYED = 22;
  private static final int USED = 23;
  private static final int REASSIGNED = 24;
  private static final int BARRIERS_DUE = 25;
  private static final int ERRAND = 26;
  private static final int HEAVY = 27;
  private static final int DEPOSIT = 28;
  private static final int RENEW = 29;
  private static final int SHOW = 30;
  private static final int SHOWN = 31;
  private static final int HURRY = 32;
  private static final int KEPT = 33;
  private static final int REFERRED = 34;
  private static final int WITHDRAW = 35;
  private static final int WITHDRAWN = 36;
  private static final int FORWARD = 37;
  private static final int ANNOUNCED = 38;
  private static final int FORWARDED = 39;
  private static final int WITHHELD = 40;
  private static final int USE_HOSTS = 50;

  private static final List<Demand> DEMANDS = List.of(Demand.values());

  // The kinds of submission.
  private static final int CALL = 0;
  private static final int LOOKUP = 1;
  private static final int INSPECT = 2;

  private final KeyTypes types;

  // The needs of an earlier join, and their bytes. So only one thread at a time may read messages.
  private List<Need> lastNeeds = List.of();
  private byte[] lastNeedsBytes = {0};

  public ActorCodec(KeyTypes types) {
    this.types = types;
  }

  /**
   * A predicted request takes only these five kinds. The JIT compiler tests a switch's classes in
   * turn, and inlines little into a long method, so they have a short one.
   */
  public static void write(ByteWriter out, ActorMessage message) {
    switch (message) {
      case ActorMessage.Forward m -> writeForward(out, m);
      case ActorMessage.Forwarded m -> writeForwarded(out, m);
      case ActorMessage.Returned m -> writeReturned(out, m);
      case ActorMessage.Announced m -> writeAnnounced(out, m);
      case ActorMessage.Result m -> writeResult(out, m);
      default -> writeOther(out, message);
    }
  }

  private static void writeForward(ByteWriter out, ActorMessage.Forward m) {
    out.writeByte(FORWARD)
        .writeUnsigned(m.age())
        .writeUnsigned(m.host())
        .writeUnsigned(m.type().number())
        .writeString(m.key())
        .writeBoolean(m.writes());
  }

  private static void writeForwarded(ByteWriter out, ActorMessage.Forwarded m) {
    m.loan().writeTo(out.writeByte(FORWARDED).writeUnsigned(m.age()));
  }

  private static void writeReturned(ByteWriter out, ActorMessage.Returned m) {
    out.writeByte(RETURNED)
        .writeUnsigned(m.handle())
        .writeBoolean(m.isCopy())
        .writeSigned(m.used());
    writeOptional(out, m.version(), ActorCodec::writeVersion);
  }

  private static void writeAnnounced(ByteWriter out, ActorMessage.Announced m) {
    writeJoin(out.writeByte(ANNOUNCED).writeUnsigned(m.partCount()), m.join());
  }

  private static void writeResult(ByteWriter out, ActorMessage.Result m) {
    out.writeByte(RESULT).writeUnsigned(m.age()).writeUnsigned(m.batchPosition());
    writeOptional(out, m.reply(), RequestRecord::writeReply);
    m.log().writeTo(out);
    out.writeSigned(m.usefulClasses()).writeUnsigned(m.host()).writeUnsigned(m.moves());
    writeOptional(out, m.hostWait(), HostWait::write);
  }

  private static void writeOther(ByteWriter out, ActorMessage message) {
    switch (message) {
      case ActorMessage.Start m -> {
        out.writeByte(START);
        writeTicket(out, m.ticket());
        writeSubmission(out, m.submission());
        out.writeBoolean(m.mayRun());
      }
      case ActorMessage.Visit m -> {
        out.writeByte(VISIT);
        writeTicket(out, m.ticket());
        out.writeBoolean(m.key() != null);
        if (m.key() != null) {
          out.writeUnsigned(m.type().number()).writeString(m.key());
        }
        out.writeBytes(m.continuation());
      }
      case ActorMessage.Errand m -> writeTicket(out.writeByte(ERRAND), m.ticket());
      case ActorMessage.Keep m ->
          out.writeByte(KEEP)
              .writeUnsigned(m.age())
              .writeBoolean(m.keepsWrites())
              .writeUnsigned(m.epoch());
      case ActorMessage.Kept m ->
          out.writeByte(KEPT).writeUnsigned(m.position()).writeLong(m.digest());
      case ActorMessage.Leave m -> out.writeByte(LEAVE).writeUnsigned(m.age());
      case ActorMessage.Take m ->
          out.writeByte(TAKE)
              .writeUnsigned(m.age())
              .writeUnsigned(m.type().number())
              .writeString(m.key())
              .writeUnsigned(m.uses())
              .writeUnsigned(m.writes())
              .writeBoolean(m.needsStale());
      case ActorMessage.Renew m ->
          out.writeByte(RENEW)
              .writeUnsigned(m.origin())
              .writeUnsigned(m.type().number())
              .writeString(m.key())
              .writeUnsigned(m.uses())
              .writeUnsigned(m.writes())
              .writeBoolean(m.needsStale());
      case ActorMessage.Ask m ->
          out.writeByte(ASK)
              .writeUnsigned(m.age())
              .writeUnsigned(m.type().number())
              .writeString(m.key())
              .writeBoolean(m.writes())
              .writeUnsigned(m.demand().ordinal())
              .writeUnsigned(m.maxBytes())
              .writeUnsigned(m.weight());
      case ActorMessage.Refused m ->
          out.writeByte(REFUSED)
              .writeUnsigned(m.type().number())
              .writeString(m.key())
              .writeSigned(m.host())
              .writeUnsigned(m.bytes())
              .writeUnsigned(m.weight());
      case ActorMessage.Heavy m -> out.writeByte(HEAVY).writeUnsigned(m.age());
      case ActorMessage.Referred m -> {
        out.writeByte(REFERRED).writeUnsigned(m.age()).writeUnsigned(m.slowHost());
        writeList(out.writeUnsigned(m.moves()), m.needs(), ActorCodec::writeNeed);
      }
      case ActorMessage.Withdraw m -> out.writeByte(WITHDRAW).writeUnsigned(m.age());
      case ActorMessage.Withdrawn m -> out.writeByte(WITHDRAWN).writeUnsigned(m.age());
      case ActorMessage.Delayed m ->
          out.writeByte(DELAYED).writeUnsigned(m.type().number()).writeString(m.key());
      case ActorMessage.Used m ->
          out.writeByte(USED)
              .writeUnsigned(m.handle())
              .writeUnsigned(m.uses())
              .writeUnsigned(m.writes())
              .writeUnsigned(m.weight());
      case ActorMessage.Reassigned m ->
          out.writeByte(REASSIGNED).writeUnsigned(m.handle()).writeUnsigned(m.host());
      case ActorMessage.BarriersDue m ->
          out.writeByte(BARRIERS_DUE).writeUnsigned(m.epoch()).writeUnsigned(m.count());
      case ActorMessage.Hurry _ -> out.writeByte(HURRY);
      case ActorMessage.Moved m -> out.writeByte(MOVED).writeUnsigned(m.handle());
      case ActorMessage.Saved m -> {
        out.writeByte(SAVED).writeUnsigned(m.handle());
        writeVersion(out, m.version());
      }
      case ActorMessage.Barrier m ->
          out.writeByte(BARRIER).writeUnsigned(m.epoch()).writeUnsigned(m.count());
      case ActorMessage.Arrived m -> {
        out.writeByte(ARRIVED);
        writeTicket(out, m.ticket());
        out.writeBoolean(m.hasEnded());
        writeOptional(out, m.outcome(), ActorCodec::writeOutcome);
      }
      case ActorMessage.Deposit m ->
          out.writeByte(DEPOSIT)
              .writeUnsigned(m.age())
              .writeUnsigned(m.offset())
              .writeBytes(m.luggage());
      case ActorMessage.Lent m -> {
        out.writeByte(LENT).writeUnsigned(m.age());
        writeLoan(out, m.loan());
      }
      case ActorMessage.Busy m -> {
        out.writeByte(BUSY)
            .writeUnsigned(m.age())
            .writeUnsigned(m.type().number())
            .writeString(m.key())
            .writeUnsigned(m.host())
            .writeBoolean(m.isHeld())
            .writeBoolean(m.isShared())
            .writeBoolean(m.isLasting());
        writeOptional(out, m.stale(), ValueSlot::writeStored);
      }
      case ActorMessage.Join m -> writeJoin(out.writeByte(JOIN), m);
      case ActorMessage.Withheld m ->
          writeNeed(out.writeByte(WITHHELD).writeUnsigned(m.age()), m.need());
      case ActorMessage.Granted m -> {
        out.writeByte(GRANTED);
        writeLoan(out, m.loan());
        out.writeBoolean(m.isCopy()).writeBoolean(m.isBusy()).writeUnsigned(m.weight());
      }
      case ActorMessage.Recall m ->
          out.writeByte(RECALL)
              .writeUnsigned(m.age())
              .writeUnsigned(m.type().number())
              .writeString(m.key());
      case ActorMessage.Seal m -> {
        out.writeByte(SEAL)
            .writeUnsigned(m.number())
            .writeUnsigned(m.count())
            .writeUnsigned(m.lead());
        writeList(
            out,
            m.reads(),
            (to, reads) ->
                writeList(to.writeUnsigned(reads.host()), reads.needs(), ActorCodec::writeNeed));
      }
      case ActorMessage.Show m -> {
        out.writeByte(SHOW).writeUnsigned(m.reader()).writeUnsigned(m.number());
        writeList(out.writeUnsigned(m.position()), m.needs(), ActorCodec::writeNeed);
      }
      case ActorMessage.Shown m ->
          writeList(
              out.writeByte(SHOWN).writeUnsigned(m.number()), m.values(), ActorCodec::writeLoan);
      case ActorMessage.Placed m ->
          out.writeByte(PLACED)
              .writeUnsigned(m.number())
              .writeUnsigned(m.firstPosition())
              .writeSigned(m.timeMillis())
              .writeSigned(m.idRules().horizonMillis())
              .writeBoolean(m.idRules().requiresDates())
              .writeUnsigned(m.epoch());
      case ActorMessage.UseHosts m ->
          writeList(out.writeByte(USE_HOSTS), m.workers(), (to, each) -> to.writeUnsigned(each));
      case ActorMessage.Cut m -> out.writeByte(CUT).writeUnsigned(m.epoch());
      case ActorMessage.Committed m -> {
        out.writeByte(COMMITTED).writeUnsigned(m.settledPosition()).writeSigned(m.timeMillis());
        writePositions(
            out.writeUnsigned(m.orderedCount()).writeUnsigned(m.sealerCount()), m.batchPositions());
      }
      case ActorMessage.Forward _,
          ActorMessage.Forwarded _,
          ActorMessage.Returned _,
          ActorMessage.Announced _,
          ActorMessage.Result _ ->
          write(out, message);
    }
  }

  public List<ActorMessage> decode(Envelope envelope) {
    List<ActorMessage> messages = new ArrayList<>();
    for (ByteReader in = envelope.bytes().reader(); in.hasMore(); ) {
      messages.add(read(in));
    }
    return messages;
  }

  public static byte[] encode(ActorMessage message) {
    ByteWriter out = new ByteWriter();
    write(out, message);
    return out.toByteArray();
  }

  /** Only for an envelope to {@link Topology#EVERY_OWNER}. */
  public static ActorMessage.Barrier barrierIn(Envelope envelope) {
    ByteReader in = envelope.bytes().reader();
    in.readByte();
    return readBarrier(in);
  }

  public List<Loan> luggageOf(Ticket ticket) {
    return readLuggage(ticket.luggage().reader());
  }

  public static void addLuggage(ByteWriter luggage, Loan loan) {
    writeLoan(luggage, loan);
  }

  /** The first bytes, up to that length, are loans that {@link #addLuggage} wrote. */
  public List<Loan> packedLuggage(byte[] bytes, int length) {
    return new PackedLoans(this, bytes, length);
  }

  private List<Loan> packedLuggage(byte[] bytes) {
    return packedLuggage(bytes, bytes.length);
  }

  private static void writeJoin(ByteWriter out, ActorMessage.Join join) {
    writeSubmission(out.writeUnsigned(join.age()), join.submission());
    out.writeLong(join.fingerprint()).writeBoolean(join.isRouted()).writeUnsigned(join.moves());
    writeList(out, join.needs(), ActorCodec::writeNeed);
    if (join.luggage().isEmpty()) {
      ByteSlice.EMPTY.writeTo(out);
    } else {
      ByteWriter luggage = new ByteWriter();
      join.luggage().forEach(loan -> addLuggage(luggage, loan));
      ByteSlice.of(luggage).writeTo(out);
    }
  }

  private static void writeLoan(ByteWriter out, Loan loan) {
    out.writeUnsigned(loan.type().number()).writeString(loan.key()).writeSigned(loan.handle());
    out.writeSigned(loan.written()).writeSigned(loan.used());
    ValueSlot.writeStored(out, loan.stored());
  }

  /** It is split as {@link #write} is. */
  public ActorMessage read(ByteReader in) {
    int kind = in.readByte();
    return switch (kind) {
      case FORWARD ->
          new ActorMessage.Forward(
              in.readUnsigned(), readInt(in), readType(in), in.readString(), in.readBoolean());
      case FORWARDED -> new ActorMessage.Forwarded(in.readUnsigned(), ByteSlice.readFrom(in));
      case RETURNED ->
          new ActorMessage.Returned(
              readInt(in),
              in.readBoolean(),
              in.readSigned(),
              in.readBoolean() ? readVersion(in) : null);
      case ANNOUNCED -> new ActorMessage.Announced(readInt(in), readJoin(in));
      case RESULT ->
          new ActorMessage.Result(
              in.readUnsigned(),
              in.readUnsigned(),
              in.readBoolean() ? RequestRecord.readReply(in) : null,
              RequestLog.readFrom(in),
              in.readSigned(),
              readInt(in),
              readInt(in),
              in.readBoolean() ? HostWait.readFrom(in) : null);
      default -> readOther(kind, in);
    };
  }

  private ActorMessage readOther(int kind, ByteReader in) {
    return switch (kind) {
      case START -> new ActorMessage.Start(readTicket(in), readSubmission(in), in.readBoolean());
      case VISIT -> {
        Ticket ticket = readTicket(in);
        yield in.readBoolean()
            ? new ActorMessage.Visit(ticket, readType(in), in.readString(), in.readBytes())
            : new ActorMessage.Visit(ticket, null, null, in.readBytes());
      }
      case ERRAND -> new ActorMessage.Errand(readTicket(in));
      case KEEP -> new ActorMessage.Keep(in.readUnsigned(), in.readBoolean(), readInt(in));
      case KEPT -> new ActorMessage.Kept(in.readUnsigned(), in.readLong());
      case LEAVE -> new ActorMessage.Leave(in.readUnsigned());
      case TAKE ->
          new ActorMessage.Take(
              in.readUnsigned(),
              readType(in),
              in.readString(),
              readInt(in),
              readInt(in),
              in.readBoolean());
      case RENEW ->
          new ActorMessage.Renew(
              readInt(in),
              readType(in),
              in.readString(),
              readInt(in),
              readInt(in),
              in.readBoolean());
      case ASK ->
          new ActorMessage.Ask(
              in.readUnsigned(),
              readType(in),
              in.readString(),
              in.readBoolean(),
              DEMANDS.get(in.readBelow(DEMANDS.size())),
              readInt(in),
              readInt(in));
      case REFUSED ->
          new ActorMessage.Refused(
              readType(in), in.readString(), (int) in.readSigned(), readInt(in), readInt(in));
      case HEAVY -> new ActorMessage.Heavy(in.readUnsigned());
      case REFERRED ->
          new ActorMessage.Referred(
              in.readUnsigned(), readInt(in), readInt(in), readList(in, this::readNeed));
      case WITHDRAW -> new ActorMessage.Withdraw(in.readUnsigned());
      case WITHDRAWN -> new ActorMessage.Withdrawn(in.readUnsigned());
      case DELAYED -> new ActorMessage.Delayed(readType(in), in.readString());
      case USED -> new ActorMessage.Used(readInt(in), readInt(in), readInt(in), readInt(in));
      case REASSIGNED -> new ActorMessage.Reassigned(readInt(in), readInt(in));
      case BARRIERS_DUE -> new ActorMessage.BarriersDue(readInt(in), readInt(in));
      case HURRY -> new ActorMessage.Hurry();
      case MOVED -> new ActorMessage.Moved(readInt(in));
      case SAVED -> new ActorMessage.Saved(readInt(in), readVersion(in));
      case BARRIER -> readBarrier(in);
      case ARRIVED ->
          new ActorMessage.Arrived(
              readTicket(in), in.readBoolean(), in.readBoolean() ? readOutcome(in) : null);
      case DEPOSIT -> new ActorMessage.Deposit(in.readUnsigned(), readInt(in), in.readBytes());
      case LENT -> new ActorMessage.Lent(in.readUnsigned(), readLoan(in));
      case BUSY ->
          new ActorMessage.Busy(
              in.readUnsigned(),
              readType(in),
              in.readString(),
              readInt(in),
              in.readBoolean(),
              in.readBoolean(),
              in.readBoolean(),
              in.readBoolean() ? ValueSlot.readStored(in) : null);
      case JOIN -> readJoin(in);
      case WITHHELD -> new ActorMessage.Withheld(in.readUnsigned(), readNeed(in));
      case GRANTED ->
          new ActorMessage.Granted(readLoan(in), in.readBoolean(), in.readBoolean(), readInt(in));
      case RECALL -> new ActorMessage.Recall(in.readUnsigned(), readType(in), in.readString());
      case SEAL ->
          new ActorMessage.Seal(
              in.readUnsigned(), readInt(in), in.readUnsigned(), readList(in, this::readReads));
      case SHOW ->
          new ActorMessage.Show(
              readInt(in), in.readUnsigned(), in.readUnsigned(), readList(in, this::readNeed));
      case SHOWN -> new ActorMessage.Shown(in.readUnsigned(), readList(in, this::readLoan));
      case PLACED ->
          new ActorMessage.Placed(
              in.readUnsigned(),
              in.readUnsigned(),
              in.readSigned(),
              new IdRules(in.readSigned(), in.readBoolean()),
              readInt(in));
      case USE_HOSTS -> new ActorMessage.UseHosts(readList(in, ActorCodec::readInt));
      case CUT -> new ActorMessage.Cut(readInt(in));
      case COMMITTED ->
          new ActorMessage.Committed(
              in.readUnsigned(),
              in.readSigned(),
              in.readUnsigned(),
              readInt(in),
              readPositions(in));
      default -> throw new MalformedBytes("an unknown kind of message");
    };
  }

  private static ActorMessage.Barrier readBarrier(ByteReader in) {
    return new ActorMessage.Barrier(readInt(in), readInt(in));
  }

  private ActorMessage.Join readJoin(ByteReader in) {
    long age = in.readUnsigned();
    Submission submission = readSubmission(in);
    long fingerprint = in.readLong();
    boolean isRouted = in.readBoolean();
    int moves = readInt(in);
    List<Need> needs = readNeeds(in);
    List<Loan> luggage = in.skipIf(0) ? List.of() : packedLuggage(in.readBytes());
    return new ActorMessage.Join(age, submission, fingerprint, isRouted, moves, luggage, needs);
  }

  /** The requests for the busiest host all name one object, and so share one list. */
  private List<Need> readNeeds(ByteReader in) {
    if (!in.skipIf(lastNeedsBytes)) {
      int start = in.position();
      List<Need> needs = List.copyOf(readList(in, this::readNeed));
      if (needs.size() != 1) {
        return needs;
      }
      lastNeeds = needs;
      lastNeedsBytes = Arrays.copyOfRange(in.array(), start, in.position());
    }
    return lastNeeds;
  }

  List<Loan> readLuggage(ByteReader in) {
    List<Loan> luggage = new ArrayList<>();
    while (in.hasMore()) {
      luggage.add(readLoan(in));
    }
    return luggage;
  }

  Loan readLoan(ByteReader in) {
    return new Loan(
        readType(in),
        in.readString(),
        (int) in.readSigned(),
        in.readSigned(),
        in.readSigned(),
        ValueSlot.readStored(in));
  }

  private static void writeNeed(ByteWriter out, Need need) {
    out.writeUnsigned(need.type().number()).writeString(need.key()).writeBoolean(need.writes());
  }

  private ActorMessage.Seal.Reads readReads(ByteReader in) {
    return new ActorMessage.Seal.Reads(readInt(in), readList(in, this::readNeed));
  }

  private Need readNeed(ByteReader in) {
    return new Need(readType(in), in.readString(), in.readBoolean());
  }

  private EntityType readType(ByteReader in) {
    return types.get(in.readBelow(types.count()));
  }

  private static void writeVersion(ByteWriter out, WrittenVersion version) {
    out.writeUnsigned(version.position()).writeUnsigned(version.epoch());
    ValueSlot.writeStored(out, version.stored());
  }

  private static WrittenVersion readVersion(ByteReader in) {
    return new WrittenVersion(in.readUnsigned(), readInt(in), ValueSlot.readStored(in));
  }

  private static void writeTicket(ByteWriter out, Ticket ticket) {
    out.writeUnsigned(ticket.stays().length);
    for (int shard : ticket.stays()) {
      out.writeUnsigned(shard);
    }
    out.writeUnsigned(ticket.age()).writeSigned(ticket.position()).writeSigned(ticket.timeMillis());
    out.writeBoolean(ticket.isRead()).writeBoolean(ticket.isGuessing());
    out.writeSigned(ticket.hopsLeft()).writeUnsigned(ticket.depositedBytes());
    ticket.luggage().writeTo(out);
    out.writeBoolean(ticket.itinerary() != null);
    if (ticket.itinerary()
        instanceof Itinerary(List<Need> errands, int anchorHash, int host, ByteSlice join)) {
      writeList(out, errands, ActorCodec::writeNeed);
      join.writeTo(out.writeInt(anchorHash).writeUnsigned(host));
    }
  }

  private Ticket readTicket(ByteReader in) {
    int[] stays = in.skipIf(0) ? Ticket.NO_STAYS : new int[in.readCount()];
    for (int i = 0; i < stays.length; i++) {
      stays[i] = readInt(in);
    }
    return new Ticket(
        in.readUnsigned(),
        in.readSigned(),
        in.readSigned(),
        in.readBoolean(),
        in.readBoolean(),
        (int) in.readSigned(),
        stays,
        readInt(in),
        ByteSlice.readFrom(in),
        in.readBoolean()
            ? new Itinerary(
                readList(in, this::readNeed), in.readInt(), readInt(in), ByteSlice.readFrom(in))
            : null);
  }

  private static void writeSubmission(ByteWriter out, Submission submission) {
    switch (submission) {
      case Submission.Call(String id, byte[] call) ->
          out.writeByte(CALL).writeString(id).writeBytes(call);
      case Submission.Lookup(String id, _) -> out.writeByte(LOOKUP).writeString(id);
      case Submission.Inspect(String typeName, String key) ->
          out.writeByte(INSPECT).writeString(typeName).writeString(key);
    }
  }

  private static Submission readSubmission(ByteReader in) {
    return switch (in.readByte()) {
      case CALL -> new Submission.Call(in.readString(), in.readBytes());
      case LOOKUP -> new Submission.Lookup(in.readString());
      case INSPECT -> new Submission.Inspect(in.readString(), in.readString());
      default -> throw new MalformedBytes("an unknown kind of submission");
    };
  }

  private static void writeOutcome(ByteWriter out, Outcome outcome) {
    out.writeBoolean(outcome instanceof Outcome.Committed)
        .writeBytes(OutcomeDigest.bodyOf(outcome));
    outcome.log().writeTo(out);
  }

  private static Outcome readOutcome(ByteReader in) {
    return in.readBoolean()
        ? new Outcome.Committed(in.readBytes(), RequestLog.readFrom(in))
        : new Outcome.Aborted(in.readBytes(), RequestLog.readFrom(in));
  }

  private static void writePositions(ByteWriter out, long[] positions) {
    out.writeUnsigned(positions.length);
    long last = 0;
    for (long position : positions) {
      out.writeSigned(position - last);
      last = position;
    }
  }

  private static long[] readPositions(ByteReader in) {
    long[] positions = new long[in.readCount()];
    long last = 0;
    for (int i = 0; i < positions.length; i++) {
      last += in.readSigned();
      positions[i] = last;
    }
    return positions;
  }

  private static <T> void writeOptional(ByteWriter out, T value, BiConsumer<ByteWriter, T> writer) {
    out.writeBoolean(value != null);
    if (value != null) {
      writer.accept(out, value);
    }
  }

  private static <T> void writeList(
      ByteWriter out, List<T> list, BiConsumer<ByteWriter, T> writer) {
    out.writeUnsigned(list.size());
    for (T element : list) {
      writer.accept(out, element);
    }
  }

  private static <T> List<T> readList(ByteReader in, Function<ByteReader, T> reader) {
    int count = in.readCount();
    List<T> list = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      list.add(reader.apply(in));
    }
    return list;
  }

  private static int readInt(ByteReader in) {
    return (int) in.readUnsigned();
  }
}
