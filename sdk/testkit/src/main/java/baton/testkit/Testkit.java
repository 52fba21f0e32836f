package baton.testkit;

import baton.World;
import baton.compiler.Compiler;
import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.PendingEffect;
import baton.steps.calls.Exactness;
import baton.steps.calls.InternalCall;
import baton.steps.calls.UnorderedArrays;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import baton.steps.run.SavedRequest;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * One application's entities, and a way to run transactions on them one at a time. It starts empty.
 * Request IDs are not remembered: a repeated ID runs again.
 */
public abstract class Testkit {
  private long position;
  private boolean isServed;
  private Instant time = Instant.EPOCH;

  /** Runs the uncompiled classes in a folder of sources, a folder of classes or a jar. */
  public static Testkit plain(Path application) {
    return new PlainApplication(ApplicationReader.read(application)).newTestkit();
  }

  /** Compiles the application, and runs it with every entity on a worker of its own. */
  public static Testkit compiled(Path application) {
    return new CompiledTestkit(jarOf(ApplicationReader.read(application)), Mode.REMOTE);
  }

  /** Runs the uncompiled application that this class belongs to, with the test's class path. */
  public static Testkit plain(Class<?> anyOfItsClasses) {
    return new PlainApplication(applicationOf(anyOfItsClasses)).newTestkit();
  }

  /** Compiles and runs the application that this class belongs to, with the test's class path. */
  public static Testkit compiled(Class<?> anyOfItsClasses) {
    return new CompiledTestkit(jarOf(applicationOf(anyOfItsClasses)), Mode.REMOTE);
  }

  /**
   * Holds the entities that a request saw, and the code that ran it, from a file of {@code baton
   * replay --save}. {@link #deploy} the present code to see what that makes of the request.
   */
  public static Testkit before(Path savedRequest) {
    try {
      return CompiledTestkit.before(SavedRequest.from(Files.readAllBytes(savedRequest)));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Runs that saved request, with its own ID, time and random numbers. */
  public Reply runSaved() {
    throw new UnsupportedOperationException("only Testkit.before(file) has a request to replay");
  }

  /** Later transactions follow that one. */
  final void moveTo(Facts facts) {
    position = facts.position();
    time = Instant.ofEpochMilli(facts.timeMillis());
  }

  private static Application applicationOf(Class<?> type) {
    Path own =
        Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
    Stream<Path> others =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(Path::of)
            .filter(entry -> Files.exists(entry) && !entry.endsWith("test-classes"));
    return ApplicationReader.read(
        Stream.concat(Stream.of(own), others).distinct().toList(), List.of());
  }

  /** Compiles and loads. It uses the application up. */
  public static Program compile(Application application) {
    return WorkerDefaults.during(() -> Programs.load(Compiler.compile(application)));
  }

  private static byte[] jarOf(Application application) {
    return WorkerDefaults.during(() -> Compiler.compile(application));
  }

  /**
   * Replaces the code as {@code baton deploy} does, with the same review and the same trial of its
   * migrations, and keeps the entities. Only a compiled testkit can.
   *
   * @param next a folder of sources, a folder of classes or a jar
   * @param dropped what {@code --drop} would be given
   * @return what it changes, each a sentence
   * @throws DeployRefused and then the old code stays
   */
  public final List<String> deploy(Path next, String... dropped) {
    return deploy(jarOf(ApplicationReader.read(next)), Set.of(dropped));
  }

  /** The same for the application that this class belongs to, with the test's class path. */
  public final List<String> deploy(Class<?> anyOfItsClasses, String... dropped) {
    return deploy(jarOf(applicationOf(anyOfItsClasses)), Set.of(dropped));
  }

  List<String> deploy(byte[] jar, Set<String> dropped) {
    throw new UnsupportedOperationException(
        "only Testkit.compiled(...) stores its entities, as a deploy needs");
  }

  /** Runs a transaction under exactly these facts. */
  public final Reply run(String requestId, Facts facts, Call call) {
    return run(requestId, facts, call, Exactness.NONE);
  }

  abstract Reply run(String requestId, Facts facts, Call call, Exactness exactness);

  /**
   * Runs a wake or an answer as a cluster does. The application never sees that request ID, which
   * only chooses its random numbers.
   */
  public abstract Reply run(String requestId, Facts facts, InternalCall call);

  /**
   * Cancels a run, such as {@code Reservation/r1}, as {@code baton cancel} does. The result is
   * whether that did anything.
   */
  public abstract Reply cancel(String run, boolean force, Facts facts);

  /** Cancels a run at the next position, and the same time as the last. */
  public final Reply cancel(String run, boolean force) {
    return cancel(run, force, nextFacts(time));
  }

  /** Reads a run's state, and its wait or its result, in the form that its route gives. */
  public abstract Reply status(String run, Facts facts);

  /** Reads a run at the next position, and the same time as the last. */
  public final Reply status(String run) {
    return status(run, nextFacts(time));
  }

  /** The effects that an entity, such as {@code Reservation/r1}, is waiting for, oldest first. */
  public abstract List<PendingEffect> pendingEffects(String entity);

  /**
   * When an entity's timer is due, unless it has none or does not exist. A run is due by the time
   * that its wait is over. Once compiled, it is also due after a change that has not ended its
   * wait.
   */
  public abstract Optional<Instant> dueTime(String entity);

  /**
   * Wakes an entity if its timer is due, or a run if its wait is over, and otherwise gives {@link
   * Reply#GAP}.
   */
  public final Reply wake(String entity, Facts facts) {
    String[] name = entity.split("/", 2);
    return run(
        World.internalRequestId(facts.position()), facts, new InternalCall.Wake(name[0], name[1]));
  }

  /**
   * Answers an effect as a response with the status 200 and that body would. It gives {@link
   * Reply#GAP} unless the effect is pending.
   */
  public final Reply answer(String entity, String effectId, String json, Facts facts) {
    return answer(entity, effectId, 200, json, facts);
  }

  /** The same for any status that counts as an answer, at the next position. */
  public final Reply answer(String entity, String effectId, int status, String body) {
    return answer(entity, effectId, status, body, nextFacts(time));
  }

  private Reply answer(String entity, String effectId, int status, String body, Facts facts) {
    String[] name = entity.split("/", 2);
    for (PendingEffect effect : pendingEffects(entity)) {
      if (effect.id().equals(effectId)) {
        String json = answerJsonIn(entity, effect, status, body);
        InternalCall call =
            new InternalCall.Answer(name[0], name[1], effect.name(), effectId, json);
        return run(World.internalRequestId(facts.position()), facts, call);
      }
    }
    return Reply.GAP;
  }

  /** What a worker would log of that response. A testkit that knows no types keeps all of it. */
  String answerJsonIn(String entity, PendingEffect effect, int status, String body) {
    return body.isBlank() ? "null" : body;
  }

  /** Wakes an entity at the next position and that time. */
  public final Reply wake(String entity, Instant time) {
    return wake(entity, nextFacts(time));
  }

  /** Answers an effect at the next position, and the same time as the last. */
  public final Reply answer(String entity, String effectId, String json) {
    return answer(entity, effectId, json, nextFacts(time));
  }

  /**
   * Every entity's fields, timer, wait and effects as text, by its name. Equal states give equal
   * text, compiled or not.
   */
  public abstract SortedMap<String, String> state();

  /**
   * Whether that entity exists and is a run. A cluster may commit a wake of one whose wait is not
   * over, which does nothing, and for which a testkit gives {@link Reply#GAP}.
   */
  public abstract boolean isRun(String entity);

  /** Whether the call is of a read-only workflow. */
  public abstract boolean isRead(Call call);

  static void requireAllowed(Call call, boolean isForSignedInUsers) {
    if (call.caller() != null && !isForSignedInUsers) {
      throw new IllegalArgumentException(call + " is not of a workflow for signed-in users");
    }
  }

  /** The bytes that a worker would log for the call. */
  abstract byte[] encode(Call call, UnorderedArrays unordered);

  /** Runs a transaction at the next position, under the default limits and a fixed seed. */
  public final Reply run(String requestId, Instant time, Call call) {
    return run(requestId, nextFacts(time), call);
  }

  Facts nextFacts(Instant time) {
    if (time.isBefore(this.time)) {
      throw new IllegalArgumentException("time never goes back, and it is already " + this.time);
    }
    this.time = time;
    return new Facts(++position, time.toEpochMilli(), 1, 2, Limits.DEFAULT);
  }

  /** Lets a client make the calls, until the server is closed. */
  public final TestServer serve() {
    isServed = true;
    return new TestServer(this);
  }

  /** Whether a client may read its replies. */
  final boolean isServed() {
    return isServed;
  }

  final long position() {
    return position;
  }

  final Instant time() {
    return time;
  }

  /** Runs a transaction with an ID of its own, at the same time as the last. */
  public final Reply run(Call call) {
    return run("request-" + (position + 1), time, call);
  }
}
