package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;

import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.LostRecords;
import baton.engine.cluster.port.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A log that loses an acknowledged record only if a test says so, and does everything else that the
 * port allows: it fails, lands failed appends late, writes twice, reads stale, and hands back
 * damaged bytes.
 */
final class SimulatedLog {
  final LogNodeLinks links;
  private final EventLoop eventLoop;
  private final List<List<byte[]>> streams =
      Stream.<List<byte[]>>generate(ArrayList::new).limit(Streams.COUNT).toList();
  private final long[] starts = new long[Streams.COUNT];
  private final long[] trimmedTo = new long[Streams.COUNT];
  private final long[] downUntil = new long[Streams.COUNT];
  private final long[] epochs = new long[Streams.COUNT];
  private ObjLongConsumer<byte[]> controlObserver = (_, _) -> {};
  private long appendCount;

  /** Null unless the cluster has one. */
  private SimulatedBucket bucket;

  List<Log.NodePlace> nodePlaces = List.of();

  /** The chance of each kind of mishap, in each call. */
  double flakiness;

  /** The chance that an append which failed still appears, later. */
  double lateLandingChance = 0.4;

  /** Like a log node that has been deposed since before the first record. */
  boolean showsOnlyConfirmedRecords;

  /** A client stops if a stream ends before its own last append, as one of Kafka does. */
  boolean showsLosses;

  /** Reads of given offsets time out, which holds up a search while the cluster goes on. */
  boolean holdsUpReads;

  /** Asked at each comparison of a record, with its stream. */
  IntPredicate failsComparison = _ -> false;

  /** The streams that can be read, and take no append. */
  IntPredicate refusesAppends = _ -> false;

  /** The streams whose trims take effect and then time out, as when a replica cannot follow. */
  IntPredicate confirmsNoTrim = _ -> false;

  /** A larger append times out, as on a slow link. */
  long maxAppendBytes = Long.MAX_VALUE;

  /** Lets a fault strike while a snapshot is being written. */
  Runnable stateObserver = () -> {};

  /** Likewise between a batch and its manifest. */
  Runnable inputObserver = () -> {};

  Runnable trimObserver = () -> {};

  /** That of the median of the log nodes' clocks. */
  long wallSkewMillis;

  /** False for a Kafka that does not let workers read its clocks. */
  boolean hasClocks = true;

  SimulatedLog(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    links = new LogNodeLinks(eventLoop);
  }

  void observeControl(ObjLongConsumer<byte[]> observer) {
    controlObserver = observer;
  }

  /** Only the processes that start from now on have it. */
  SimulatedBucket addBucket() {
    bucket = new SimulatedBucket(eventLoop);
    return bucket;
  }

  Optional<SimulatedBucket> bucket() {
    return Optional.ofNullable(bucket);
  }

  boolean keeps(BlobRef blobRef) {
    return blobRef.offsets().stream().allMatch(offset -> offset >= starts[blobRef.stream()]);
  }

  long wallMillis() {
    return eventLoop.wallMillis() + wallSkewMillis;
  }

  long appendCount() {
    return appendCount;
  }

  int recordCount(int stream) {
    return streams.get(stream).size();
  }

  /** Of the records after the trims. Those that one leaves by chance may be a whole base. */
  long keptBytes() {
    long bytes = 0;
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      List<byte[]> records = streams.get(stream);
      for (byte[] record :
          records.subList((int) Math.min(trimmedTo[stream], records.size()), records.size())) {
        bytes += record.length;
      }
    }
    return bytes;
  }

  void takeDown(int stream, long micros) {
    epochs[stream]++;
    downUntil[stream] = Math.max(downUntil[stream], eventLoop.now() + micros);
  }

  /** Runs that as if before every outage, which would never end while no time passes. */
  void beforeAnyOutage(Runnable work) {
    long[] outages = downUntil.clone();
    Arrays.fill(downUntil, 0);
    work.run();
    System.arraycopy(outages, 0, downUntil, 0, outages.length);
  }

  /** A log that starts from images of this one's disks, and runs beside it. */
  SimulatedLog image() {
    SimulatedLog image = new SimulatedLog(eventLoop);
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      image.streams.get(stream).addAll(streams.get(stream));
      image.starts[stream] = starts[stream];
    }
    image.showsLosses = true; // Or a read beyond its end would be taken for a bug.
    return image;
  }

  /** Returns what puts the log back as it is now, as old copies of all its folders would. */
  Runnable copy() {
    List<List<byte[]>> copies = streams.stream().map(List::copyOf).toList();
    long[] copiedStarts = starts.clone();
    return () -> {
      for (int stream = 0; stream < Streams.COUNT; stream++) {
        streams.get(stream).clear();
        streams.get(stream).addAll(copies.get(stream));
        starts[stream] = copiedStarts[stream];
        epochs[stream]++;
      }
    };
  }

  /** As when every disk that has the stream's last record is lost. */
  void loseLastRecord(int stream) {
    streams.get(stream).removeLast();
    epochs[stream]++;
  }

  /**
   * Old disks take the stream back by up to so many records, and before anybody looks, late appends
   * fill it again. Returns the offset of the first that was replaced.
   */
  long replaceLastRecords(int stream, int count) {
    List<byte[]> records = streams.get(stream);
    int first = (int) Math.max(starts[stream], records.size() - count);
    records.subList(first, records.size()).replaceAll(_ -> new byte[] {1});
    epochs[stream]++;
    return first;
  }

  /** As a blackout may, if the append of that record was never acknowledged. */
  void replaceLastControlRecord(byte[] record) {
    streams.get(Streams.CONTROL).removeLast();
    streams.get(Streams.CONTROL).add(record);
  }

  /** The record as it was written, trimmed or not. */
  byte[] archived(int stream, long offset) {
    return streams.get(stream).get((int) offset);
  }

  /**
   * One client's view. {@code timedOut} is told of each call that would have taken long to fail.
   */
  Log connect(BooleanSupplier isCutOff, Runnable timedOut) {
    return connect(isCutOff, Optional.empty(), timedOut);
  }

  /** Likewise, for a client that may have been given the bucket. */
  Log connect(BooleanSupplier isCutOff, Optional<Bucket> itsBucket, Runnable timedOut) {
    return new Connection(isCutOff, itsBucket, timedOut);
  }

  /** The streams as they are, for a judge. It never fails, costs nothing and draws no number. */
  Log view() {
    return new Log() {
      @Override
      public List<byte[]> read(int stream, long[] offsets) {
        if (offsets[0] < starts[stream]) {
          throw new AssertionError("offset " + offsets[0] + " of stream " + stream + " is trimmed");
        }
        return Arrays.stream(offsets).mapToObj(offset -> archived(stream, offset)).toList();
      }

      @Override
      public List<Entry> readFrom(int stream, long offset) {
        return LongStream.range(Math.max(offset, starts[stream]), recordCount(stream))
            .mapToObj(at -> new Entry(at, archived(stream, at)))
            .toList();
      }

      @Override
      public long[] append(int stream, List<byte[]> records) {
        throw new UnsupportedOperationException("a view only reads");
      }

      @Override
      public void trim(int stream, long beforeOffset) {
        throw new UnsupportedOperationException("a view only reads");
      }
    };
  }

  boolean isHealthy() {
    return flakiness == 0 && downUntil[Streams.CONTROL] <= eventLoop.now();
  }

  private long land(int stream, byte[] record) {
    long offset = streams.get(stream).size();
    streams.get(stream).add(record);
    appendCount++;
    if (stream == Streams.CONTROL) {
      controlObserver.accept(record, offset);
    } else if (Streams.isRestored(stream)) {
      stateObserver.run();
    } else if (Streams.isReplayed(stream)) {
      inputObserver.run();
    }
    return offset;
  }

  private final class Connection implements Log {
    private final BooleanSupplier isCutOff;
    private final Optional<Bucket> itsBucket;
    private final Runnable timedOut;
    private final long[] confirmedEnds = new long[Streams.COUNT];
    private final long[] appendedEnds = new long[Streams.COUNT];
    private final LostRecords.Sample[] expected = new LostRecords.Sample[Streams.COUNT];
    private Consumer<LostRecords> lossListener = _ -> {};

    Connection(BooleanSupplier isCutOff, Optional<Bucket> itsBucket, Runnable timedOut) {
      this.itsBucket = itsBucket;
      this.isCutOff = isCutOff;
      this.timedOut = timedOut;
    }

    @Override
    public long[] append(int stream, List<byte[]> records) {
      if (records.stream().anyMatch(record -> record.length > MAX_RECORD_BYTES)) {
        throw new AssertionError("a record is too large for the log");
      }
      if (records.stream().mapToLong(record -> record.length).sum() > maxAppendBytes
          || refusesAppends.test(stream)) {
        throw timeout();
      }
      if (fails(stream)) {
        for (byte[] record : records) {
          if (eventLoop.chance(lateLandingChance)) {
            eventLoop.count("log_late_appends", 1);
            eventLoop.after(eventLoop.span(MILLI, 6 * SECOND), () -> land(stream, record));
          }
        }
        throw timeout();
      }
      if (showsLosses && stream != Streams.OBJECTIONS) {
        requireNoLoss(stream, appendedEnds[stream]);
      }
      if (eventLoop.chance(flakiness)) {
        eventLoop.count("log_double_appends", 1);
        land(stream, records.getFirst());
      }
      long[] offsets = records.stream().mapToLong(record -> land(stream, record)).toArray();
      appendedEnds[stream] = streams.get(stream).size();
      return offsets;
    }

    @Override
    public List<byte[]> read(int stream, long[] offsets) {
      if ((holdsUpReads && stream != Streams.CONTROL) || fails(stream)) {
        throw timeout();
      }
      if (showsLosses && offsets[offsets.length - 1] >= streams.get(stream).size()) {
        throw new LogUnavailable("stream " + stream + " has no such record");
      }
      if (offsets[0] < starts[stream]) {
        eventLoop.count("log_reads_of_trimmed", 1);
        throw new LogUnavailable("offset " + offsets[0] + " of stream " + stream + " is trimmed");
      }
      return Arrays.stream(offsets).mapToObj(offset -> fetch(stream, offset)).toList();
    }

    @Override
    public List<Entry> readFrom(int stream, long offset) {
      List<Entry> entries = new ArrayList<>();
      visitFrom(stream, offset, entries::add);
      return entries;
    }

    @Override
    public void visitFrom(int stream, long offset, Consumer<Entry> visitor) {
      LongStream.range(Math.max(offset, starts[stream]), end(stream))
          .forEach(at -> visitor.accept(new Entry(at, fetch(stream, at))));
    }

    @Override
    public long end(int stream) {
      if (fails(stream)) {
        throw timeout();
      }
      long end =
          streams.get(stream).size()
              - (eventLoop.chance(flakiness) ? eventLoop.random.nextInt(4) : 0);
      return Math.max(showsOnlyConfirmedRecords ? 0 : end, confirmedEnds[stream]);
    }

    @Override
    public void confirmEnd(int stream) {
      if (fails(stream)) {
        throw timeout();
      }
      confirmedEnds[stream] = streams.get(stream).size();
    }

    @Override
    public List<Long> epochs() {
      if (isCutOff.getAsBoolean() || eventLoop.chance(flakiness)) {
        Arrays.setAll(epochs, stream -> epochs[stream] + 1);
      }
      return Arrays.stream(epochs).boxed().toList();
    }

    @Override
    public void requireEnd(int stream, long endOffset) {
      if (fails(stream)) {
        throw timeout();
      }
      requireNoLoss(stream, endOffset);
    }

    @Override
    public void requireUnchanged(int stream, LostRecords.Sample sample) {
      if (failsComparison.test(stream)) {
        throw timeout();
      }
      requireNoLoss(stream, sample.offset() + 1);
      long[] offsets = sample.offsets();
      if (offsets[0] >= starts[stream]
          && !sample.isOf(Arrays.stream(offsets).mapToObj(at -> archived(stream, at)).toList())) {
        reportLoss(stream, sample.offset() + 1);
      }
    }

    @Override
    public void expect(int stream, LostRecords.Sample sample) {
      expected[stream] = sample;
    }

    private void requireNoLoss(int stream, long endOffset) {
      if (streams.get(stream).size() < endOffset) {
        reportLoss(stream, endOffset);
      }
    }

    private void reportLoss(int stream, long endOffset) {
      LostRecords lost =
          new LostRecords(stream, endOffset, Stream.ofNullable(expected[stream]).toList());
      lossListener.accept(lost);
      throw lost.toException();
    }

    @Override
    public void onLoss(Consumer<LostRecords> listener) {
      lossListener = listener;
    }

    @Override
    public void trim(int stream, long beforeOffset) {
      if (fails(stream)) {
        throw timeout();
      }
      trimmedTo[stream] = Math.max(trimmedTo[stream], beforeOffset);
      long kept = eventLoop.chance(0.2) ? eventLoop.random.nextInt(5) : 0;
      if (beforeOffset - kept > starts[stream]) {
        eventLoop.count(
            Streams.isRestored(stream) ? "log_trims_of_deltas" : "log_trims_of_input", 1);
        starts[stream] = beforeOffset - kept;
        trimObserver.run();
      }
      if (confirmsNoTrim.test(stream)) {
        throw timeout();
      }
    }

    @Override
    public List<NodePlace> nodePlaces() {
      return nodePlaces;
    }

    @Override
    public Optional<Bucket> bucket() {
      return itsBucket;
    }

    private byte[] fetch(int stream, long offset) {
      byte[] record = archived(stream, offset);
      if (!links.send(stream, record.length)) {
        throw timeout();
      }
      if (!eventLoop.chance(stream == Streams.CONTROL ? flakiness / 20 : flakiness)) {
        return record;
      }
      eventLoop.count("log_damaged_reads", 1);
      byte[] damaged = record.clone();
      damaged[eventLoop.random.nextInt(damaged.length)] ^=
          (byte) (1 << eventLoop.random.nextInt(8));
      return damaged;
    }

    private boolean fails(int stream) {
      return isCutOff.getAsBoolean()
          || eventLoop.now() < downUntil[stream]
          || eventLoop.chance(flakiness);
    }

    private LogUnavailable timeout() {
      timedOut.run();
      return new LogUnavailable("the log did not answer");
    }
  }
}
