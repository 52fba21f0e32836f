package baton.server.kafka.status;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.net.Address;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StatusCodecTest {
  private static final Optional<PledgeStatus> PLEDGE =
      Optional.of(new PledgeStatus(7, 1, Set.of(2), Map.of()));
  private static final QuorumView QUORUM =
      new QuorumView(
          "a",
          Map.of(0, "a"),
          new RaftPosition(3, 9),
          List.of(Address.loopback(1)),
          new ControllerHistory(
              List.of(new ControllerHistory.Span(3, 77, 2, 9)), new RaftPosition(3, 8)));

  @Test
  void aStatusIsReadAsItWasWritten() throws IOException {
    for (NodeStatus status : List.of(status(PLEDGE, QUORUM), status(Optional.empty(), QUORUM))) {
      assertThat(read(StatusCodec.encode(status))).isEqualTo(status);
    }
  }

  @Test
  void noLaterNoteIsTakenForAStreamThatIsBehind() throws IOException {
    Holdings holdings =
        new Holdings(
            Map.of(),
            Set.of(new StreamId("own", 0)),
            0,
            true,
            false,
            Set.of("pinned"),
            Map.of(0, 7L, 4, 9L));
    NodeStatus pinned = status(PLEDGE, QUORUM, holdings);
    assertThat(read(StatusCodec.encode(pinned))).isEqualTo(pinned);
  }

  /** 0.3.0 reads that one byte as whether the disk was in sync. */
  @Test
  void theOperatorsWordTakesNoFurtherByte() throws IOException {
    NodeStatus trusted =
        status(PLEDGE, QUORUM, new Holdings(Map.of(), Set.of(), 0, true, true, Set.of(), Map.of()));
    byte[] bytes = StatusCodec.encode(trusted);
    assertThat(read(bytes)).isEqualTo(trusted);
    assertThat(bytes).hasSameSizeAs(StatusCodec.encode(status(PLEDGE, QUORUM)));
  }

  /** That release sends a 1 and its pledge last of all, and reads no pledge after another byte. */
  @Test
  void pledgesPassToAndFromTheLastRelease() throws IOException {
    byte[] ours = StatusCodec.encode(status(PLEDGE, QUORUM));
    int pledgeAt = Arrays.mismatch(ours, StatusCodec.encode(status(Optional.empty(), QUORUM)));
    ByteBuffer theirs = ByteBuffer.allocate(pledgeAt + 25).put(ours, 0, pledgeAt);
    theirs.put((byte) 1).putLong(7).putInt(1);
    assertThat(ours).startsWith(Arrays.copyOf(theirs.array(), theirs.position()));

    theirs.putInt(1).putInt(2).putInt(0);
    assertThat(read(theirs.array())).isEqualTo(status(PLEDGE, QuorumView.UNKNOWN));
  }

  private static NodeStatus read(byte[] bytes) throws IOException {
    return StatusCodec.read(new ByteArrayInputStream(bytes));
  }

  private static NodeStatus status(Optional<PledgeStatus> pledge, QuorumView quorum) {
    return status(pledge, quorum, Holdings.NONE);
  }

  private static NodeStatus status(
      Optional<PledgeStatus> pledge, QuorumView quorum, Holdings holdings) {
    return new NodeStatus(
        "c",
        RaftPosition.NONE,
        NodeStatus.Election.NONE,
        true,
        true,
        true,
        LogNodeHealth.ABSENT,
        holdings,
        pledge,
        quorum);
  }
}
