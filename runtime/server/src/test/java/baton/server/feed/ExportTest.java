package baton.server.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.abi.EntityType;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.backup.LayeredHistory;
import baton.server.disk.HashDisk;
import baton.steps.Host;
import baton.steps.Runner;
import baton.steps.UnreadableState;
import baton.steps.calls.JsonWriter;
import baton.steps.program.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the feed and an export do with an entity that cannot be decoded. */
class ExportTest {
  private static final StateKey BAD = new StateKey("Till", "bad");
  private static final String BAD_LINE =
      "{\"kind\":\"unreadable\",\"entity\":\"Till/bad\",\"stored\":\"AQID\"}\n";

  private static final Program TILLS =
      new Program() {
        @Override
        public List<EntityType> entityTypes() {
          return List.of(new EntityType(0, "Till"));
        }

        @Override
        public Runner newRunner(Host host) {
          throw new UnsupportedOperationException();
        }

        @Override
        public String stateJson(EntityType type, String key, byte[] state) {
          if (key.equals(BAD.key())) {
            throw new UnreadableState(BAD.toString(), new IllegalStateException());
          }
          return "{}";
        }
      };

  @TempDir Path storeFolder;
  @TempDir Path folder;

  @Test
  void theFeedSaysSoInALineOfItsOwnKind() {
    JsonWriter out = new JsonWriter();

    new FeedLines(TILLS).change(BAD, new byte[] {1, 2, 3}, out);

    assertThat(new String(out.toByteArray(), UTF_8)).isEqualTo(BAD_LINE);
  }

  @Test
  void unlessTheCodeOfItsTimeReadsIt() {
    Program earlier =
        new Program() {
          @Override
          public List<EntityType> entityTypes() {
            return TILLS.entityTypes();
          }

          @Override
          public Runner newRunner(Host host) {
            throw new UnsupportedOperationException();
          }
        };
    JsonWriter out = new JsonWriter();

    new FeedLines(TILLS, () -> Optional.of(earlier)).change(BAD, new byte[] {1, 2, 3}, out);

    assertThat(new String(out.toByteArray(), UTF_8))
        .isEqualTo("{\"kind\":\"change\",\"entity\":\"Till/bad\",\"fields\":{}}\n");
  }

  @Test
  void aRunAtAWaitThatWasDroppedLaterIsShownByTheCodeOfItsTime() {
    StateKey run = new StateKey("Till", "run");
    Program newest = new ShowingRunsAs("cancelled");
    Program earlier = new ShowingRunsAs("waiting");

    assertThat(new FeedLines(newest, () -> Optional.of(earlier)).fieldsOf(run, new byte[1]))
        .contains("waiting");
    assertThat(new FeedLines(newest).fieldsOf(run, new byte[1])).contains("cancelled");
  }

  private record ShowingRunsAs(String state) implements Program {
    @Override
    public List<EntityType> entityTypes() {
      return TILLS.entityTypes();
    }

    @Override
    public Runner newRunner(Host host) {
      throw new UnsupportedOperationException();
    }

    @Override
    public String stateJson(EntityType type, String key, byte[] stored) {
      return state;
    }

    @Override
    public StateTest newDroppedWaitTest() {
      return (_, _, _) -> state.equals("cancelled");
    }
  }

  @Test
  void anExportThatANewBaseOvertakesBeginsAnew() throws IOException {
    LayeredHistory history = new LayeredHistory(Optional.empty()).deltas(3).base().deltas(3);
    LogReader log = new LogReader(history.log, Duration.ZERO);
    LogHead first = log.head();
    history.layer().deltas(3).layer().deltas(3);
    LogHead second = log.head();
    history.base().deltas(3).base().deltas(3);

    for (LogHead head : List.of(first, second)) {
      Path empty = Files.createTempDirectory(folder, "export");
      Export.Result result = Export.write(log, head, TILLS, Set.of(), empty, true);

      assertThat(result.head().snapshot()).isEqualTo(history.latest());
      assertThat(result.counts().values())
          .containsExactly((long) history.stateAt(history.latest().number()).size());
    }
  }

  @Test
  void anExportNamesItAndFailsUnlessItMayListItApart() throws IOException {
    try (HashDisk store = HashDisk.open(storeFolder, 16 << 20)) {
      store.write(
          List.of(
              new Change(BAD.encode(Partitioner.UNKEYED), new byte[] {1, 2, 3}),
              new Change(
                  new StateKey("Till", "good").encode(Partitioner.UNKEYED), new byte[] {1})));

      assertThatThrownBy(
              () -> Export.writeDrafts(store, TILLS, Export.classesOf(TILLS), folder, false))
          .isInstanceOf(Export.Incomplete.class)
          .hasMessageContaining("Till/bad");
      assertThat(folder).isEmptyDirectory();

      assertThat(Export.writeDrafts(store, TILLS, Export.classesOf(TILLS), folder, true))
          .isEqualTo(Map.of("Till", 1L, Export.UNREADABLE, 1L));
    }
    assertThat(folder.resolve("Till.draft")).content().contains("good").doesNotContain("bad");
    assertThat(folder.resolve(Export.UNREADABLE + ".draft")).hasContent(BAD_LINE);
  }
}
