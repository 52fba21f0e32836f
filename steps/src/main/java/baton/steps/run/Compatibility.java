package baton.steps.run;

import baton.steps.Context;
import baton.steps.Limits;
import baton.steps.Program;
import baton.steps.codec.Dictionary;
import baton.steps.codec.Initialised;
import baton.steps.codec.RetiredFields;
import baton.steps.jar.JarLoader;
import baton.steps.upgrade.Changes;
import baton.steps.upgrade.Consent;
import baton.steps.upgrade.Orders;
import baton.steps.upgrade.Retirement;
import baton.steps.upgrade.Review;
import baton.steps.upgrade.Upgrade;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decides whether a new version of an application can read all that an old one has stored. The
 * stored kinds are the union of {@link Program#storedKinds} over a cluster's life.
 */
public final class Compatibility {
  private Compatibility() {}

  /** The reasons why the deploy would strand stored data, each a sentence. Empty if it is safe. */
  public static List<String> check(Program old, Program next, BitSet storedKinds) {
    return Upgrade.obstacles(
        ((CompiledProgram) old).kinds(),
        ordersOf(old),
        ((CompiledProgram) next).kinds(),
        ordersOf(next),
        storedKinds);
  }

  /** What would come of replacing the jar that runs now by a jar from the compiler. */
  public static Review review(
      byte[] presentJar, byte[] newJar, BitSet storedKinds, Consent consent) {
    CompiledProgram present = (CompiledProgram) Programs.load(presentJar);
    RetiredFields retired =
        Retirement.after(present.kinds(), ((CompiledProgram) Programs.load(newJar)).kinds());
    CompiledProgram next =
        (CompiledProgram) Programs.load(amend(newJar, retired, present.kinds().dictionary()));
    Changes changes =
        new Changes(
            present.kinds(),
            next.kinds(),
            storedKinds,
            consent,
            field -> initialValue(next, field));
    Context outer = Context.install(new Execution(next, null));
    try {
      Execution.current().values.open(next.kinds());
      changes.compareWorkflows(present.catalogue(), next.catalogue());
      changes.compareClasses();
    } finally {
      Context.install(outer);
    }
    return new Review(
        changes.sentences(),
        Stream.concat(check(present, next, storedKinds).stream(), changes.obstacles().stream())
            .toList(),
        amend(newJar, retired, changes.dictionary()));
  }

  private static byte[] amend(byte[] jar, RetiredFields retired, Dictionary dictionary) {
    return new JarLoader(jar)
        .with(
            Map.of(
                RetiredFields.RESOURCE,
                retired.toBytes(),
                Dictionary.RESOURCE,
                dictionary.toBytes()));
  }

  /** It runs with no host and no request, so it fails if it reaches for either. */
  private static Object initialValue(CompiledProgram program, Field field) {
    String name = field.getAnnotation(Initialised.class).method();
    if (name.isEmpty()) {
      throw new IllegalStateException("depends on the object, an entity or the request");
    }
    Execution execution = new Execution(program, null);
    Context outer = Context.install(execution);
    try {
      execution.values.open(program.kinds());
      execution.journal.beginEpoch();
      execution.meter.begin(Limits.DEFAULT);
      Method initialiser = field.getDeclaringClass().getDeclaredMethod(name);
      initialiser.setAccessible(true);
      return initialiser.invoke(null);
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException("throws, or depends on an entity or the request", failure);
    } finally {
      Context.install(outer);
    }
  }

  private static Orders ordersOf(Program program) {
    byte[] bytes = program.resource(Orders.RESOURCE);
    return bytes == null ? new Orders(List.of(), Map.of()) : Orders.fromBytes(bytes);
  }
}
