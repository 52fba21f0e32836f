package baton.server.kafka.status;

import baton.server.kafka.status.ControllerHistory.Span;
import baton.server.kafka.status.Holdings.Cut;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.PledgeStatus.Receipt;
import baton.server.net.Address;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A {@link NodeStatus} as bytes. It has no length and other bytes may follow it, so a new field
 * must go where older nodes read it and ignore it.
 */
final class StatusCodec {
  private static final int MAGIC = 0x42_57_49_31;
  private static final int HOLDINGS_FOLLOW = 1;
  private static final int MAX_STREAMS = 10_000;

  private static final int WAS_IN_SYNC = 1;

  /** It implies {@link #WAS_IN_SYNC}, which is what 0.3.0 takes it for. */
  private static final int TRUSTED = 2;

  // Later notes go among the streams in which a node is behind, as partitions that no topic has.
  private static final int PINNED_TOPIC = -1;

  /** Less the peer's ID. The date takes the topic's place. */
  private static final int MISSED_PEER = -2;

  private static final int PLEDGE_FOLLOWS = 1;

  /**
   * It stands in the place of a pledge, or else among that pledge's missing nodes. 0.2.1 overlooks
   * it in both, and sends no {@link QuorumView}.
   */
  private static final int QUORUM_FOLLOWS = -1;

  private StatusCodec() {}

  static byte[] encode(NodeStatus status) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeInt(MAGIC);
    out.writeUTF(status.clusterId());
    out.writeInt(status.position().epoch());
    out.writeLong(status.position().endOffset());
    out.writeInt(status.election().epoch());
    out.writeInt(status.election().leader());
    out.writeBoolean(status.running());
    out.writeBoolean(status.voting());
    out.writeBoolean(status.serving());
    out.writeBoolean(status.health().fit());
    out.writeInt(status.health().syncMillis());
    out.writeByte(HOLDINGS_FOLLOW);
    write(status.holdings(), out);
    out.writeByte(status.pledge().isPresent() ? PLEDGE_FOLLOWS : QUORUM_FOLLOWS);
    if (status.pledge().isPresent()) {
      write(status.pledge().get(), out);
    }
    write(status.quorum(), out);
    return bytes.toByteArray();
  }

  static NodeStatus read(InputStream bytes) throws IOException {
    DataInputStream in = new DataInputStream(bytes);
    if (in.readInt() != MAGIC) {
      throw new IOException("That is not a log node.");
    }
    String clusterId = in.readUTF();
    RaftPosition position = new RaftPosition(in.readInt(), in.readLong());
    Election election = new Election(in.readInt(), in.readInt());
    boolean running = in.readBoolean();
    boolean voting = in.readBoolean();
    boolean serving = in.readBoolean();
    LogNodeHealth health = new LogNodeHealth(in.readBoolean(), in.readInt());
    Holdings holdings = readHoldings(in);
    int next = in.readByte();
    Optional<PledgeStatus> pledge =
        next == PLEDGE_FOLLOWS ? Optional.of(readPledge(in)) : Optional.empty();
    boolean hasQuorum =
        pledge.isPresent() ? pledge.get().missing().remove(QUORUM_FOLLOWS) : next == QUORUM_FOLLOWS;
    return new NodeStatus(
        clusterId,
        position,
        election,
        running,
        voting,
        serving,
        health,
        holdings,
        pledge,
        hasQuorum ? readQuorum(in) : QuorumView.UNKNOWN);
  }

  private static void write(QuorumView quorum, DataOutputStream out) throws IOException {
    out.writeUTF(quorum.directory());
    out.writeInt(quorum.voters().size());
    for (Map.Entry<Integer, String> voter : quorum.voters().entrySet()) {
      out.writeInt(voter.getKey());
      out.writeUTF(voter.getValue());
    }
    out.writeInt(quorum.mark().epoch());
    out.writeLong(quorum.mark().endOffset());
    out.writeInt(quorum.addresses().size());
    for (Address address : quorum.addresses()) {
      out.writeUTF(address.toString());
    }
    write(quorum.history(), out);
  }

  private static void write(ControllerHistory history, DataOutputStream out) throws IOException {
    out.writeInt(history.spans().size());
    for (Span span : history.spans()) {
      out.writeInt(span.epoch());
      out.writeLong(span.electedMillis());
      out.writeLong(span.startOffset());
      out.writeLong(span.endOffset());
    }
    out.writeInt(history.committed().epoch());
    out.writeLong(history.committed().endOffset());
  }

  private static ControllerHistory readHistory(DataInputStream in) throws IOException {
    List<Span> spans = new ArrayList<>();
    for (int left = readCount(in); left > 0; left--) {
      spans.add(new Span(in.readInt(), in.readLong(), in.readLong(), in.readLong()));
    }
    return new ControllerHistory(spans, new RaftPosition(in.readInt(), in.readLong()));
  }

  private static QuorumView readQuorum(DataInputStream in) throws IOException {
    String directory = in.readUTF();
    Map<Integer, String> voters = new HashMap<>();
    for (int left = readCount(in); left > 0; left--) {
      voters.put(in.readInt(), in.readUTF());
    }
    RaftPosition mark = new RaftPosition(in.readInt(), in.readLong());
    List<Address> addresses = new ArrayList<>();
    for (int left = readCount(in); left > 0; left--) {
      addresses.add(readAddress(in));
    }
    return new QuorumView(directory, voters, mark, addresses, readHistory(in));
  }

  static Address readAddress(DataInputStream in) throws IOException {
    try {
      return Address.parse(in.readUTF());
    } catch (IllegalArgumentException malformed) {
      throw new IOException(malformed);
    }
  }

  private static void write(PledgeStatus pledge, DataOutputStream out) throws IOException {
    out.writeLong(pledge.serial());
    out.writeInt(pledge.holder());
    out.writeInt(1 + pledge.missing().size());
    out.writeInt(QUORUM_FOLLOWS);
    for (int node : pledge.missing()) {
      out.writeInt(node);
    }
    out.writeInt(pledge.receipts().size());
    for (Map.Entry<Integer, Receipt> receipt : pledge.receipts().entrySet()) {
      out.writeInt(receipt.getKey());
      out.writeLong(receipt.getValue().serial());
      out.writeBoolean(receipt.getValue().held());
    }
  }

  private static PledgeStatus readPledge(DataInputStream in) throws IOException {
    long serial = in.readLong();
    int holder = in.readInt();
    Set<Integer> missing = new HashSet<>();
    for (int left = readCount(in); left > 0; left--) {
      missing.add(in.readInt());
    }
    Map<Integer, Receipt> receipts = new HashMap<>();
    for (int left = readCount(in); left > 0; left--) {
      receipts.put(in.readInt(), new Receipt(in.readLong(), in.readBoolean()));
    }
    return new PledgeStatus(serial, holder, missing, receipts);
  }

  private static void write(Holdings holdings, DataOutputStream out) throws IOException {
    out.writeInt(holdings.replicas().size());
    for (Map.Entry<StreamId, Replica> replica : holdings.replicas().entrySet()) {
      write(replica.getKey(), out);
      out.writeLong(replica.getValue().trimmedOffset());
      out.writeLong(replica.getValue().firstOffset());
      out.writeInt(replica.getValue().epoch());
      out.writeLong(replica.getValue().endOffset());
      out.writeLong(replica.getValue().cut().committedOffset());
      out.writeInt(replica.getValue().cut().heldEpoch());
      out.writeLong(replica.getValue().cut().heldOffset());
    }
    List<StreamId> notes = new ArrayList<>(holdings.behind());
    holdings.pinnedTopicIds().forEach(id -> notes.add(new StreamId(id, PINNED_TOPIC)));
    holdings
        .writtenMillisByMissedPeer()
        .forEach((peer, millis) -> notes.add(new StreamId(millis.toString(), MISSED_PEER - peer)));
    out.writeInt(notes.size());
    for (StreamId note : notes) {
      write(note, out);
    }
    out.writeLong(holdings.writtenMillis());
    out.writeByte(holdings.isTrusted() ? TRUSTED : holdings.wasInSync() ? WAS_IN_SYNC : 0);
  }

  private static Holdings readHoldings(DataInputStream in) throws IOException {
    if (in.readByte() != HOLDINGS_FOLLOW) {
      throw new IOException("A status lacks the node's holdings.");
    }
    Map<StreamId, Replica> replicas = new HashMap<>();
    for (int left = readCount(in); left > 0; left--) {
      replicas.put(
          readStream(in),
          new Replica(
              in.readLong(),
              in.readLong(),
              in.readInt(),
              in.readLong(),
              new Cut(in.readLong(), in.readInt(), in.readLong())));
    }
    Set<StreamId> behind = new HashSet<>();
    Set<String> pinned = new HashSet<>();
    Map<Integer, Long> missed = new HashMap<>();
    for (int left = readCount(in); left > 0; left--) {
      StreamId stream = readStream(in);
      if (stream.partition() == PINNED_TOPIC) {
        pinned.add(stream.topicId());
      } else if (stream.partition() <= MISSED_PEER && stream.topicId().matches("\\d{1,18}")) {
        missed.put(MISSED_PEER - stream.partition(), Long.parseLong(stream.topicId()));
      } else {
        behind.add(stream);
      }
    }
    long writtenMillis = in.readLong();
    int standing = in.readByte();
    return new Holdings(
        replicas, behind, writtenMillis, standing != 0, standing == TRUSTED, pinned, missed);
  }

  private static void write(StreamId stream, DataOutputStream out) throws IOException {
    out.writeUTF(stream.topicId());
    out.writeInt(stream.partition());
  }

  private static StreamId readStream(DataInputStream in) throws IOException {
    return new StreamId(in.readUTF(), in.readInt());
  }

  private static int readCount(DataInputStream in) throws IOException {
    int count = in.readInt();
    if (count < 0 || count > MAX_STREAMS) {
      throw new IOException("A status lists " + count + " streams.");
    }
    return count;
  }
}
