package baton.server.spans;

import baton.engine.cluster.port.Member;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * The trace headers of the latest sampled requests, by position. An effect's ID has the position of
 * the request that sent it, but any worker may deliver it, so every member is told.
 */
public final class TraceContexts {
  /** It begins the frame, and begins none of the engine's. */
  private static final long CONTEXT = 0x2165_6361_7274_00FFL;

  static final int MOST_KEPT = 10_000;

  private final Member self;
  private final Supplier<List<Member>> members;
  private final BiConsumer<String, byte[]> sender;
  private final LinkedHashMap<Long, Map<String, String>> byPosition = new LinkedHashMap<>();

  /** Any thread may use the sender. */
  public TraceContexts(
      Member self, Supplier<List<Member>> members, BiConsumer<String, byte[]> sender) {
    this.self = self;
    this.members = members;
    this.sender = sender;
  }

  void share(long position, Map<String, String> headers) {
    keep(position, headers);
    ByteWriter out = new ByteWriter().writeLong(CONTEXT).writeLong(position);
    headers.forEach((name, value) -> out.writeString(name).writeString(value));
    byte[] frame = out.toByteArray();
    for (Member member : members.get()) {
      if (!member.address().equals(self.address())) {
        sender.accept(member.address(), frame);
      }
    }
  }

  /** Returns false if the frame is not a trace's context. */
  public boolean receive(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    if (frame.length < 2 * Long.BYTES || in.readLong() != CONTEXT) {
      return false;
    }
    long position = in.readLong();
    Map<String, String> headers = new HashMap<>();
    while (in.hasMore()) {
      headers.put(in.readString(), in.readString());
    }
    keep(position, headers);
    return true;
  }

  /** A retry has the position of the first run, whose context stays. */
  private synchronized void keep(long position, Map<String, String> headers) {
    byPosition.putIfAbsent(position, headers);
    if (byPosition.size() > MOST_KEPT) {
      byPosition.pollFirstEntry();
    }
    notifyAll();
  }

  /** Returns no headers if none have come in that time. */
  synchronized Map<String, String> await(long position, Duration patience) {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    try {
      while (!byPosition.containsKey(position) && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return byPosition.getOrDefault(position, Map.of());
  }
}
