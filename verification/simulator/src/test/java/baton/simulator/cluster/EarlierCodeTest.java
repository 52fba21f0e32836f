package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.abi.EntityType;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LifecycleEvent;
import baton.steps.Host;
import baton.steps.Runner;
import baton.steps.bytes.ByteSlice;
import baton.steps.bytes.ByteWriter;
import baton.steps.program.Program;
import baton.steps.release.CompilerRelease;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The cluster version has been raised, but the code is still that which 0.3.0 compiled. Its
 * canonical forms may depend on when an entity was encoded, so here no two are alike.
 */
class EarlierCodeTest extends ClusterFixture {
  private record EarlierProgram(Program program) implements Program {
    @Override
    public CompilerRelease compiler() {
      return CompilerRelease.V0_3_0;
    }

    @Override
    public List<EntityType> entityTypes() {
      return program.entityTypes();
    }

    @Override
    public Runner newRunner(Host host) {
      return program.newRunner(host);
    }
  }

  private long formCount;

  @BeforeEach
  void serveWithoutASnapshot() {
    cluster.settings = cluster.settings.with("snapshotMillis", Integer.MAX_VALUE);
    Program unsteady =
        new InterceptedProgram(
            programs.getFirst(),
            (runner, method, arguments) ->
                switch (method.getName()) {
                  case "canonicalForm" -> ByteSlice.of(new ByteWriter().writeLong(formCount++));
                  case "contentHash" -> formCount++;
                  default -> method.invoke(runner, arguments);
                });
    programs.set(0, new EarlierProgram(unsteady));
    form(3);
    serveFor(5 * SECOND);
  }

  @Test
  void aReplayComparesOnlyItsReplies() {
    restartAll();
    assertThat(notices).contains(LifecycleEvent.REPLAYING);

    clients.repeatAll();
    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 20 * SECOND)).isTrue();
  }

  @Test
  void anotherJdkDoesNotReplayItsCalls() {
    cluster.machines.forEach(machine -> machine.environment = () -> "newer");

    assertThatThrownBy(this::restartAll)
        .isInstanceOf(FatalException.class)
        .hasMessageContaining("ran on JDK usual, but this worker has JDK newer");
  }
}
