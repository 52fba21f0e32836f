package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;

import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.BucketUnavailable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A bucket that fails, lands failed writes late, and hands back damaged or too few bytes. */
final class SimulatedBucket {
  private final EventLoop eventLoop;
  private final TreeMap<String, byte[]> files = new TreeMap<>();
  private final Map<String, byte[]> archive = new HashMap<>();

  /** The chance of each kind of mishap, in each call. */
  double flakiness;

  long downUntil;
  String address = "s3://state";

  /** Told before a file goes. */
  Consumer<String> deletionObserver = _ -> {};

  /** Told before each listing. */
  Runnable listingObserver = () -> {};

  SimulatedBucket(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Whatever is removed from it is lost. */
  Set<String> names() {
    return files.keySet();
  }

  void put(String name, byte[] bytes) {
    files.put(name, bytes);
  }

  /** The bytes as they were written, deleted or not. */
  byte[] archived(BlobRef blobRef) {
    int start = (int) blobRef.start();
    return Arrays.copyOfRange(archive.get(blobRef.file()), start, start + blobRef.length());
  }

  /**
   * One client's view.
   *
   * @param writesElsewhere whether its operator has named another bucket
   */
  Bucket connect(BooleanSupplier writesElsewhere, Runnable timedOut) {
    return new Connection(writesElsewhere, timedOut);
  }

  private final class Connection implements Bucket {
    private final BooleanSupplier writesElsewhere;
    private final Runnable timedOut;
    private final Map<String, byte[]> writtenElsewhere = new HashMap<>();

    Connection(BooleanSupplier writesElsewhere, Runnable timedOut) {
      this.writesElsewhere = writesElsewhere;
      this.timedOut = timedOut;
    }

    @Override
    public String address() {
      return address;
    }

    @Override
    public String write(String prefix, byte[] bytes) {
      String name = prefix + archive.size();
      archive.put(name, bytes);
      if (writesElsewhere.getAsBoolean()) {
        eventLoop.count("bucket_writes_elsewhere", 1);
        writtenElsewhere.put(name, bytes);
      } else if (fails()) {
        if (eventLoop.chance(0.4)) {
          eventLoop.after(eventLoop.span(MILLI, 6 * SECOND), () -> put(name, bytes));
        }
        throw timeout();
      } else {
        put(name, bytes);
      }
      return name;
    }

    @Override
    public byte[] read(String name, long start, int length) {
      if (fails()) {
        throw timeout();
      } else if (writtenElsewhere.containsKey(name)) {
        return Arrays.copyOfRange(writtenElsewhere.remove(name), (int) start, (int) start + length);
      } else if (!files.containsKey(name)) {
        eventLoop.count("bucket_reads_of_deleted", 1);
        throw new BucketUnavailable("the bucket has no " + name);
      }
      eventLoop.count("bucket_reads", 1);
      byte[] bytes = Arrays.copyOfRange(files.get(name), (int) start, (int) start + length);
      if (!eventLoop.chance(flakiness)) {
        return bytes;
      }
      eventLoop.count("bucket_damaged_reads", 1);
      int at = eventLoop.random.nextInt(length);
      bytes[at] ^= (byte) (1 << eventLoop.random.nextInt(8));
      return eventLoop.chance(0.2) ? Arrays.copyOf(bytes, at) : bytes;
    }

    @Override
    public Map<String, Long> sizes(String prefix) {
      if (fails()) {
        throw timeout();
      }
      listingObserver.run();
      Map<String, Long> sizes = new TreeMap<>();
      files
          .subMap(prefix, prefix + Character.MAX_VALUE)
          .forEach((name, bytes) -> sizes.put(name, (long) bytes.length));
      return sizes;
    }

    @Override
    public void delete(String name) {
      if (fails()) {
        throw timeout();
      }
      deletionObserver.accept(name);
      files.remove(name);
    }

    private boolean fails() {
      return eventLoop.now() < downUntil || eventLoop.chance(flakiness);
    }

    private BucketUnavailable timeout() {
      timedOut.run();
      return new BucketUnavailable("the bucket did not answer");
    }
  }
}
