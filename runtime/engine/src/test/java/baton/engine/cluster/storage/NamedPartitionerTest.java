package baton.engine.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.MemoryLog;
import baton.engine.cluster.UndoableDisk;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.membership.Founding;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Snapshots and stores name their partitioner, and no reader goes on with another. */
class NamedPartitionerTest {
  @Test
  void eachNewClusterHasASecretOfItsOwn() {
    assertThat(founded(1, ClusterVersion.NEWEST).partitioner())
        .isNotEqualTo(Partitioner.UNKEYED)
        .isNotEqualTo(founded(2, ClusterVersion.NEWEST).partitioner());
  }

  @Test
  void oneThatEarlierReleasesMayJoinHasNone() {
    Snapshot first = founded(1, ClusterVersion.V0_3_1);

    assertThat(first.partitioner()).isEqualTo(Partitioner.UNKEYED);
    assertThat(versionNeededBy(first)).isLessThan(ClusterVersion.V0_4_0);
  }

  @Test
  void knownIssueKeysWithOneHashCodeShareAPartitionOfAnOlderCluster() {
    assertThat(partitionsOfCollidingKeys(ClusterVersion.NEWEST)).as("the control").isGreaterThan(1);
    long partitionCount = partitionsOfCollidingKeys(ClusterVersion.V0_3_1);

    assertThatThrownBy(() -> assertThat(partitionCount).isGreaterThan(1))
        .isInstanceOf(AssertionError.class);
  }

  private static long partitionsOfCollidingKeys(int version) {
    Partitioner partitioner = founded(1, version).partitioner();
    return IntStream.range(16, 32)
        .mapToObj(bits -> Integer.toBinaryString(bits).replace("0", "Aa").replace("1", "BB"))
        .map(partitioner::partitionOf)
        .distinct()
        .count();
  }

  @Test
  void earlierReleasesCannotReadAKeyedSnapshot() {
    assertThat(versionNeededBy(founded(1, ClusterVersion.NEWEST))).isEqualTo(ClusterVersion.V0_4_0);
  }

  @Test
  void aStoreThatWasFilledWithAnotherIsRefusedAndKept() {
    Disk disk = new UndoableDisk();
    Snapshot keyed = founded(1, ClusterVersion.NEWEST);
    byte[] key = new StateKey("Account", "a").encode(keyed.partitioner());
    DiskMetadata.claim(disk, keyed);
    disk.write(List.of(new Change(key, new byte[] {1})));

    assertThatThrownBy(() -> DiskMetadata.claim(disk, founded(1, ClusterVersion.V0_3_1)))
        .isInstanceOf(FatalException.class)
        .hasMessageContaining("places keys differently");
    assertThat(DiskMetadata.claim(disk, keyed)).isPresent();
    assertThat(disk.read(key)).containsExactly(1);
  }

  private static Snapshot founded(long clusterId, int version) {
    Log log = new MemoryLog();
    assertThat(Founding.attempt(log, new byte[1], clusterId, version)).isTrue();
    return ControlLogState.read(log).snapshot().orElseThrow();
  }

  private static int versionNeededBy(Snapshot snapshot) {
    return ProtoCodec.versionAt(ProtoCodec.of(Snapshot.class).encode(snapshot), 0);
  }
}
