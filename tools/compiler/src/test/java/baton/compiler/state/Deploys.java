package baton.compiler.state;

import baton.abi.EntityType;
import baton.abi.jar.CompilerVersion;
import baton.abi.jar.JarLoader;
import baton.abi.jar.Jars;
import baton.compiler.diagnostics.CompileFailed;
import baton.review.Compatibility;
import baton.review.StateInMemory;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.Review;
import baton.review.upgrade.StateTrial;
import baton.review.upgrade.StoredFormCheck;
import baton.steps.Limits;
import baton.steps.PendingEffect;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Stored state and the versions that ran over it, with each deploy reviewed as a cluster does. */
final class Deploys {
  private final BitSet storedKinds = new BitSet();
  private final List<Program> earlier = new ArrayList<>();
  private Map<String, byte[]> state = Map.of();
  private byte[] jar;
  private Program present;
  private boolean hasSearched;
  private Review review;

  /** Those that the review takes for the cluster's. */
  Limits limits = Limits.DEFAULT;

  Deploys(String source) {
    this(OneWorker.jarOf(source));
  }

  Deploys(byte[] compiled) {
    jar = compiled;
    present = Programs.load(jar);
  }

  byte[] jar() {
    return jar;
  }

  /** Leaves the running jar without the resource, as an earlier compiler did. */
  void forget(String resource) {
    forget(resource::equals);
  }

  void forget(Predicate<String> resources) {
    SortedMap<String, byte[]> entries = new TreeMap<>();
    try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(jar))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        entries.put(entry.getName(), zip.readAllBytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    entries.keySet().removeIf(resources);
    jar = Jars.of(entries);
    present = Programs.load(jar);
  }

  /** Marks the running jar as one from the compiler of 0.3.0. */
  void backdate() {
    backdateTo(1);
  }

  void backdateTo(int compilerVersion) {
    jar =
        new JarLoader(jar)
            .with(Map.of(CompilerVersion.RESOURCE, new byte[] {(byte) compilerVersion}));
    present = Programs.load(jar);
  }

  /** Takes the name out of the one pending effect of that entity, as 0.2.0 stored it. */
  void forgetEffectName(String entity, String name) {
    String stored = new String(state.get(entity), StandardCharsets.ISO_8859_1);
    String blanked = stored.replace("@" + name + " ", " ".repeat(name.length() + 2));
    state.put(entity, blanked.getBytes(StandardCharsets.ISO_8859_1));
  }

  /**
   * Takes out of the running jar's {@code Main} the numbers that it notes of the JDK's functions.
   */
  void forgetCapturedNumbers() {
    String name = "shop/Main.class";
    JarLoader entries = new JarLoader(jar);
    boolean[] followsBoxing = {false};
    CodeTransform withoutNumbers =
        (code, element) -> {
          String called =
              element instanceof InvokeInstruction call ? call.name().stringValue() : "";
          if (followsBoxing[0] && called.equals("note")) {
            code.pop2();
          } else {
            code.with(element);
          }
          followsBoxing[0] = called.equals("valueOf");
        };
    ClassFile files = ClassFile.of();
    byte[] main =
        files.transformClass(
            files.parse(entries.entry(name)),
            ClassTransform.transformingMethodBodies(withoutNumbers));
    jar = entries.with(Map.of(name, main));
  }

  /** A worker over the present code and a copy of the state. */
  OneWorker newWorker() {
    return new OneWorker(present, state);
  }

  Review lastReview() {
    return review;
  }

  /** Whether the last deploy's review asked for a search of the state. */
  boolean hasSearched() {
    return hasSearched;
  }

  boolean holdsDroppedValues(String typeName, String key) {
    return present
        .newDroppedValueTest()
        .filter(test -> test.test(typeName, key, state.get(typeName + "/" + key)))
        .isPresent();
  }

  boolean sendsDroppedValues(String typeName, String key) {
    return present.newDroppedComponentTest().test(typeName, key, state.get(typeName + "/" + key));
  }

  /** Returns the obstacles or the compile error, and switches if there are none. */
  List<String> deploy(String source, String... dropped) {
    return deploy(() -> OneWorker.jarOf(source), dropped);
  }

  List<String> deploy(Supplier<byte[]> compilation, String... dropped) {
    return deploy(compilation, new AcceptedLosses(Set.of(dropped), false));
  }

  List<String> deployDroppingWaits(String source, String... waits) {
    return deploy(
        () -> OneWorker.jarOf(source), new AcceptedLosses(Set.of(), false, Set.of(waits)));
  }

  /** Stores anew each entity that awaits a migration, as a cluster's leader does. */
  void sweep() {
    if (Compatibility.isMigrating(new JarLoader(jar), storedKinds)) {
      for (String entity : List.copyOf(state.keySet())) {
        String[] name = entity.split("/", 2);
        purged(name[0], name[1]);
      }
      present.noteSwept();
      storedKinds.or(present.storedKinds());
    }
  }

  /** As a leader that has just started would find. */
  boolean awaitsSweep() {
    return Programs.load(jar).awaitsSweep(storedKinds);
  }

  List<String> obstaclesWithoutSweep(String source) {
    return Compatibility.review(jar, OneWorker.jarOf(source), storedKinds, AcceptedLosses.NONE)
        .obstacles();
  }

  List<String> deploy(Supplier<byte[]> compilation, AcceptedLosses consent) {
    sweep();
    try {
      review =
          Compatibility.review(
              jar, compilation.get(), storedKinds, stateInMemory(), limits, consent);
    } catch (CompileFailed failure) {
      return List.of(failure.getMessage());
    }
    Program next = Programs.load(review.code());
    List<String> obstacles = new ArrayList<>(review.obstacles());
    if (obstacles.isEmpty()) {
      earlier.reversed().stream()
          .skip(Compatibility.versionsCoveredBy(review.code()) - 1)
          .forEach(version -> obstacles.addAll(Compatibility.checkEarlier(version, next)));
    }
    hasSearched = obstacles.isEmpty() && !review.search().isEmpty();
    if (hasSearched) {
      Program.StateCheck trial =
          new StateTrial(next, () -> new StoredFormCheck(present, next, limits));
      state.forEach(
          (entity, bytes) -> {
            String[] name = entity.split("/", 2);
            if (obstacles.isEmpty()) {
              trial.obstacleIn(name[0], name[1], bytes).ifPresent(obstacles::add);
            }
          });
    }
    if (obstacles.isEmpty()) {
      earlier.add(present);
      jar = review.code();
      present = next;
    }
    return obstacles;
  }

  private StateInMemory stateInMemory() {
    List<StateInMemory.Form> forms = new ArrayList<>();
    state.forEach(
        (entity, bytes) ->
            forms.add(
                new StateInMemory.Form(entity.split("/", 2)[0], entity.split("/", 2)[1], bytes)));
    return new StateInMemory(present, forms);
  }

  /** Switches whatever the review says, like a version of Baton whose review missed something. */
  void force(String source, String... dropped) {
    AcceptedLosses consent = new AcceptedLosses(Set.of(dropped), false);
    jar = Compatibility.review(jar, OneWorker.jarOf(source), storedKinds, consent).code();
    present = Programs.load(jar);
  }

  /** Runs a workflow of {@code Main}, and stores again each entity that it visited. */
  String write(String workflow, String argumentsJson) {
    OneWorker worker = new OneWorker(present, state);
    String result = worker.run(workflow, argumentsJson);
    state = worker.store();
    storedKinds.or(present.storedKinds());
    return result.replace("\"", "");
  }

  List<PendingEffect> pendingEffects(String typeName, String key) {
    EntityType type =
        present.entityTypes().stream()
            .filter(each -> each.name().equals(typeName))
            .findAny()
            .orElseThrow();
    return present
        .newRunner(new OneWorker(present, state))
        .pendingEffects(type, key, state.get(typeName + "/" + key));
  }

  void wake(String typeName, String key) {
    wake(typeName, key, Duration.ZERO);
  }

  void wake(String typeName, String key, Duration time) {
    OneWorker worker = new OneWorker(present, state);
    worker.timeMillis = time.toMillis();
    worker.run(new InternalCall.Wake(typeName, key).toBytes());
    state = worker.store();
    storedKinds.or(present.storedKinds());
  }

  /** What the route of a run gives. */
  String status(String typeName, String key) {
    return new OneWorker(present, state).run(present.catalogue().encodeRunStatus(typeName, key));
  }

  /** Gives that answer to each of an entity's pending effects. */
  void answerEffects(String typeName, String key, String answerJson) {
    OneWorker worker = new OneWorker(present, state);
    for (PendingEffect effect : pendingEffects(typeName, key)) {
      worker.run(
          present
              .catalogue()
              .encode(present.catalogue().answer(typeName, key, effect, answerJson)));
    }
    state = worker.store();
  }

  /** The entity's stored form as text, after a rewrite if a purge would ask for one. */
  String purged(String typeName, String key) {
    String name = typeName + "/" + key;
    if (holdsDroppedValues(typeName, key)) {
      OneWorker worker = new OneWorker(present, state);
      worker.run(new InternalCall.Rewrite(typeName, key).toBytes());
      state = worker.entries > 0 ? worker.store() : state;
    }
    return new String(state.get(name), StandardCharsets.ISO_8859_1);
  }

  /** Like {@link #write}, but every entity keeps the bytes that it had. */
  String read(String workflow, String argumentsJson) {
    return new OneWorker(present, state).run(workflow, argumentsJson).replace("\"", "");
  }
}
