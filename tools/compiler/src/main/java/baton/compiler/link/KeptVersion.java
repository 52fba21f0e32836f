package baton.compiler.link;

import baton.abi.jar.JarLoader;
import baton.compiler.application.Application;
import baton.compiler.application.CarriedInput;
import baton.compiler.application.ClassPath;
import baton.compiler.application.Method;
import baton.compiler.application.MigrationMarks;
import baton.compiler.application.OptIns;
import baton.compiler.code.NamedLambda;
import baton.compiler.code.Names;
import baton.compiler.runs.KeptRun;
import baton.compiler.runs.Mentions;
import baton.compiler.runs.WaitingCode;
import baton.review.upgrade.MeaningChange;
import baton.review.upgrade.RunLinker;
import baton.steps.calls.RunVersions;
import baton.steps.calls.WaitName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/**
 * One earlier version of one {@code run()}, which the next jar is to have.
 *
 * @param old the classes that it was compiled with, under the next version's names
 * @param storedClasses the internal names of its classes that may be stored
 * @param migrations as {@link RunLinker#link} has them
 */
record KeptVersion(
    String version,
    Application old,
    WaitingCode code,
    List<String> storedClasses,
    Map<String, Integer> migrations,
    KeptHistory history) {
  /**
   * The versions that those stored classes belong to.
   *
   * @param storedClasses all have that version in their names
   */
  static List<KeptVersion> of(
      String version,
      List<String> storedClasses,
      Map<String, Integer> migrations,
      KeptHistory history,
      JarLoader present,
      ClassPath presentInput,
      Application next) {
    Application before = withOwn(classFilesOf(version, present, presentInput), presentInput);
    Renames renames = new Renames(before, next);
    Application old =
        withOwn(
            before.classPath().own().stream()
                .map(name -> Graft.toBytes(Graft.parse(before.originalBytes().get(name), renames)))
                .toList(),
            presentInput);
    List<KeptVersion> versions = new ArrayList<>();
    for (ClassNode type : new OptIns(old).implementing(OptIns.RUN)) {
      if (WaitingCode.runOf(type, old.hierarchy()) instanceof Method run
          && run.owner() == type
          && WaitingCode.waits(run, old.hierarchy())) {
        KeptVersion whole =
            new KeptVersion(version, old, WaitingCode.of(run, old), List.of(), migrations, history);
        versions.add(
            whole.storing(
                storedClasses.stream()
                    .filter(name -> whole.owns(name, present, renames))
                    .toList()));
      }
    }
    versions.removeIf(each -> each.storedClasses.isEmpty());
    versions.forEach(each -> each.notePlacesIn(next));
    return versions;
  }

  /** It notes all that the code calls, since deleting a move may make more of it reachable. */
  private void notePlacesIn(Application next) {
    for (Method was : new Mentions(code.allMethods(), old.hierarchy()).methods()) {
      if (old.classPath().own().contains(was.owner().name)
          && !code.allMethods().contains(was)
          && next.hierarchy().resolveMethod(was.owner().name, was.node().name, was.node().desc)
              instanceof Method now) {
        history.notePlaces(was, now);
      }
    }
  }

  /**
   * The migrations that the present jar may have had since that version. One of a class that the
   * version does not carry may be older, but nothing shows that.
   */
  static List<MeaningChange> presumedChangesSince(
      String version, JarLoader present, ClassPath presentInput) {
    Application before = withOwn(classFilesOf(version, present, presentInput), presentInput);
    Application now = new Application(presentInput, Map.of());
    List<MeaningChange> changes = new ArrayList<>();
    for (String name : new TreeSet<>(presentInput.own())) {
      int number = MigrationMarks.versionOf(now.find(name));
      boolean isCarried = before.classPath().own().contains(name);
      if (number > (isCarried ? MigrationMarks.versionOf(before.find(name)) : 1)) {
        changes.add(new MeaningChange(Names.simple(name), number, true, Set.of()));
      }
    }
    return changes;
  }

  /** A version that the present jar has not kept is one of its own. */
  private static List<byte[]> classFilesOf(
      String version, JarLoader present, ClassPath presentInput) {
    ClassPath source =
        present.entry(RunVersions.resourceOf(version)) instanceof byte[] kept
            ? CarriedInput.read(kept, _ -> List.of())
            : presentInput;
    return source.own().stream().map(source.classFiles()::get).toList();
  }

  private static Application withOwn(List<byte[]> classFiles, ClassPath dependencies) {
    return new Application(ClassPath.of(classFiles).withDependenciesOf(dependencies), Map.of());
  }

  private boolean owns(String className, JarLoader present, Renames renames) {
    if (WaitName.ofClass(Names.binary(className)).isPresent()) {
      String declaring = new ClassReader(present.entry(className + ".class")).getSuperName();
      return owner().equals(renames.map(declaring.substring(0, declaring.lastIndexOf("$$Wait_"))));
    }
    return code.classes().stream().anyMatch(type -> nameOfCopy(type).equals(className))
        || code.methods().stream()
            .anyMatch(
                method -> className.startsWith(NamedLambda.prefixIn(owner(), method.node().name)));
  }

  KeptVersion storing(List<String> classes) {
    return new KeptVersion(version, old, code, classes, migrations, history);
  }

  /** The class that declares it. */
  String owner() {
    return code.run().owner().name;
  }

  KeptRun mark() {
    return new KeptRun(
        storedClasses.stream().map(Names::binary).mapToInt(migrations::get).max().orElse(0),
        storedClasses);
  }

  String nameOfCopy(Method method) {
    return method.node().name + RunVersions.markOf(version);
  }

  /** The mark is not at the end, where a number tells that a class is anonymous. */
  String nameOfCopy(ClassNode type) {
    int last = Math.max(type.name.lastIndexOf('$'), 0);
    return last == 0
        ? type.name + RunVersions.markOf(version)
        : type.name.substring(0, last) + RunVersions.markOf(version) + type.name.substring(last);
  }

  /** The old classes that a later deploy needs: its own, and those that it must compare. */
  Set<String> classesToCarry() {
    Set<String> used = new TreeSet<>(new Mentions(code.allMethods(), old.hierarchy()).classes());
    used.add(owner());
    code.classes().forEach(type -> used.add(type.name));
    new OptIns(old).implementing(OptIns.EFFECT).forEach(effect -> used.add(effect.name));
    SignatureCheck.caughtBy(code)
        .flatMap(caught -> old.hierarchy().subtypes(caught).stream())
        .forEach(exception -> used.add(exception.name));
    return used.stream()
        .flatMap(name -> old.hierarchy().supertypes(name).stream())
        .filter(old.classPath().own()::contains)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
