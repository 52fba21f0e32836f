package baton.server.spans;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.port.ClusterMember;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.Tag;
import baton.steps.calls.CallBytes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The trace headers of the latest sampled requests. An effect's ID has the position and time of the
 * request that sent it, but any worker may deliver it, so every member is told. That happens as
 * soon as the request has run, so the message normally arrives first, since the effect must wait
 * for the write to the log.
 *
 * <p>A run's wakes and answers come later, and have only its key. So a context is also kept under
 * each key that its request named, until another sampled request names that.
 */
public final class TraceContexts {
  /** The magic number that begins this class's frames. No frame of the engine begins with it. */
  private static final long CONTEXT = 0x2165_6361_7274_00FFL;

  private static final ProtoCodec<Shared> CODEC = ProtoCodec.of(Shared.class);

  static final int MAX_KEPT = 10_000;

  /** A run may loop for ever, and a trace must end. */
  static final int MAX_STRETCHES = 100;

  private static final int MAX_KEPT_KEYS = 50_000;
  private static final int MAX_KEYS_OF_A_CALL = 8;
  private static final int MAX_KEY_CHARS = 128;

  /** If a batch is lost, a later one gives its positions to other requests. */
  private record Run(@Tag(1) long position, @Tag(2) long timeMillis) {}

  private record Header(@Tag(1) String name, @Tag(2) String value) {}

  private record Shared(@Tag(1) Run run, @Tag(2) List<Header> headers, @Tag(3) List<String> keys) {}

  private static final class Followed {
    final Map<String, String> headers;
    int stretchCount;

    Followed(Map<String, String> headers) {
      this.headers = headers;
    }
  }

  private final ClusterMember self;
  private final Supplier<List<ClusterMember>> members;
  private final BiConsumer<String, byte[]> sender;
  private final LinkedHashMap<String, Map<String, String>> byRequestId = new LinkedHashMap<>();
  private final LinkedHashMap<Run, Map<String, String>> byRun = new LinkedHashMap<>();
  private final LinkedHashMap<String, Followed> byKey = new LinkedHashMap<>();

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

  synchronized boolean followsAny() {
    return !byKey.isEmpty();
  }

  void ran(Submission.Call call, SubmissionReply reply) {
    Map<String, String> headers;
    synchronized (this) {
      headers = byRequestId.remove(call.requestId());
    }
    if (headers != null && reply.status() == SubmissionReply.Status.COMMITTED) {
      List<String> keys =
          Stream.concat(
                  Stream.of(call.requestId()),
                  CallBytes.stringsIn(call.call(), MAX_KEYS_OF_A_CALL).stream())
              .filter(key -> key.length() <= MAX_KEY_CHARS)
              .toList();
      share(new Run(reply.position(), reply.timeMillis()), headers, keys);
    }
  }

  /** The context for one more stretch of the run with that key, or an empty one. */
  synchronized Map<String, String> nextStretchOf(String key) {
    return byKey.get(key) instanceof Followed followed && followed.stretchCount++ < MAX_STRETCHES
        ? followed.headers
        : Map.of();
  }

  /**
   * A run's owner both submits its stretches and delivers their effects, so nobody else is told.
   */
  void stretchRan(SubmissionReply reply, Map<String, String> headers) {
    keep(byRun, new Run(reply.position(), reply.timeMillis()), headers);
  }

  /** A retry must not take a run back from a later request. */
  private synchronized void note(Run run, Map<String, String> headers, List<String> keys) {
    if (!byRun.containsKey(run)) {
      keep(byRun, run, headers);
      keys.forEach(key -> byKey.putLast(key, new Followed(headers)));
      while (byKey.size() > MAX_KEPT_KEYS) {
        byKey.pollFirstEntry();
      }
    }
  }

  private void share(Run run, Map<String, String> headers, List<String> keys) {
    note(run, headers, keys);
    List<Header> listed =
        headers.entrySet().stream()
            .map(each -> new Header(each.getKey(), each.getValue()))
            .toList();
    byte[] shared = CODEC.encode(new Shared(run, listed, keys));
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
    note(shared.run(), headers, shared.keys());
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
