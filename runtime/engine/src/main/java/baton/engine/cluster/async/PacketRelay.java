package baton.engine.cluster.async;

import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sends each neighbour one bundle for a whole run of events, since a frame costs more than a
 * request.
 *
 * <p>It also keeps a large cluster's connections near the square root of its size. A packet for a
 * worker in another row and another column goes through one that shares a line with both, in a
 * bundle with all others that go that way. Each pair of workers has one route, so its packets stay
 * in order.
 */
final class PacketRelay {
  /** Is given each packet for this worker, with the worker that first sent it. */
  interface Receiver {
    void receive(int from, Message.Packet packet);
  }

  /**
   * A bundle leaves at once when it has this much, so that no frame is far larger than a packet.
   */
  private static final int FULL_BUNDLE_BYTES = 256 << 10;

  private final MemberChannel channel;
  private final int bundleKind;
  private final Map<Integer, ByteWriter> bundlesByNeighbour = new TreeMap<>();
  private long sentCount;

  PacketRelay(MemberChannel channel, int bundleKind) {
    this.channel = channel;
    this.bundleKind = bundleKind;
  }

  /** A packet for another worker waits for {@link #flush}. */
  void send(int worker, Message.Packet packet) {
    if (worker == channel.self()) {
      channel.send(worker, packet);
    } else {
      bundle(channel.self(), worker, packet);
    }
  }

  void receive(byte[] bundle, Receiver receiver) {
    for (ByteReader in = new ByteReader(bundle); in.hasMore(); ) {
      int from = in.readBelow(channel.roster().size());
      int to = in.readBelow(channel.roster().size());
      Message.Packet packet = new Message.Packet(in.readBelow(Integer.MAX_VALUE), in.readBytes());
      if (to == channel.self()) {
        receiver.receive(from, packet);
      } else {
        bundle(from, to, packet);
      }
    }
  }

  void flush() {
    bundlesByNeighbour.forEach(this::sendBundle);
    bundlesByNeighbour.values().removeIf(out -> out.array().length > FULL_BUNDLE_BYTES);
  }

  long sentCount() {
    return sentCount;
  }

  private void bundle(int from, int to, Message.Packet packet) {
    int next = channel.tree().firstHop(channel.self(), to);
    ByteWriter out = bundlesByNeighbour.computeIfAbsent(next, _ -> new ByteWriter());
    out.writeUnsigned(from)
        .writeUnsigned(to)
        .writeUnsigned(packet.kind())
        .writeBytes(packet.bytes());
    if (out.size() >= FULL_BUNDLE_BYTES) {
      sendBundle(next, bundlesByNeighbour.remove(next));
    }
  }

  private void sendBundle(int neighbour, ByteWriter bundle) {
    if (bundle.size() > 0) {
      sentCount++;
      channel.send(neighbour, new Message.Packet(bundleKind, bundle.toByteArray()));
      bundle.clear();
    }
  }
}
