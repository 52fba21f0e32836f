package baton.compiler.check.sharing;

import baton.compiler.application.Field;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.Reachability;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.check.sharing.Origin.Constant;
import baton.compiler.check.sharing.Origin.Member;
import baton.compiler.check.statics.InitialiserWrites;
import baton.compiler.diagnostics.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds the sharing errors until every method has been analysed, so that some can be dropped. If a
 * field turns out only ever to hold immutable collections, a change through it is no error here: it
 * throws, just as it does in a plain run.
 */
final class Violations {
  private record Violation(
      Rule rule, Origin target, List<CodeLocation> path, String what, String fix) {}

  private record Adoption(Origin value, CodeLocation site) {}

  private record EarlyChange(Origin target, Field constant, List<CodeLocation> path) {}

  private final Reachability reach;
  private final InitialiserWrites writes;
  private final ViolationReporter findings;
  private final List<Violation> violations = new ArrayList<>();
  private final List<EarlyChange> byInitialisers = new ArrayList<>();
  private final Set<Field> mayHoldMutable = new HashSet<>();
  private final Map<Field, Adoption> adopted = new LinkedHashMap<>();
  private final Map<Field, List<List<CodeLocation>>> changesByOwner = new HashMap<>();

  Violations(Reachability reach, InitialiserWrites writes, ViolationReporter findings) {
    this.reach = reach;
    this.writes = writes;
    this.findings = findings;
  }

  void assigned(Field field, Origin value) {
    if (!value.isImmutable()) {
      mayHoldMutable.add(field);
    }
  }

  /** An entity's field was given an object that something else still holds. */
  void adopted(Field field, Origin value, CodeLocation site) {
    adopted.putIfAbsent(field, new Adoption(value, site));
  }

  void changedByOwner(Field field, List<CodeLocation> path) {
    changesByOwner.computeIfAbsent(field, _ -> new ArrayList<>()).add(path);
  }

  void constantChanged(Origin target, Field field, List<CodeLocation> path) {
    if (reach.duringRequests(path.getLast().method())) {
      String what = "what the constant %s (%s) holds is changed during a request";
      what = what.formatted(field, findings.locations().of(field));
      violations.add(
          new Violation(Rule.MUTABLE_STATIC, target, path, what, Rule.MUTABLE_STATIC.fix()));
    } else {
      byInitialisers.add(new EarlyChange(target, field, path));
    }
  }

  void foreignStateChanged(Origin target, Field field, List<CodeLocation> path) {
    String fix = "Add a method to the owner of %s that makes the change, or change a copy.";
    shared(
        target, path, field + " belongs to another entity, and is changed", fix.formatted(field));
  }

  void changedAfterHandover(Origin target, CodeLocation handover, List<CodeLocation> path) {
    shared(
        target,
        path,
        "an object is changed after it was passed to another entity at "
            + findings.locate(handover),
        "Pass a copy, such as List.copyOf(list), or go on with a new object.");
  }

  void usedAfterChange(Origin target, CodeLocation use, List<CodeLocation> path) {
    shared(
        target,
        path,
        "an entity changes an object that its caller uses again at " + findings.locate(use),
        "Pass or return a copy, and return results instead of changing an argument.");
  }

  void changedByPassedLambda(Origin target, List<CodeLocation> path) {
    shared(
        target,
        path,
        "a lambda that is passed to another entity changes an object that it captured",
        "Let the entity's method return the results, and make the change after the call.");
  }

  void streamPassed(CodeLocation site) {
    shared(
        Origin.IMMUTABLE,
        List.of(site),
        "a stream cannot pass between entities",
        "Return a list, and stream that.");
  }

  void report() {
    adopted.forEach(this::reportAdoption);
    byInitialisers.stream()
        .filter(change -> mayChange(change.target()))
        .forEach(change -> writes.check(change.constant(), change.path()));
    for (Violation violation : violations) {
      if (mayChange(violation.target()) && reach.isChecked(violation.path().getLast().method())) {
        findings.code(violation.rule(), violation.path(), violation.what(), violation.fix());
      }
    }
  }

  private void reportAdoption(Field field, Adoption adoption) {
    String what = "%s is changed, but since %s it may be an object that is held elsewhere too";
    for (List<CodeLocation> path : changesByOwner.getOrDefault(field, List.of())) {
      shared(
          adoption.value(),
          path,
          what.formatted(field, findings.locate(adoption.site())),
          "Store a copy, such as new ArrayList<>(list).");
    }
  }

  private boolean mayChange(Origin target) {
    return switch (target) {
      case Member member -> mayHoldMutable.contains(member.field());
      case Constant constant -> mayHoldMutable.contains(constant.field());
      default -> true;
    };
  }

  private void shared(Origin target, List<CodeLocation> path, String what, String fix) {
    violations.add(new Violation(Rule.SHARED_STATE, target, path, what, fix));
  }
}
