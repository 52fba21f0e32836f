package baton.server.spans;

import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.port.ClusterMember;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.Tag;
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

  private static final ProtoCodec<Shared> CODEC = ProtoCodec.of(Shared.class);

  static final int MAX_KEPT = 10_000;

  /** If a batch is lost, a later one gives its positions to other requests. */
  private record Run(@Tag(1) long position, @Tag(2) long timeMillis) {}

  private record Header(@Tag(1) String name, @Tag(2) String value) {}

  private record Shared(@Tag(1) Run run, @Tag(2) List<Header> headers) {}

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
    List<Header> listed =
        headers.entrySet().stream()
            .map(each -> new Header(each.getKey(), each.getValue()))
            .toList();
    byte[] shared = CODEC.encode(new Shared(run, listed));
    byte[] frame = new ByteWriter().writeLong(CONTEXT).writeBytes(shared).toByteArray();
    for (ClusterMember member : members.get()) {
      if (!member.address().equals(self.address())) {
        sender.accept(member.address(), frame);
      }
    }
  }

  /** Returns false if the frame is not a trace's context. */
  public boolean receive(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    if (frame.length < Long.BYTES || in.readLong() != CONTEXT) {
      return false;
    }
    Shared shared = CODEC.decode(in.readBytes());
    Map<String, String> headers = new HashMap<>();
    shared.headers().forEach(header -> headers.put(header.name(), header.value()));
    keep(byRun, shared.run(), headers);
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
