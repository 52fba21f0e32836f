package baton.compiler.link;

import baton.abi.CompiledWait;
import baton.abi.codec.TypeDictionary;
import baton.abi.jar.JarLoader;
import baton.abi.jar.ProgramIndex;
import baton.compiler.Compiler;
import baton.compiler.application.Application;
import baton.compiler.application.CarriedInput;
import baton.compiler.application.ClassPath;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.CompileFailed;
import baton.compiler.diagnostics.Diagnostic;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.runs.LowerRuns;
import baton.compiler.runs.RunMigration;
import baton.compiler.runs.WaitingCode;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.MeaningChange;
import baton.review.upgrade.MoveNumbers;
import baton.review.upgrade.RunLinker;
import baton.review.upgrade.StoredWaits;
import baton.steps.calls.RunVersions;
import baton.steps.calls.WaitName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/** Links the kept versions of {@code run()} into a jar, or says why they do not fit it. */
public final class Linker implements RunLinker {
  /**
   * What lowering some kept versions with the next one has shown.
   *
   * @param problems with the kept code, each a clause
   * @param ofMigrations each a sentence and its fix
   * @param usedClasses the copies of anonymous and generated classes that a run can still reach
   */
  private record Trial(
      Set<String> problems,
      Set<String> ofMigrations,
      Set<String> usedClasses,
      Map<String, String> variables) {
    boolean hasPassed() {
      return problems.isEmpty() && ofMigrations.isEmpty();
    }
  }

  @Override
  public Linked link(
      byte[] presentJar,
      byte[] nextJar,
      SortedMap<String, Integer> storedClasses,
      List<MeaningChange> changes,
      AcceptedLosses consent) {
    return link(presentJar, nextJar, storedClasses, changes, consent, /* compiles= */ true);
  }

  @Override
  public List<String> obstaclesTo(
      byte[] presentJar, byte[] nextJar, SortedMap<String, Integer> storedClasses) {
    return link(
            presentJar,
            nextJar,
            storedClasses,
            List.of(),
            AcceptedLosses.NONE,
            /* compiles= */ false)
        .obstacles();
  }

  private static Linked link(
      byte[] presentJar,
      byte[] nextJar,
      SortedMap<String, Integer> storedClasses,
      List<MeaningChange> changes,
      AcceptedLosses consent,
      boolean compiles) {
    JarLoader present = new JarLoader(presentJar);
    ClassPath presentInput = inputOf(presentJar);
    // A jar carries only the classes of its dependencies that it uses, and kept code may use
    // others.
    ClassPath next = inputOf(nextJar).withDependenciesOf(presentInput);
    Application unlinked = new Application(next, Map.of());
    SortedMap<String, Integer> moveNumbers = new TreeMap<>();
    waitsIn(present)
        .forEach(
            wait ->
                moveNumbers.merge(wait.run(), RunVersions.migrationIn(wait.version()), Math::max));
    List<KeptVersion> versions = new ArrayList<>();
    storedClasses.keySet().stream()
        .map(name -> name.replace('.', '/'))
        .collect(Collectors.groupingBy(RunVersions::of, TreeMap::new, Collectors.toList()))
        .forEach(
            (version, names) ->
                versions.addAll(
                    KeptVersion.of(
                        version,
                        names,
                        storedClasses,
                        KeptHistory.after(
                            present.entry(KeptHistory.resourceOf(version)),
                            () -> KeptVersion.presumedChangesSince(version, present, presentInput),
                            changes,
                            moveNumbers,
                            consent),
                        present,
                        presentInput,
                        unlinked)));
    if (versions.isEmpty()) {
      return new Linked(nextJar, List.of());
    }
    List<String> mistyped = migrationsFromNowhere(present, storedClasses, unlinked);
    if (!mistyped.isEmpty()) {
      return new Linked(null, mistyped);
    }
    TypeDictionary deployed = TypeDictionary.fromBytes(present.entry(TypeDictionary.RESOURCE));
    Trial trial = trial(present, next, versions);
    if (!trial.hasPassed()) {
      return new Linked(null, obstacles(trial, present, next, versions, unlinked, deployed));
    } else if (!compiles) {
      return new Linked(nextJar, List.of());
    }
    try {
      byte[] jar =
          Compiler.recompile(
              new Application(Graft.onto(next, versions, trial.usedClasses::contains), Map.of()));
      return new Linked(new JarLoader(jar).with(carried(jar, next, versions)), List.of());
    } catch (CompileFailed failure) {
      Trial failed = new Trial(problemsIn(failure), Set.of(), Set.of(), trial.variables);
      return new Linked(
          null, versions.stream().map(each -> refusal(each, failed, unlinked, deployed)).toList());
    }
  }

  /**
   * Only a new migration must name a wait that the present jar has. An earlier one has done its
   * work.
   */
  private static List<String> migrationsFromNowhere(
      JarLoader present, Map<String, Integer> storedClasses, Application next) {
    List<WaitName> waits = waitsIn(present);
    List<String> obstacles = new ArrayList<>();
    for (ClassNode type : next.hierarchy().subtypes(OptIns.RUN)) {
      List<String> runs =
          next.hierarchy().concreteSubtypes(type.name).stream()
              .map(Application::simpleName)
              .toList();
      List<WaitName> own = waits.stream().filter(wait -> runs.contains(wait.run())).toList();
      int newest =
          own.stream()
              .mapToInt(
                  wait ->
                      Math.max(
                          RunVersions.migrationIn(wait.version()),
                          storedClasses.getOrDefault(wait.className(), 0)))
              .max()
              .orElse(Integer.MAX_VALUE);
      RunMigration.in(type).stream()
          .filter(
              each ->
                  each.number() > newest
                      && own.stream().noneMatch(wait -> wait.name().equals(each.from())))
          .forEach(
              each ->
                  obstacles.add(
                      "%s moves runs from \"%s\", but the running code has no such wait. Correct the name, or delete the migration."
                          .formatted(each.method(), each.from())));
    }
    return obstacles;
  }

  private static List<WaitName> waitsIn(JarLoader jar) {
    return waitsAmong(ProgramIndex.fromBytes(jar.entry(ProgramIndex.RESOURCE)).classes());
  }

  private static List<WaitName> waitsAmong(Collection<String> classes) {
    return classes.stream().flatMap(name -> WaitName.ofClass(Names.binary(name)).stream()).toList();
  }

  private static ClassPath inputOf(byte[] jar) {
    return CarriedInput.in(jar)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "The jar lacks the class files that it was compiled from."));
  }

  private static Trial trial(JarLoader present, ClassPath next, List<KeptVersion> versions) {
    Trial trial = new Trial(new TreeSet<>(), new TreeSet<>(), new HashSet<>(), new HashMap<>());
    Application unlinked = new Application(next, Map.of());
    versions.stream()
        .filter(kept -> !staysInItsClass(kept, unlinked))
        .forEach(
            kept ->
                trial.problems.add(
                    "its class %s is gone, or is no longer theirs"
                        .formatted(Names.simple(kept.owner()))));
    if (!trial.hasPassed()) {
      return trial;
    }
    Application linked = new Application(Graft.onto(next, versions, _ -> true), Map.of());
    Diagnostics diagnostics = new Diagnostics();
    trial.variables.putAll(LowerRuns.run(linked, diagnostics).variables());
    for (Diagnostic error : diagnostics.errors()) {
      if (error.why().equals(RunMigration.RULE)) {
        trial.ofMigrations.add(
            "%s: %s. %s".formatted(error.location().within(), error.what(), error.fix()));
      } else {
        trial.problems.add(describe(error));
      }
    }
    for (KeptVersion kept : trial.hasPassed() ? versions : List.<KeptVersion>of()) {
      Method run = kept.code().run();
      WaitingCode code =
          WaitingCode.of(
              linked.hierarchy().resolveMethod(kept.owner(), kept.nameOfCopy(run), run.node().desc),
              linked);
      trial.problems.addAll(SignatureCheck.run(code, kept, linked));
      PassedValues passed = new PassedValues(code, linked);
      List<WaitName> reachable =
          waitsAmong(trial.variables.keySet()).stream()
              .filter(wait -> wait.version().equals(kept.version()))
              .toList();
      KeptHistory history =
          reachable.stream().anyMatch(wait -> hasLostItsMove(wait, present, linked))
              ? kept.history().withPresumed()
              : kept.history();
      passed.problemWith(history.meaningChanges().keySet()).ifPresent(trial.problems::add);
      reachable.forEach(
          wait -> passed.problemWithMove(wait, kept, history).ifPresent(trial.problems::add));
      code.classes().forEach(type -> trial.usedClasses.add(type.name));
    }
    return trial;
  }

  private static boolean hasLostItsMove(WaitName wait, JarLoader present, Application linked) {
    String name = wait.className().replace('.', '/');
    ClassNode before = new ClassNode();
    if (present.entry(name + ".class") instanceof byte[] classFile) {
      new ClassReader(classFile).accept(before, ClassReader.SKIP_CODE);
    }
    return isMoved(before) && !isMoved(linked.find(name));
  }

  private static boolean isMoved(ClassNode wait) {
    return Stream.ofNullable(wait.visibleAnnotations)
        .flatMap(List::stream)
        .filter(mark -> mark.desc.equals(CompiledWait.class.descriptorString()))
        .anyMatch(mark -> Collections.indexOfSubList(mark.values, List.of("isMoved", true)) >= 0);
  }

  private static boolean staysInItsClass(KeptVersion kept, Application next) {
    List<String> runs =
        next.hierarchy().concreteSubtypes(kept.owner()).stream()
            .map(Application::simpleName)
            .toList();
    return next.hierarchy().isSubtype(kept.owner(), OptIns.RUN)
        && kept.mark().waits().stream().allMatch(wait -> runs.contains(wait.run()));
  }

  private static Set<String> problemsIn(CompileFailed failure) {
    return failure.errors().isEmpty()
        ? Set.of(
            "it no longer compiles (%s)"
                .formatted(failure.getMessage().lines().findFirst().orElse("")))
        : failure.errors().stream()
            .map(Linker::describe)
            .collect(Collectors.toCollection(TreeSet::new));
  }

  private static String describe(Diagnostic error) {
    return "it would break %s in %s (%s)"
        .formatted(error.rule().code(), error.location().within(), error.what());
  }

  /** Each wait is tried by itself, so that nobody is told to give up runs that could go on. */
  private static List<String> obstacles(
      Trial whole,
      JarLoader present,
      ClassPath next,
      List<KeptVersion> versions,
      Application unlinked,
      TypeDictionary deployed) {
    Set<String> obstacles = new LinkedHashSet<>(whole.ofMigrations);
    for (KeptVersion version : versions) {
      for (String stored : version.storedClasses()) {
        KeptVersion part = version.storing(List.of(stored));
        Trial trial = trial(present, next, List.of(part));
        obstacles.addAll(trial.ofMigrations);
        if (!trial.problems.isEmpty()) {
          obstacles.add(refusal(part, trial, unlinked, deployed));
        }
      }
    }
    assert !obstacles.isEmpty() : "what fails together fails in some part";
    return List.copyOf(obstacles);
  }

  private static String refusal(
      KeptVersion kept, Trial trial, Application next, TypeDictionary deployed) {
    List<WaitName> waits = kept.mark().waits();
    String version = RunVersions.display(kept.version());
    String problems = String.join("; ", trial.problems);
    if (waits.isEmpty()) {
      return "A stored lambda or anonymous object keeps its code from version %s of %s.run(), but %s. Keep that as it was."
          .formatted(version, Names.simple(kept.owner()), problems);
    }
    StringBuilder text =
        new StringBuilder(
            "The runs at %s go on in version %s of run(), but %s. Keep that as it was until `baton runs %s` shows none there."
                .formatted(
                    waits.stream().map(WaitName::toString).collect(Collectors.joining(", ")),
                    version,
                    problems,
                    waits.getFirst().run()));
    int newest =
        next.find(kept.owner()) instanceof ClassNode owner ? RunMigration.newestIn(owner) : 0;
    for (WaitName wait : waits) {
      text.append(
          StoredWaits.waysOut(
              wait,
              Math.max(
                  Math.max(newest, kept.mark().newestMigration() + 1),
                  MoveNumbers.nextNumberOf(wait.run(), deployed)),
              trial.variables.get(wait.className().replace('.', '/'))));
    }
    return text.toString();
  }

  /** The jar carries the class files as they were given, and those of each kept version apart. */
  private static Map<String, byte[]> carried(
      byte[] jar, ClassPath next, List<KeptVersion> versions) {
    Set<String> read = new TreeSet<>(inputOf(jar).classFiles().keySet());
    read.retainAll(next.classFiles().keySet());
    Map<String, byte[]> resources =
        new HashMap<>(Map.of(CarriedInput.RESOURCE, CarriedInput.of(next, read)));
    versions.stream()
        .collect(Collectors.groupingBy(KeptVersion::version))
        .forEach(
            (version, kept) -> {
              Set<String> names = new TreeSet<>();
              kept.forEach(each -> names.addAll(each.classesToCarry()));
              resources.put(
                  RunVersions.resourceOf(version),
                  CarriedInput.of(kept.getFirst().old().classPath(), names));
              resources.put(KeptHistory.resourceOf(version), kept.getFirst().history().toBytes());
            });
    return resources;
  }
}
