package baton.server.spans;

import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.port.ClusterMember;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * The trace headers of the latest sampled requests. An effect's ID has the position and time of the
 * request that sent it, but any worker may deliver it, so every member is told. That happens as
 * soon as the request has run, so the message normally arrives first, since the effect must wait
 * for the write to the log.
 */
public final class TraceContexts {
  /** The magic number that begins this class's frames. No frame of the engine begins with it. */
  private static final long CONTEXT = 0x2165_6361_7274_00FFL;

  static final int MAX_KEPT = 10_000;

  /** If a batch is lost, a later one gives its positions to other requests. */
  private record Run(long position, long timeMillis) {}

  private final ClusterMember self;
  private final Supplier<List<ClusterMember>> members;
  private final BiConsumer<String, byte[]> sender;
  private final LinkedHashMap<String, Map<String, String>> byRequestId = new LinkedHashMap<>();
  private final LinkedHashMap<Run, Map<String, String>> byRun = new LinkedHashMap<>();

  /** Any thread may use the sender. */
  public TraceContexts(
      ClusterMember self,
      Supplier<List<ClusterMember>> members,
      BiConsumer<String, byte[]> sender) {
    this.self = self;
    this.members = members;
    this.sender = sender;
  }

  /** The request is about to be submitted on this worker. */
  synchronized void expect(String requestId, Map<String, String> headers) {
    keep(byRequestId, requestId, headers);
  }

  synchronized boolean expectsAny() {
    return !byRequestId.isEmpty();
  }

  void ran(String requestId, SubmissionReply reply) {
    Map<String, String> headers;
    synchronized (this) {
      headers = byRequestId.remove(requestId);
    }
    if (headers != null && reply.status() == SubmissionReply.Status.COMMITTED) {
      share(new Run(reply.position(), reply.timeMillis()), headers);
    }
  }

  private void share(Run run, Map<String, String> headers) {
    keep(byRun, run, headers);
    ByteWriter out =
        new ByteWriter().writeLong(CONTEXT).writeLong(run.position()).writeLong(run.timeMillis());
    headers.forEach((name, value) -> out.writeString(name).writeString(value));
    byte[] frame = out.toByteArray();
    for (ClusterMember member : members.get()) {
      if (!member.address().equals(self.address())) {
        sender.accept(member.address(), frame);
      }
    }
  }

  /** Returns false if the frame is not a trace's context. */
  public boolean receive(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    if (frame.length < 3 * Long.BYTES || in.readLong() != CONTEXT) {
      return false;
    }
    Run run = new Run(in.readLong(), in.readLong());
    Map<String, String> headers = new HashMap<>();
    while (in.hasMore()) {
      headers.put(in.readString(), in.readString());
    }
    keep(byRun, run, headers);
    return true;
  }

  /** Empty if that request was not sampled, or its context is late or forgotten. */
  synchronized Map<String, String> of(long position, long timeMillis) {
    return byRun.getOrDefault(new Run(position, timeMillis), Map.of());
  }

  /** A retry has the ID and the position of the first run, whose context stays. */
  private synchronized <K> void keep(
      LinkedHashMap<K, Map<String, String>> contexts, K key, Map<String, String> headers) {
    contexts.putIfAbsent(key, headers);
    if (contexts.size() > MAX_KEPT) {
      contexts.pollFirstEntry();
    }
  }
}
