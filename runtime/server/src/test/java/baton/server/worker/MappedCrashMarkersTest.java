package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.Crash;
import baton.engine.run.CrashMarker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedCrashMarkersTest {
  @TempDir Path folder;

  @Test
  void laterProcessesFindTheVisitsThatHadNotEndedUntilOneHasReportedThem() throws IOException {
    MappedCrashMarkers first = open();
    assertThat(first.lastCrash()).isEmpty();
    first.noteOf(0, 7).set("a longer ID", "Account.withdraw");
    first.noteOf(0, 7).markHeavy();
    first.noteOf(0, 7).set("id", "A.b");
    CrashMarker ended = first.noteOf(1, 7);
    ended.set("ended", "A.b");
    ended.clear();
    first.noteOf(2, 7).set("~".repeat(128), "\u20ac".repeat(1_000));
    first.noteOf(2, 7).markHeavy();

    Crash crash =
        new Crash(
            7,
            List.of(
                new Crash.Suspect("id", "A.b", Crash.Evidence.RUNNING),
                new Crash.Suspect("~".repeat(128), "\u20ac".repeat(255), Crash.Evidence.HEAVY)));
    assertThat(open().lastCrash()).contains(crash);
    assertThat(open().lastCrash()).contains(crash);
    open().forgetLastCrash();
    assertThat(open().lastCrash()).isEmpty();
  }

  @Test
  void aWorkerThatLeavesBlamesNobody() throws IOException {
    MappedCrashMarkers markers = open();
    markers.discard();
    markers.noteOf(1, 7).set("still rehearsing", "A.b");

    assertThat(open().lastCrash()).isEmpty();
  }

  private MappedCrashMarkers open() throws IOException {
    return new MappedCrashMarkers(folder.resolve("visits"));
  }
}
