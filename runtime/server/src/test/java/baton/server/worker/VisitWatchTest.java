package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.Crash.Evidence;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.settings.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VisitWatchTest {
  @TempDir Path folder;

  private final List<FatalException> ends = new ArrayList<>();
  private MappedCrashMarkers markers;
  private VisitWatch watch;
  private long cpuNanos;
  private long allocatedBytes;
  private long oldBytes;
  private boolean isHeapFull;

  @BeforeEach
  void start() throws IOException {
    markers = open();
    watch = new VisitWatch(Settings.DEFAULT, markers, new FakeGauges(), ends::add);
  }

  @Test
  void aRequestThatHoldsTheWorkersThreadIsNamedBeforeTheDismissalAndThenEndsTheProcess()
      throws IOException {
    markers.noteOf(0, 7).set("sticks", "A.b");
    pass(29);
    assertThat(markers.stuck()).isEmpty();

    markers.noteOf(1, 7).set("innocent", "A.c");
    pass(2);
    assertThat(markers.stuck()).contains(crash("sticks", Evidence.STUCK));
    assertThat(ends).isEmpty();

    pass(31);
    assertThat(ends).singleElement().asString().contains("sticks");
    assertThat(open().lastCrash()).contains(crash("sticks", Evidence.STUCK));
  }

  @Test
  void aRehearsalMayTakeAsLongAsItsLimitsExplain() {
    markers.noteOf(0, 7).expectTurns(1_000_000_000);
    markers.noteOf(1, 7).set("long", "A.b");
    pass(599);
    assertThat(markers.stuck()).isEmpty();

    pass(3);
    assertThat(markers.stuck()).contains(crash("long", Evidence.STUCK));
    assertThat(ends).hasSize(1);
  }

  @Test
  void neitherManyVisitsNorTheOneAfterAStuckOneAreBlamed() {
    for (int visit = 0; visit < 5; visit++) {
      markers.noteOf(0, 7).set("read-A.b", "A.b");
      assertThat(markers.stuck()).isEmpty();
      pass(40);
      markers.noteOf(0, 7).clear();
    }
    assertThat(ends).isEmpty();
  }

  @Test
  void aFullHeapCountsAgainstWhateverWasRunning() throws IOException {
    markers.noteOf(2, 7).set("read-A.b", "A.b");
    isHeapFull = true;
    watch.look();
    assertThat(open().lastCrash()).contains(crash("read-A.b", Evidence.HEAP_FULL));

    isHeapFull = false;
    watch.look();
    assertThat(open().lastCrash()).contains(crash("read-A.b", Evidence.RUNNING));
  }

  /** Only that stops a workflow whose calls come under new IDs each time. */
  @Test
  void aRequestThatFillsTheHeapWithoutBeingChargedIsHeavy() throws IOException {
    markers.noteOf(1, 7).set("fills", "A.b");
    take(200 << 20, 200 << 20);
    assertThat(open().lastCrash()).contains(crash("fills", Evidence.HEAVY));

    markers.noteOf(1, 7).set("next", "A.b");
    assertThat(open().lastCrash()).contains(crash("next", Evidence.RUNNING));

    isHeapFull = true;
    take(200 << 20, 0);
    assertThat(open().lastCrash()).contains(crash("next", Evidence.HEAVY));
  }

  @Test
  void butNotOneThatMakesGarbageOrRunsWhileOthersFillIt() throws IOException {
    markers.noteOf(1, 7).set("garbage", "A.b");
    take(900 << 20, 10 << 20);
    assertThat(open().lastCrash()).contains(crash("garbage", Evidence.RUNNING));

    markers.noteOf(1, 7).set("beside", "A.b");
    take(10 << 20, 500 << 20);
    assertThat(open().lastCrash()).contains(crash("beside", Evidence.RUNNING));
  }

  private void take(long moreAllocatedBytes, long moreOldBytes) {
    watch.look();
    allocatedBytes += moreAllocatedBytes;
    oldBytes += moreOldBytes;
    watch.look();
  }

  private void pass(int cpuSeconds) {
    watch.look();
    cpuNanos += cpuSeconds * 1_000_000_000L;
    watch.look();
  }

  private static Crash crash(String requestId, Evidence evidence) {
    return new Crash(7, List.of(new Crash.Suspect(requestId, "A.b", evidence)));
  }

  private MappedCrashMarkers open() throws IOException {
    return new MappedCrashMarkers(folder.resolve("visits"));
  }

  private final class FakeGauges implements VisitWatch.Gauges {
    @Override
    public long cpuNanosOf(long threadId) {
      return cpuNanos;
    }

    @Override
    public long allocatedBytesOf(long threadId) {
      return allocatedBytes;
    }

    @Override
    public long oldBytes() {
      return oldBytes;
    }

    @Override
    public long maxHeapBytes() {
      return 1 << 30;
    }

    @Override
    public boolean isHeapFull() {
      return isHeapFull;
    }
  }
}
