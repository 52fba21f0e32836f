package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.BatchPart;
import baton.engine.cluster.control.AgreedSettings;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Format14;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.format.StoredCodec;
import baton.engine.cluster.layout.JoinCandidate;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.serving.SchedulerControl;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.DiskMetadata;
import baton.engine.cluster.storage.FillMessage;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.wire.HealthReport;
import baton.engine.cluster.wire.HeartbeatResponder;
import baton.engine.cluster.wire.Message;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Damaged input, past its checksum, either decodes or is called malformed. Nothing else may happen.
 */
@Tag("campaign")
class DecoderFuzzTest {
  private static final int INPUT_COUNT = 1_000_000;
  private static final BitSet PARTITIONS = BitSet.valueOf(new long[] {0xF0F0, 0, 3});
  private static final List<SnapshotPart> PARTS =
      List.of(new SnapshotPart(PARTITIONS, Samples.BLOB_REF, 900));

  @Test
  void peerMessages() throws Exception {
    PeerMessage.Ping ping = new PeerMessage.Ping(3, 1, 2, true, 40, 39, 500, 7_000, 9, new byte[2]);
    Stream<PeerMessage> numbered =
        Stream.of(
                new Message.Packet(1, new byte[20]),
                new Message.Report(Message.Task.DELTA, 4, PARTS))
            .map(message -> new PeerMessage.Numbered(3, 1, 17, 500, message));
    Stream<PeerMessage> others =
        Stream.of(
            ping,
            new PeerMessage.Pong(ping, 8, 250),
            new PeerMessage.Join(
                3, new JoinCandidate(Samples.member(1), PARTITIONS, true), true, false, 5),
            new PeerMessage.Suspect(3, 1, List.of(0, 2), true, List.of(2)),
            new PeerMessage.StandbyDelta(3, 4, PARTITIONS, List.of(new byte[9]), KindSet.EMPTY),
            new PeerMessage.Fill(new FillMessage.Request(9, 7, PARTITIONS, 2)),
            new PeerMessage.Fill(new FillMessage.Part(7, 8, 2, 3, 4, List.of(new byte[9]), true)),
            new PeerMessage.EnterGeneration(
                Samples.roster(3, 2),
                new AgreedSettings(List.of(new AgreedSettings.Value("a", "1"))),
                Snapshot.first(9, 3, Partitioner.UNKEYED)));
    fuzz(
        Stream.concat(numbered, others).map(PeerMessage.CODEC::encode).toList(),
        bytes -> {
          HeartbeatResponder.answer(Samples.member(0), bytes);
          PeerMessage.CODEC.decode(bytes);
        });
  }

  @Test
  void framesOfRelaysAndHealth() throws Exception {
    HealthReport health =
        new HealthReport(
            1,
            new HealthReport.SpeedSample(4, 50, 5, 0, 10_000, 250, 80, 3, 400),
            new HealthReport.LogReachability(true, 0, 900),
            40,
            160,
            true);
    Stream<PeerMessage> numbered =
        Stream.of(new Message.Dismiss(List.of(0, 2), LifecycleEvent.DISMISSED_AS_SLOW))
            .map(message -> new PeerMessage.Numbered(3, 1, 17, 500, message));
    Stream<PeerMessage> others =
        Stream.of(
            new PeerMessage.Relayed(
                3, 2, 0, PeerMessage.CODEC.encode(new PeerMessage.RelayProbe(3, 1, 500))),
            new PeerMessage.RelayProbeReply(3, 1, 500, 17),
            new PeerMessage.HealthUpdate(
                3,
                1,
                1_700_000_000_000L,
                List.of(health),
                List.of(new ClusterClock.Reading(2, 9))));
    fuzz(
        Stream.concat(numbered, others).map(PeerMessage.CODEC::encode).toList(),
        PeerMessage.CODEC::decode);
  }

  @Test
  void schedulerMessages() throws Exception {
    Stream<SchedulerControl> messages =
        Stream.of(
            new SchedulerControl.Serve(
                Samples.batch(5, 9).batch(), 5, 1, 1_000, List.of(0, 2), true, 9_000, 3),
            new SchedulerControl.ReplayBatches(
                List.of(Samples.batch(5, 9)), true, 1_000, List.of(0, 2)),
            new SchedulerControl.Replayed(9, 1_000, 5, 7, true, false),
            new SchedulerControl.Closed(5, List.of(3L), List.of(Samples.BLOB_REF), 7, 20, false, 3),
            new SchedulerControl.Closed(
                5, List.of(), List.of(new Payload.InlinePayload(new byte[20])), 7, 20, true, 0));
    fuzz(messages.map(SchedulerControl.CODEC::encode).toList(), SchedulerControl.CODEC::decode);
  }

  @Test
  void controlRecords() throws Exception {
    Stream<ControlRecord> records =
        Stream.of(
            new ControlRecord.Claim(3, Samples.member(1)),
            new ControlRecord.LeaderProbe(),
            new ControlRecord.LeaderAppend(3, 4, List.of(Samples.manifest(5, 9))),
            new ControlRecord.LeaderAppend(
                3, 4, List.of(Samples.roster(3, 2), Snapshot.first(9, 3, Partitioner.UNKEYED))));
    fuzz(records.map(ControlRecord.CODEC::encode).toList(), ControlRecord.CODEC::decode);
  }

  @Test
  void batchParts() throws Exception {
    BatchPart.Writer part = new BatchPart.Writer(new ByteWriter(), 300);
    part.addKey(2, 1, "\u20ac1");
    part.addCall(2, 0, "r1", new byte[12]);
    part.addCall(2, 7, "r2", new byte[3]);
    part.addStrike(2, 7);
    fuzz(List.of(part.takePart()), BatchPart::decode);
  }

  @Test
  void chunks() throws Exception {
    Chunk.Packer packer = new Chunk.Packer();
    packer.addHot(new Change(new byte[] {0, 5, 1, 2}, new byte[14]));
    packer.addHot(new Change(new byte[] {0, 7, 3}, null));
    packer.addCold(new Change(new byte[] {1, 0, 3}, new byte[3]));
    fuzz(
        List.of(packer.take().getFirst().bytes()),
        bytes -> Chunk.decode(bytes).forEach(Change::partition));
  }

  @Test
  void indexes() throws Exception {
    fuzz(
        List.of(
            SnapshotIndex.CODEC.encode(
                new SnapshotIndex(
                    4, Snapshot.first(7, 0, Partitioner.UNKEYED), PARTS, Samples.BLOB_REF))),
        SnapshotIndex.CODEC::decode);
  }

  @Test
  void watermarks() throws Exception {
    StoredCodec<DiskMetadata> codec = StoredCodec.of(DiskMetadata.class, Format14.DISK_METADATA);
    fuzz(
        List.of(
            codec.encode(
                new DiskMetadata(
                    9, List.of(new DiskMetadata.Group(4, PARTITIONS)), Partitioner.keyedBy(9)))),
        codec::decode);
  }

  /** On a thread of its own, where the stack is short and exceptions are cheap. */
  private static void fuzz(List<byte[]> samples, Consumer<byte[]> decoder) throws Exception {
    samples.forEach(decoder);
    FutureTask<Integer> rejected = new FutureTask<>(() -> countRejected(samples, decoder));
    Thread.ofPlatform().start(rejected);
    assertThat(rejected.get()).isBetween(INPUT_COUNT / 10, INPUT_COUNT - INPUT_COUNT / 100);
  }

  private static int countRejected(List<byte[]> samples, Consumer<byte[]> decoder) {
    SplittableRandom random = new SplittableRandom(1);
    int rejected = 0;
    for (int i = 0; i < INPUT_COUNT; i++) {
      try {
        decoder.accept(damage(samples.get(random.nextInt(samples.size())), random));
      } catch (MalformedBytes _) {
        rejected++;
      }
    }
    return rejected;
  }

  private static byte[] damage(byte[] sample, SplittableRandom random) {
    byte[] bytes =
        Arrays.copyOf(
            sample, random.nextInt(8) == 0 ? 1 + random.nextInt(2 * sample.length) : sample.length);
    for (int left = 1 + random.nextInt(3); left > 0; left--) {
      int at = random.nextInt(bytes.length);
      switch (random.nextInt(3)) {
        case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        case 1 -> bytes[at] = (byte) random.nextInt();
        default ->
            Arrays.fill(bytes, at, Math.min(bytes.length, at + random.nextInt(12)), (byte) 0xFF);
      }
    }
    return bytes;
  }
}
