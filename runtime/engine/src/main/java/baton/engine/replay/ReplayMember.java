package baton.engine.replay;

import baton.engine.cluster.port.Log;
import baton.engine.replay.ReplayLane.Mail;
import baton.engine.run.KeptWork;
import baton.engine.state.Placement;
import baton.steps.bytes.ByteReader;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One worker's part in a replay. It is an owner, and while a stretch is replayed side by side it
 * also has a lane, which may be empty. It has no threads and no clock.
 *
 * <p>Every lane claims its objects from every owner, and each owner then sends every lane its plan.
 * The end of a lane is its last message to each worker. So once a worker has heard them all, it has
 * had every message of the stretch, and it keeps the results only if no lane gave up.
 */
public final class ReplayMember {
  /** None of these may call back before it has returned. */
  public interface Ports {
    /** To that worker's {@link ReplayMember}, in order. */
    void send(int worker, byte[] message);

    /** To the {@link ReplayCoordinator} on that worker, in order. */
    void answer(int worker, byte[] message);

    /** Does work that blocks on the log, again until it succeeds. */
    <T> void read(Function<Log, T> work, Consumer<T> done);

    /** Runs application code, always on one other thread, and then its result on this one. */
    void run(Supplier<Runnable> work);

    /** The most that this worker's heap may grow to. */
    default long heapBytes() {
      return Long.MAX_VALUE;
    }
  }

  /** In place of a worker's number, for a message to the {@link ReplayCoordinator}. */
  static final int COORDINATOR = -1;

  /** How many budgets an owner's plan may take. */
  private static final int BUDGETS_FOR_A_PLAN = 2;

  private record Prepared(LaneInput input, List<Mail> kept, List<byte[]> claims) {}

  /** What this worker knows of the stretch that is being replayed side by side. */
  private final class Stretch {
    VersionRouter router =
        new VersionRouter(
            owner, program.entityTypes(), owners.workerCount(), BUDGETS_FOR_A_PLAN * budgetBytes);
    final List<ByteReader> results = new ArrayList<>();
    List<ReplaySlot> lastKept = List.of();

    /** Null unless some of its batches are this worker's kept work. */
    KeptVersions handed;

    /** Null until its input has been read. */
    ReplayLane lane;

    List<Mail> inbox = new ArrayList<>();
    boolean isRunning;
    boolean needsTurn;
    boolean isComplete = true;
    int endedCount;
    int coordinator;
  }

  private final Program program;
  private final Placement owners;
  private final ReplayOwner owner;
  private final long fingerprintKey;
  private final long budgetBytes;
  private final Ports ports;
  private Stretch stretch;

  /** Null unless it has been offered. */
  private KeptWork keptWork;

  public ReplayMember(
      Program program,
      Placement owners,
      ReplayOwner owner,
      long fingerprintKey,
      long budgetBytes,
      Ports ports) {
    this.program = program;
    this.owners = owners;
    this.owner = owner;
    this.fingerprintKey = fingerprintKey;
    this.budgetBytes = Math.min(budgetBytes, Integer.MAX_VALUE / 4);
    this.ports = ports;
    stretch = new Stretch();
  }

  /** The coordinator may ask for it, once it has been offered. Null lets go of it. */
  public void keep(KeptWork offered) {
    keptWork = offered;
  }

  public void receive(int from, byte[] message) {
    ByteReader in = new ByteReader(message);
    switch (in.readByte()) {
      case ReplayMessages.SHARE -> {
        stretch.coordinator = from;
        KeptVersions handed = stretch.handed;
        KeptWork work = keptWork;
        ports.read(log -> prepare(message, log, handed, work), this::begin);
      }
      case ReplayMessages.HAND_OVER -> stretch.handed = new KeptVersions(in);
      case ReplayMessages.KEPT -> stretch.router.addKept(in);
      case ReplayMessages.CLAIMS -> {
        List<byte[]> plans = stretch.router.add(from, in);
        if (!plans.isEmpty()) {
          stretch.lastKept = stretch.router.lastKept();
          stretch.router = null;
        }
        for (int worker = 0; worker < plans.size(); worker++) {
          ports.send(worker, plans.get(worker));
        }
      }
      case ReplayMessages.PLAN, ReplayMessages.VERSIONS -> {
        stretch.inbox.add(new Mail(from, message));
        giveTurn(stretch);
      }
      case ReplayMessages.RESULTS -> stretch.results.add(in);
      case ReplayMessages.END_OF_LANE -> laneEnded(in.readBoolean());
      default -> owner.answer(message).ifPresent(answer -> ports.answer(from, answer));
    }
  }

  /** Stops after the call that is running. The ports must deliver nothing more. */
  public void close() {
    if (stretch.lane != null) {
      stretch.lane.giveUp();
    }
  }

  /** Runs in a job. */
  private Prepared prepare(byte[] share, Log log, KeptVersions handed, KeptWork work) {
    ByteReader in = new ByteReader(share);
    in.skip(1);
    LaneInput input = new LaneInput(in, log, program.entityTypes(), owners);
    return new Prepared(
        input, handed == null ? List.of() : handed.mailFor(work, owners), input.claims());
  }

  private void begin(Prepared prepared) {
    stretch.lane =
        new ReplayLane(program, prepared.input, fingerprintKey, budgetBytes, ports.heapBytes());
    prepared.kept.forEach(this::send);
    for (int worker = 0; worker < owners.workerCount(); worker++) {
      ports.send(worker, prepared.claims.get(worker));
    }
  }

  /** One turn is under way at a time, so that the lane's messages keep their order. */
  private void giveTurn(Stretch own) {
    own.needsTurn = own.isRunning;
    if (own.isRunning) {
      return;
    }
    own.isRunning = true;
    List<Mail> received = own.inbox;
    own.inbox = new ArrayList<>();
    ports.run(
        () -> {
          List<Mail> sent = own.lane.takeTurn(received);
          boolean mayRun = own.lane.mayRun();
          return () -> {
            own.isRunning = false;
            if (mayRun || own.needsTurn) {
              giveTurn(own);
            }
            sent.forEach(this::send);
            endIfDone();
          };
        });
  }

  private void send(Mail mail) {
    if (mail.worker() == COORDINATOR) {
      ports.answer(stretch.coordinator, mail.message());
    } else {
      ports.send(mail.worker(), mail.message());
    }
  }

  private void laneEnded(boolean isComplete) {
    if (!isComplete && stretch.isComplete) {
      stretch.isComplete = false;
      stretch.lane.giveUp();
      giveTurn(stretch);
    }
    stretch.endedCount++;
    endIfDone();
  }

  /** A lane's last turn may outlast its last message, and holds the lane's memory until it ends. */
  private void endIfDone() {
    if (stretch.endedCount == owners.workerCount() && !stretch.isRunning) {
      if (stretch.isComplete) {
        stretch.lastKept.forEach(owner::write);
        stretch.results.forEach(owner::writeAll);
      }
      ports.answer(
          stretch.coordinator,
          stretch.isComplete ? owner.endSlice() : new byte[] {ReplayMessages.ABANDONED});
      stretch = new Stretch();
    }
  }
}
