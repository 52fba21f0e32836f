package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.storage.ReadBack;
import baton.engine.cluster.storage.StateIndexes;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bucket loses a file, and the workers write the state anew with no operator. */
class LostFilesTest extends BucketFixture {
  @BeforeEach
  void storeSomeLayers() {
    first.disk.extraLastingBytes = 1L << 40; // So no base is due.
    start(first);
    add(first, 200);
    eventLoop.runFor(5 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"part", "damage", "index", "all"})
  void anIdleClusterFindsTheLoss(String loss) {
    BlobRef part = StateIndexes.partsOf(log(), latest()).getFirst().blobRef();
    switch (loss) {
      case "part" -> bucket.names().remove(part.file());
      case "damage" -> bucket.put(part.file(), new byte[1 << 20]);
      case "index" -> bucket.names().remove(latest().base().lastIndex().file());
      default -> bucket.names().clear();
    }

    eventLoop.runFor(200 * SECOND);

    new ReadBack(log()).requireWhole(latest());
    assertThat(notices).containsOnlyOnce(LifecycleEvent.BASE_COMMITTED);
  }

  @Test
  void anOutageIsNoLoss() {
    bucket.downUntil = eventLoop.now() + 150 * SECOND;

    eventLoop.runFor(300 * SECOND);

    assertThat(notices).doesNotContain(LifecycleEvent.BASE_COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBaseOrLayerThatLosesAFileBeforeItsIndexIsWrittenAgain(boolean isBase) {
    Set<String> earlier = Set.copyOf(bucket.names());
    long lastNumber = latest().base().lastNumber();
    boolean[] isLost = {false};
    // A layer may come first, which a base would simply replace.
    Predicate<String> isItsFile =
        name ->
            !earlier.contains(name)
                && !name.contains("mark")
                && name.split("-", -1)[1].matches("0+") != isBase;
    bucket.listingObserver = () -> isLost[0] = isLost[0] || bucket.names().removeIf(isItsFile);

    if (isBase) {
      assertThat(purge(first)).isTrue();
    } else {
      add(first, 200);
    }

    assertThat(isLost[0]).isTrue();
    assertThat(latest().base().lastNumber()).isGreaterThan(lastNumber);
    new ReadBack(log()).requireWhole(latest());
  }
}
