package baton.engine.batch;

import baton.steps.Outcome;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What the log keeps of a batch: the calls that were planned to run, the keys that they touched,
 * and the few calls among them that were struck after all. A retry leaves nothing here, and nor
 * does a request that the plan struck.
 *
 * <p>Calls and keys are in numbered groups. No group depends on what another wrote in that batch,
 * so a replay may run each group on any worker, after fetching its keys. Each worker writes one
 * part once the plan is known and another after the run, and parts may be joined end to end.
 */
public record BatchPart(
    List<LoggedCall> calls,
    List<LoggedKey> keys,
    List<StruckCall> strikes,
    List<UndigestedKey> undigested) {
  /**
   * @param imposedError null, or the JSON of an abort that came from a worker's lack of memory and
   *     not from the code. A replay gives it again without running the call
   * @param note null before cluster version 18, and in a batch that a restore has cut short
   */
  public record LoggedCall(
      int group, long position, Submission.Call call, byte[] imposedError, ReplyNote note) {
    public LoggedCall(int group, long position, Submission.Call call, byte[] imposedError) {
      this(group, position, call, imposedError, null);
    }

    /** See {@link ReplyNote#asFirstWorded}. */
    public Outcome asFirstWorded(Outcome replayed) {
      return note == null ? replayed : note.asFirstWorded(replayed);
    }
  }

  /** The type's number is that of the code that ran the batch, which also replays it. */
  public record LoggedKey(int group, int typeNumber, String key) {}

  /** The call at that position had no effect. It may be in another part. */
  public record StruckCall(int group, long position) {}

  /** The digest of the batch that begins at that position leaves this entity out. */
  public record UndigestedKey(long batchPosition, int typeNumber, String key) {}

  /**
   * A batch whose runner is known has one group of calls. The keys that it does not write are in
   * this other one.
   */
  public static final int ONLY_READ = 1;

  /** In place of a key's group, for an {@link UndigestedKey}. */
  private static final int UNDIGESTED = Integer.MAX_VALUE - 1;

  /** Likewise, for the {@link ReplyNote}s of the calls since the last header. */
  private static final int NOTES = Integer.MAX_VALUE - 2;

  private static final int HEADER = 0;
  private static final int CALL = 1;
  private static final int STRIKE = 2;
  private static final int KEY = 3;

  /** Writes one worker's parts. */
  public static final class Writer {
    private final ByteWriter out;
    private final int headerBytes;

    /** The buffer is cleared, and is this writer's until the batch has ended. */
    public Writer(ByteWriter buffer, long firstPosition) {
      out = buffer.clear().writeByte(HEADER).writeUnsigned(firstPosition);
      headerBytes = out.size();
    }

    public void addCall(int group, int transaction, String requestId, byte[] call) {
      addCall(group, transaction, requestId, call, null);
    }

    public void addCall(
        int group, int transaction, String requestId, byte[] call, byte[] imposedError) {
      out.writeByte(CALL).writeUnsigned(group).writeUnsigned(transaction);
      writeCall(out, requestId, call, imposedError);
    }

    public void addKey(int group, int typeNumber, String key) {
      out.writeUnsigned(KEY + (long) typeNumber).writeUnsigned(group).writeString(key);
    }

    public void addUndigested(int typeNumber, String key) {
      addKey(UNDIGESTED, typeNumber, key);
    }

    /**
     * Call it once, after the last call.
     *
     * @param marks one for each call, in the order in which those were added
     * @param errors by the same index
     */
    public void addNotes(DigestParts digests, byte[] marks, SortedMap<Integer, byte[]> errors) {
      out.writeUnsigned(KEY).writeUnsigned(NOTES).writeBytes(marks).writeUnsigned(errors.size());
      errors.forEach((index, error) -> out.writeUnsigned(index).writeBytes(error));
      digests.writeTo(out);
    }

    public void addStrike(int group, int transaction) {
      out.writeByte(STRIKE).writeUnsigned(group).writeUnsigned(transaction);
    }

    /** What was added since the last call, which may be nothing at all. */
    public byte[] takePart() {
      return take(ByteWriter::toByteArray);
    }

    /** The same, as {@link PartCompression} leaves it. */
    public byte[] takeCompressedPart() {
      return take(PartCompression::compress);
    }

    private byte[] take(Function<ByteWriter, byte[]> encoder) {
      byte[] part = out.size() == headerBytes ? new byte[0] : encoder.apply(out);
      out.truncate(headerBytes);
      return part;
    }
  }

  /** An imposed error comes after an empty ID, which no logged call has. */
  public static void writeCall(ByteWriter out, String requestId, byte[] call, byte[] imposedError) {
    if (imposedError != null) {
      out.writeString("").writeBytes(imposedError);
    }
    out.writeString(requestId).writeBytes(call);
  }

  public static LoggedCall readCall(ByteReader in, int group, long position) {
    String requestId = in.readString();
    byte[] imposedError = null;
    if (requestId.isEmpty()) {
      imposedError = in.readBytes();
      requestId = in.readString();
    }
    return new LoggedCall(
        group, position, new Submission.Call(requestId, in.readBytes()), imposedError);
  }

  /** Of all the parts of a batch, the calls that took effect, in their order. */
  public static List<LoggedCall> effectiveCalls(List<BatchPart> parts) {
    Set<Long> struck =
        parts.stream()
            .flatMap(part -> part.strikes.stream())
            .map(StruckCall::position)
            .collect(Collectors.toSet());
    return parts.stream()
        .flatMap(part -> part.calls.stream())
        .filter(call -> !struck.contains(call.position))
        .sorted(Comparator.comparingLong(LoggedCall::position))
        .toList();
  }

  /**
   * Parts without their calls from that position on. No call depends on a later one, so the rest
   * replay as they first ran.
   */
  public static byte[] before(long endPosition, byte[] bytes) {
    return decode(bytes).encodeBefore(endPosition);
  }

  /** See {@link #before}. */
  public byte[] encodeBefore(long endPosition) {
    ByteWriter out = new ByteWriter();
    ByteWriter scratch = new ByteWriter();
    for (LoggedCall logged : calls) {
      if (logged.position < endPosition) {
        Writer single = new Writer(scratch, logged.position);
        single.addCall(
            logged.group, 0, logged.call.requestId(), logged.call.call(), logged.imposedError);
        out.writeRaw(scratch.array(), 0, scratch.size());
      }
    }
    for (StruckCall struck : strikes) {
      new Writer(scratch, struck.position).addStrike(struck.group, 0);
      out.writeRaw(scratch.array(), 0, scratch.size());
    }
    for (UndigestedKey left : undigested) {
      new Writer(scratch, left.batchPosition).addUndigested(left.typeNumber, left.key);
      out.writeRaw(scratch.array(), 0, scratch.size());
    }
    Writer names = new Writer(scratch, 0);
    keys.forEach(logged -> names.addKey(logged.group, logged.typeNumber, logged.key));
    return out.writeRaw(scratch.array(), 0, scratch.size()).toByteArray();
  }

  /** One whose lists can be added to. */
  public static BatchPart empty() {
    return new BatchPart(
        new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  public static BatchPart decode(byte[] bytes) {
    BatchPart part = empty();
    long firstPosition = 0;
    for (ByteReader in = new ByteReader(PartCompression.expand(bytes)); in.hasMore(); ) {
      int tag = in.readBelow(Integer.MAX_VALUE);
      if (tag == HEADER) {
        firstPosition = in.readUnsigned();
      } else if (tag == CALL) {
        int group = in.readBelow(Integer.MAX_VALUE);
        long position = firstPosition + in.readBelow(Integer.MAX_VALUE);
        part.calls.add(readCall(in, group, position));
      } else if (tag == STRIKE) {
        int group = in.readBelow(Integer.MAX_VALUE);
        part.strikes.add(new StruckCall(group, firstPosition + in.readBelow(Integer.MAX_VALUE)));
      } else {
        int group = in.readBelow(Integer.MAX_VALUE);
        if (group == UNDIGESTED) {
          part.undigested.add(new UndigestedKey(firstPosition, tag - KEY, in.readString()));
        } else if (group == NOTES) {
          readNotes(in, part.calls);
        } else {
          part.keys.add(new LoggedKey(group, tag - KEY, in.readString()));
        }
      }
    }
    return part;
  }

  private static void readNotes(ByteReader in, List<LoggedCall> calls) {
    byte[] marks = in.readBytes();
    if (marks.length > calls.size()) {
      throw new MalformedBytes("a batch has more notes than calls");
    }
    byte[][] errors = new byte[marks.length][];
    for (int left = in.readBelow(marks.length + 1); left > 0; left--) {
      errors[in.readBelow(marks.length)] = in.readBytes();
    }
    DigestParts digests = DigestParts.readFrom(in);
    List<LoggedCall> noted = calls.subList(calls.size() - marks.length, calls.size());
    for (int i = 0; i < marks.length; i++) {
      LoggedCall bare = noted.get(i);
      ReplyNote note = new ReplyNote(marks[i], errors[i], digests);
      noted.set(i, new LoggedCall(bare.group, bare.position, bare.call, bare.imposedError, note));
    }
  }
}
