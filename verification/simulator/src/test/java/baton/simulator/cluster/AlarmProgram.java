package baton.simulator.cluster;

import baton.Entity;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.steps.Facts;
import baton.steps.Host;
import baton.steps.Outcome;
import baton.steps.PendingSummary;
import baton.steps.Runner;
import baton.steps.Undo;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.List;

/** Steps written by hand for one entity with a timer, which a call sets and a wake clears. */
record AlarmProgram() implements Program {
  private static final EntityType ALARM = new EntityType(0, "Alarm", false, false, true);
  private static final String KEY = "alarm";

  private static final class Alarm extends Entity {
    final long dueMillis;

    Alarm(long dueMillis) {
      super(KEY, Unregistered.INSTANCE);
      this.dueMillis = dueMillis;
    }
  }

  static byte[] setIn(long millis) {
    return new ByteWriter().writeString("set").writeLong(millis).toByteArray();
  }

  @Override
  public List<EntityType> entityTypes() {
    return List.of(ALARM);
  }

  @Override
  public Runner newRunner(Host host) {
    return new Steps(host);
  }

  private static final class Steps implements Runner, Undo {
    private final Host host;
    private final List<Runnable> journal = new ArrayList<>();

    Steps(Host host) {
      this.host = host;
    }

    @Override
    public Parking newParking() {
      return new Parking() {
        @Override
        public void clear() {}

        @Override
        public boolean isEmpty() {
          return true;
        }
      };
    }

    @Override
    public Outcome start(Parking parking, Facts facts, String requestId, byte[] call) {
      return resume(parking, facts, call);
    }

    @Override
    public Outcome resume(Parking parking, Facts facts, byte[] call) {
      Cell cell = host.enter(ALARM, KEY);
      if (cell == null) {
        return new Outcome.Call(ALARM, KEY, call);
      }
      Entity before = cell.entity;
      long dueMillis = PendingSummary.NONE;
      if (!InternalCall.isInternal(call)) {
        ByteReader in = new ByteReader(call);
        in.readString();
        dueMillis = facts.timeMillis() + in.readLong();
      } else if (!isDue((Alarm) before, facts)) {
        host.reenter(null);
        return new Outcome.Aborted(new byte[0]);
      }
      journal.add(() -> cell.entity = before);
      cell.entity = new Alarm(dueMillis);
      host.reenter(null);
      return new Outcome.Committed(new byte[] {'0'});
    }

    private static boolean isDue(Alarm alarm, Facts facts) {
      return alarm.dueMillis != PendingSummary.NONE && alarm.dueMillis <= facts.timeMillis();
    }

    @Override
    public Undo undo() {
      return this;
    }

    @Override
    public byte[] encode(Entity entity) {
      long none = PendingSummary.NONE;
      return new PendingSummary(((Alarm) entity).dueMillis, none, none).appendTo(new byte[1]);
    }

    @Override
    public Entity decode(EntityType type, String key, byte[] state) {
      return new Alarm(PendingSummary.in(state).dueMillis());
    }

    @Override
    public long callCount() {
      return journal.size();
    }

    @Override
    public int savepoint() {
      return journal.size();
    }

    @Override
    public void revert(int fromSavepoint, int toSavepoint) {
      journal.subList(fromSavepoint, toSavepoint).reversed().forEach(Runnable::run);
    }

    @Override
    public void clear() {
      journal.clear();
    }
  }
}
