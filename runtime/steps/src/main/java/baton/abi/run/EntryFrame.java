package baton.abi.run;

import baton.Entity;
import baton.abi.EntityType;
import baton.steps.calls.CallerBytes;
import baton.steps.calls.ResolvedCall;
import java.util.ArrayList;
import java.util.List;

/**
 * The first frame of every transaction. It builds the workflow's arguments, checks in order that
 * the entities among them exist, and calls it. Each check may cost a hop, so if there are only a
 * few, they are put off as {@link UnverifiedArguments}. If an argument's constructor throws, the
 * entities before it are still checked first, since a plain run would report a missing one instead.
 */
final class EntryFrame extends Frame implements ResolvedCall.Resolver {
  /**
   * If the call is larger than this, the frame parks while the entities are checked, so that it is
   * not carried along to each of them.
   */
  private static final int MAX_TRAVELLING_CALL_BYTES = 400;

  private byte[] call;
  private boolean staysHere;
  private Object[] arguments;
  private Throwable failure;
  private List<Entity> named = List.of();
  private int checked;

  /** The call is null for an entry that is about to be read. */
  EntryFrame(byte[] call) {
    super(ENTRY);
    this.call = call;
  }

  @Override
  public Object resume() {
    Execution execution = Execution.current();
    if (call != null) {
      buildArguments(execution);
    } else if (execution.thrown != null) {
      return SAME_ANSWER;
    }
    while (checked < named.size()) {
      Entity entity = named.get(checked++);
      Entities.get(execution, execution.typeOf(entity), entity.key());
      if (execution.suspended) {
        execution.push(this);
        return null;
      }
    }
    if (failure != null) {
      execution.thrown = failure;
      return SAME_ANSWER;
    }
    return WorkflowCallFrame.invoke(execution, arguments);
  }

  private void buildArguments(Execution execution) {
    ResolvedCall open = execution.program.catalogue().open(call);
    staysHere = call.length > MAX_TRAVELLING_CALL_BYTES;
    execution.transaction.caller = open.endpoint().isSignedIn() ? CallerBytes.in(call) : null;
    call = null;
    execution.transaction.endpoint = open.endpoint().number();
    execution.readOnly.watch(open.endpoint());
    execution.announceVisit();
    try {
      arguments = open.arguments(this);
    } catch (Throwable thrown) {
      if (execution.mustRethrow(thrown)) {
        throw thrown;
      }
      failure = thrown;
    }
    if (failure == null && !named.isEmpty() && open.endpoint().runsConstructors()) {
      checkSendable(execution, open.endpoint().isStatic());
    }
    if (open.endpoint().isInternal() && (failure != null || named.size() > 1)) {
      checked =
          1; // A wake or an effect's answer does nothing if its entity is gone, but the entities
      // that an answer names must exist.
    } else if (failure == null && !open.endpoint().isStatic() && named.size() == 1) {
      checked = 1; // The call names no entity but its target, and the call itself checks that one.
    } else if (failure == null && named.size() <= UnverifiedArguments.MOST) {
      execution.unverified.addAll(named, execution);
      checked = named.size();
    }
  }

  /**
   * Aborts if an argument could not be written into a message. An argument's constructor may have
   * put anything into it. This is checked now, and not when a message is written, because whether
   * one is written depends on where the entities live.
   */
  private void checkSendable(Execution execution, boolean isStatic) {
    String obstacle = execution.values.obstacleToSending(arguments);
    if (obstacle != null && !isStatic) {
      throw execution.meter.unsupported("an argument cannot be sent to its entity: " + obstacle);
    }
    staysHere |= obstacle != null;
  }

  /** Notes an entity that the call names, to be checked later. */
  @Override
  public Entity resolve(EntityType type, String key) {
    Execution execution = Execution.current();
    execution.meet(type);
    return note(execution.stubs.stub(type, key));
  }

  private Entity note(Entity entity) {
    if (named.isEmpty()) {
      named = new ArrayList<>(4);
    }
    named.add(entity);
    return entity;
  }

  @Override
  public boolean canTravel(FrameMobility mobility) {
    return !staysHere && failure == null;
  }

  @Override
  public void write(FrameWriter out) {
    out.writeInt(named.size() - checked);
    for (int i = checked; i < named.size(); i++) {
      out.writeEntity(named.get(i));
    }
    out.writeObjects(arguments);
  }

  @Override
  public void read(FrameReader in) {
    for (int left = in.readInt(); left > 0; left--) {
      note(in.readEntity());
    }
    arguments = in.readObjects();
  }
}
