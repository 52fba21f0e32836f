package baton.engine.async.wire;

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
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The bytes of each {@link AsyncMessage}: its kind, and then its fields in order. A sale takes
 * about a dozen messages, so this uses no reflection. They never outlive a generation, so a new
 * kind or field needs only a new cluster version.
 */
public final class AsyncCodec {
  private static final int START = 0;
  private static final int VISIT = 1;
  private static final int KEEP = 2;
  private static final int LEAVE = 3;
  private static final int TAKE = 4;
  private static final int ASK = 5;
  private static final int MOVED = 6;
  private static final int SAVED = 7;
  private static final int RETURNED = 8;
  private static final int MARK = 9;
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
  private static final int MARKS_DUE = 25;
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

  private static final List<Demand> DEMANDS = List.of(Demand.values());

  // The kinds of submission.
  private static final int CALL = 0;
  private static final int LOOKUP = 1;
  private static final int INSPECT = 2;

  private final KeyTypes types;

  public AsyncCodec(KeyTypes types) {
    this.types = types;
  }

  public static void write(ByteWriter out, AsyncMessage message) {
    switch (message) {
      case AsyncMessage.Start m -> {
        out.writeByte(START);
        writeTicket(out, m.ticket());
        writeSubmission(out, m.submission());
        out.writeBoolean(m.mayRun());
      }
      case AsyncMessage.Visit m -> {
        out.writeByte(VISIT);
        writeTicket(out, m.ticket());
        out.writeBoolean(m.key() != null);
        if (m.key() != null) {
          out.writeUnsigned(m.type().number()).writeString(m.key());
        }
        out.writeBytes(m.continuation());
      }
      case AsyncMessage.Errand m -> writeTicket(out.writeByte(ERRAND), m.ticket());
      case AsyncMessage.Keep m ->
          out.writeByte(KEEP)
              .writeUnsigned(m.age())
              .writeBoolean(m.keepsWrites())
              .writeUnsigned(m.epoch());
      case AsyncMessage.Kept m ->
          out.writeByte(KEPT).writeUnsigned(m.position()).writeLong(m.digest());
      case AsyncMessage.Leave m -> out.writeByte(LEAVE).writeUnsigned(m.age());
      case AsyncMessage.Take m ->
          out.writeByte(TAKE)
              .writeUnsigned(m.age())
              .writeUnsigned(m.type().number())
              .writeString(m.key())
              .writeUnsigned(m.uses())
              .writeUnsigned(m.writes())
              .writeBoolean(m.needsStale());
      case AsyncMessage.Renew m ->
          out.writeByte(RENEW)
              .writeUnsigned(m.origin())
              .writeUnsigned(m.type().number())
              .writeString(m.key())
              .writeUnsigned(m.uses())
              .writeUnsigned(m.writes())
              .writeBoolean(m.needsStale());
      case AsyncMessage.Ask m ->
          out.writeByte(ASK)
              .writeUnsigned(m.age())
              .writeUnsigned(m.type().number())
              .writeString(m.key())
              .writeBoolean(m.writes())
              .writeUnsigned(m.demand().ordinal())
              .writeUnsigned(m.maxBytes())
              .writeUnsigned(m.weight());
      case AsyncMessage.Refused m ->
          out.writeByte(REFUSED)
              .writeUnsigned(m.type().number())
              .writeString(m.key())
              .writeSigned(m.host())
              .writeUnsigned(m.bytes())
              .writeUnsigned(m.weight());
      case AsyncMessage.Heavy m -> out.writeByte(HEAVY).writeUnsigned(m.age());
      case AsyncMessage.Referred m -> {
        out.writeByte(REFERRED).writeUnsigned(m.age()).writeUnsigned(m.slowHost());
        writeList(out.writeUnsigned(m.moves()), m.needs(), AsyncCodec::writeNeed);
      }
      case AsyncMessage.Withdraw m -> out.writeByte(WITHDRAW).writeUnsigned(m.age());
      case AsyncMessage.Withdrawn m -> out.writeByte(WITHDRAWN).writeUnsigned(m.age());
      case AsyncMessage.Delayed m ->
          out.writeByte(DELAYED).writeUnsigned(m.type().number()).writeString(m.key());
      case AsyncMessage.Used m ->
          out.writeByte(USED)
              .writeUnsigned(m.handle())
              .writeUnsigned(m.uses())
              .writeUnsigned(m.writes())
              .writeUnsigned(m.weight());
      case AsyncMessage.Reassigned m ->
          out.writeByte(REASSIGNED).writeUnsigned(m.handle()).writeUnsigned(m.host());
      case AsyncMessage.MarksDue m ->
          out.writeByte(MARKS_DUE).writeUnsigned(m.epoch()).writeUnsigned(m.count());
      case AsyncMessage.Hurry _ -> out.writeByte(HURRY);
      case AsyncMessage.Moved m -> out.writeByte(MOVED).writeUnsigned(m.handle());
      case AsyncMessage.Saved m -> {
        out.writeByte(SAVED).writeUnsigned(m.handle());
        writeVersion(out, m.version());
      }
      case AsyncMessage.Returned m -> {
        out.writeByte(RETURNED)
            .writeUnsigned(m.handle())
            .writeBoolean(m.isCopy())
            .writeSigned(m.used());
        writeOptional(out, m.version(), AsyncCodec::writeVersion);
      }
      case AsyncMessage.Mark m ->
          out.writeByte(MARK).writeUnsigned(m.epoch()).writeUnsigned(m.count());
      case AsyncMessage.Arrived m -> {
        out.writeByte(ARRIVED);
        writeTicket(out, m.ticket());
        out.writeBoolean(m.hasEnded());
        writeOptional(out, m.outcome(), AsyncCodec::writeOutcome);
      }
      case AsyncMessage.Deposit m ->
          out.writeByte(DEPOSIT)
              .writeUnsigned(m.age())
              .writeUnsigned(m.offset())
              .writeBytes(m.luggage());
      case AsyncMessage.Lent m -> {
        out.writeByte(LENT).writeUnsigned(m.age());
        writeLoan(out, m.loan());
      }
      case AsyncMessage.Busy m -> {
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
      case AsyncMessage.Result m -> {
        out.writeByte(RESULT).writeUnsigned(m.age()).writeUnsigned(m.batchPosition());
        writeOptional(out, m.reply(), RequestRecord::writeReply);
        m.log().writeTo(out);
        out.writeSigned(m.usefulClasses()).writeUnsigned(m.host()).writeUnsigned(m.moves());
        writeOptional(out, m.hostWait(), HostWait::write);
      }
      case AsyncMessage.Join m -> {
        ByteWriter luggage = new ByteWriter();
        m.luggage().forEach(loan -> addLuggage(luggage, loan));
        ByteSlice.of(luggage).writeTo(writeUpToLuggage(out, m));
      }
      case AsyncMessage.Granted m -> {
        out.writeByte(GRANTED);
        writeLoan(out, m.loan());
        out.writeBoolean(m.isCopy()).writeBoolean(m.isBusy()).writeUnsigned(m.weight());
      }
      case AsyncMessage.Recall m ->
          out.writeByte(RECALL)
              .writeUnsigned(m.age())
              .writeUnsigned(m.type().number())
              .writeString(m.key());
      case AsyncMessage.Seal m -> {
        out.writeByte(SEAL)
            .writeUnsigned(m.number())
            .writeUnsigned(m.count())
            .writeUnsigned(m.lead());
        writeList(
            out,
            m.reads(),
            (to, reads) ->
                writeList(to.writeUnsigned(reads.host()), reads.needs(), AsyncCodec::writeNeed));
      }
      case AsyncMessage.Show m -> {
        out.writeByte(SHOW).writeUnsigned(m.reader()).writeUnsigned(m.number());
        writeList(out.writeUnsigned(m.position()), m.needs(), AsyncCodec::writeNeed);
      }
      case AsyncMessage.Shown m ->
          writeList(
              out.writeByte(SHOWN).writeUnsigned(m.number()), m.values(), AsyncCodec::writeLoan);
      case AsyncMessage.Placed m ->
          out.writeByte(PLACED)
              .writeUnsigned(m.number())
              .writeUnsigned(m.firstPosition())
              .writeSigned(m.timeMillis())
              .writeSigned(m.idRules().horizonMillis())
              .writeBoolean(m.idRules().requiresDates())
              .writeUnsigned(m.epoch());
      case AsyncMessage.Cut m -> out.writeByte(CUT).writeUnsigned(m.epoch());
      case AsyncMessage.Committed m -> {
        out.writeByte(COMMITTED).writeUnsigned(m.settledPosition()).writeSigned(m.timeMillis());
        writePositions(
            out.writeUnsigned(m.orderedCount()).writeUnsigned(m.sealerCount()), m.batchPositions());
      }
    }
  }

  public List<AsyncMessage> decode(Envelope envelope) {
    List<AsyncMessage> messages = new ArrayList<>();
    for (ByteReader in = envelope.bytes().reader(); in.hasMore(); ) {
      messages.add(read(in));
    }
    return messages;
  }

  public static byte[] encode(AsyncMessage message) {
    ByteWriter out = new ByteWriter();
    write(out, message);
    return out.toByteArray();
  }

  /** Only for an envelope to {@link Topology#EVERY_OWNER}. */
  public static AsyncMessage.Mark markIn(Envelope envelope) {
    ByteReader in = envelope.bytes().reader();
    in.readByte();
    return readMark(in);
  }

  public List<Loan> luggageOf(Ticket ticket) {
    return readLuggage(ticket.luggage().reader());
  }

  public static void addLuggage(ByteWriter luggage, Loan loan) {
    writeLoan(luggage, loan);
  }

  /** For an {@link Itinerary}. */
  public static ByteWriter writeUpToLuggage(ByteWriter out, AsyncMessage.Join join) {
    writeSubmission(out.writeByte(JOIN).writeUnsigned(join.age()), join.submission());
    out.writeLong(join.fingerprint()).writeBoolean(join.isRouted()).writeUnsigned(join.moves());
    writeList(out, join.needs(), AsyncCodec::writeNeed);
    return out;
  }

  /** Completes the join of the ticket's itinerary with its luggage. */
  static void writeJoinOf(ByteWriter out, Ticket ticket) {
    ticket.itinerary().join().appendTo(out);
    ticket.luggage().writeTo(out);
  }

  private static void writeLoan(ByteWriter out, Loan loan) {
    out.writeUnsigned(loan.type().number()).writeString(loan.key()).writeSigned(loan.handle());
    out.writeSigned(loan.written()).writeSigned(loan.used());
    ValueSlot.writeStored(out, loan.stored());
  }

  public AsyncMessage read(ByteReader in) {
    return switch (in.readByte()) {
      case START -> new AsyncMessage.Start(readTicket(in), readSubmission(in), in.readBoolean());
      case VISIT -> {
        Ticket ticket = readTicket(in);
        yield in.readBoolean()
            ? new AsyncMessage.Visit(ticket, readType(in), in.readString(), in.readBytes())
            : new AsyncMessage.Visit(ticket, null, null, in.readBytes());
      }
      case ERRAND -> new AsyncMessage.Errand(readTicket(in));
      case KEEP -> new AsyncMessage.Keep(in.readUnsigned(), in.readBoolean(), readInt(in));
      case KEPT -> new AsyncMessage.Kept(in.readUnsigned(), in.readLong());
      case LEAVE -> new AsyncMessage.Leave(in.readUnsigned());
      case TAKE ->
          new AsyncMessage.Take(
              in.readUnsigned(),
              readType(in),
              in.readString(),
              readInt(in),
              readInt(in),
              in.readBoolean());
      case RENEW ->
          new AsyncMessage.Renew(
              readInt(in),
              readType(in),
              in.readString(),
              readInt(in),
              readInt(in),
              in.readBoolean());
      case ASK ->
          new AsyncMessage.Ask(
              in.readUnsigned(),
              readType(in),
              in.readString(),
              in.readBoolean(),
              DEMANDS.get(in.readBelow(DEMANDS.size())),
              readInt(in),
              readInt(in));
      case REFUSED ->
          new AsyncMessage.Refused(
              readType(in), in.readString(), (int) in.readSigned(), readInt(in), readInt(in));
      case HEAVY -> new AsyncMessage.Heavy(in.readUnsigned());
      case REFERRED ->
          new AsyncMessage.Referred(
              in.readUnsigned(), readInt(in), readInt(in), readList(in, this::readNeed));
      case WITHDRAW -> new AsyncMessage.Withdraw(in.readUnsigned());
      case WITHDRAWN -> new AsyncMessage.Withdrawn(in.readUnsigned());
      case DELAYED -> new AsyncMessage.Delayed(readType(in), in.readString());
      case USED -> new AsyncMessage.Used(readInt(in), readInt(in), readInt(in), readInt(in));
      case REASSIGNED -> new AsyncMessage.Reassigned(readInt(in), readInt(in));
      case MARKS_DUE -> new AsyncMessage.MarksDue(readInt(in), readInt(in));
      case HURRY -> new AsyncMessage.Hurry();
      case MOVED -> new AsyncMessage.Moved(readInt(in));
      case SAVED -> new AsyncMessage.Saved(readInt(in), readVersion(in));
      case RETURNED ->
          new AsyncMessage.Returned(
              readInt(in),
              in.readBoolean(),
              in.readSigned(),
              in.readBoolean() ? readVersion(in) : null);
      case MARK -> readMark(in);
      case ARRIVED ->
          new AsyncMessage.Arrived(
              readTicket(in), in.readBoolean(), in.readBoolean() ? readOutcome(in) : null);
      case DEPOSIT -> new AsyncMessage.Deposit(in.readUnsigned(), readInt(in), in.readBytes());
      case LENT -> new AsyncMessage.Lent(in.readUnsigned(), readLoan(in));
      case BUSY ->
          new AsyncMessage.Busy(
              in.readUnsigned(),
              readType(in),
              in.readString(),
              readInt(in),
              in.readBoolean(),
              in.readBoolean(),
              in.readBoolean(),
              in.readBoolean() ? ValueSlot.readStored(in) : null);
      case RESULT ->
          new AsyncMessage.Result(
              in.readUnsigned(),
              in.readUnsigned(),
              in.readBoolean() ? RequestRecord.readReply(in) : null,
              RequestLog.readFrom(in),
              in.readSigned(),
              readInt(in),
              readInt(in),
              in.readBoolean() ? HostWait.readFrom(in) : null);
      case JOIN -> readJoin(in);
      case GRANTED ->
          new AsyncMessage.Granted(readLoan(in), in.readBoolean(), in.readBoolean(), readInt(in));
      case RECALL -> new AsyncMessage.Recall(in.readUnsigned(), readType(in), in.readString());
      case SEAL ->
          new AsyncMessage.Seal(
              in.readUnsigned(), readInt(in), in.readUnsigned(), readList(in, this::readReads));
      case SHOW ->
          new AsyncMessage.Show(
              readInt(in), in.readUnsigned(), in.readUnsigned(), readList(in, this::readNeed));
      case SHOWN -> new AsyncMessage.Shown(in.readUnsigned(), readList(in, this::readLoan));
      case PLACED ->
          new AsyncMessage.Placed(
              in.readUnsigned(),
              in.readUnsigned(),
              in.readSigned(),
              new IdRules(in.readSigned(), in.readBoolean()),
              readInt(in));
      case CUT -> new AsyncMessage.Cut(readInt(in));
      case COMMITTED ->
          new AsyncMessage.Committed(
              in.readUnsigned(),
              in.readSigned(),
              in.readUnsigned(),
              readInt(in),
              readPositions(in));
      default -> throw new MalformedBytes("an unknown kind of message");
    };
  }

  private static AsyncMessage.Mark readMark(ByteReader in) {
    return new AsyncMessage.Mark(readInt(in), readInt(in));
  }

  private AsyncMessage.Join readJoin(ByteReader in) {
    long age = in.readUnsigned();
    Submission submission = readSubmission(in);
    long fingerprint = in.readLong();
    boolean isRouted = in.readBoolean();
    int moves = readInt(in);
    List<Need> needs = readList(in, this::readNeed);
    List<Loan> luggage = new PackedLoans(this, in.readBytes());
    return new AsyncMessage.Join(age, submission, fingerprint, isRouted, moves, luggage, needs);
  }

  List<Loan> readLuggage(ByteReader in) {
    List<Loan> luggage = new ArrayList<>();
    while (in.hasMore()) {
      luggage.add(readLoan(in));
    }
    return luggage;
  }

  private Loan readLoan(ByteReader in) {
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

  private AsyncMessage.Seal.Reads readReads(ByteReader in) {
    return new AsyncMessage.Seal.Reads(readInt(in), readList(in, this::readNeed));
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
      writeList(out, errands, AsyncCodec::writeNeed);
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
