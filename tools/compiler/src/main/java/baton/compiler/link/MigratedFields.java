package baton.compiler.link;

import baton.compiler.application.Application;
import baton.compiler.application.ClassPath;
import baton.compiler.application.Method;
import baton.compiler.application.MigrationMarks;
import baton.compiler.code.Names;
import baton.compiler.runs.WaitingCode;
import baton.compiler.state.CodeReach;
import baton.compiler.state.MigrationReach;
import baton.review.upgrade.AcceptedLosses;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.tree.ClassNode;

/**
 * Keeps the code of earlier versions from the fields that a deploy migrates. Their values may have
 * another meaning afterwards, such as another unit, and any method may pass one in or out.
 */
final class MigratedFields {
  /** After a class's name, the flag that says that its migration changes no value's meaning. */
  private static final String CONSENT = ".oldMeaning";

  /** The classes whose migrations are new in this deploy, but for those with that flag. */
  private final List<String> classes = new ArrayList<>();

  MigratedFields(ClassPath presentInput, Application next, AcceptedLosses consent) {
    Application present = new Application(presentInput, Map.of());
    Renames renames = new Renames(present, next);
    for (String name : presentInput.own()) {
      if (next.find(renames.map(name)) instanceof ClassNode now
          && MigrationMarks.versionOf(now) > MigrationMarks.versionOf(present.find(name))
          && MigrationMarks.latestOf(now)
              .filter(each -> new MigrationReach(next, each).computes())
              .isPresent()
          && !consent.allowsDropping(Names.simple(now.name) + CONSENT)) {
        classes.add(now.name);
      }
    }
  }

  /** A clause for each migration whose fields the code may use, itself or through what it calls. */
  List<String> reachedBy(WaitingCode code, Application linked) {
    if (classes.isEmpty()) {
      return List.of();
    }
    CodeReach reach = CodeReach.of(linked, code.allMethods().stream());
    List<String> problems = new ArrayList<>();
    for (String name : classes) {
      Method migration = MigrationMarks.latestOf(linked.find(name)).orElseThrow();
      new MigrationReach(linked, migration)
          .usedFields().stream()
              .filter(field -> reach.uses(field) && !field.owner().name.startsWith("baton/"))
              .min(Comparator.comparing(Object::toString))
              .ifPresent(
                  field ->
                      problems.add(
                          "it may use %s, which is migrated (if the migration changes the meaning of no value that this code passes or gets, deploy with --drop %s)"
                              .formatted(field, Names.simple(name) + CONSENT)));
    }
    return problems;
  }
}
