package baton.compiler.check.sharing;

import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Field;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.sharing.AbstractState.Handover;
import baton.compiler.check.sharing.MethodSummary.Change;
import baton.compiler.check.sharing.Origin.Made;
import baton.compiler.check.sharing.Origin.Member;
import baton.compiler.check.sharing.Origin.Parameter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks each change that one method makes to an object, and reports it if the object is certainly
 * shared or a constant. If that depends on the caller, the change goes into the method's summary
 * instead.
 */
final class Mutations {
  /** Bounds that keep summaries small, however deep and wide the calls below them are. */
  private static final int LONGEST_ORIGIN = 5;

  private static final int MOST_FACTS = 64;

  private final Ownership ownership;
  private final Violations violations;
  private final Map<List<Origin>, Change> forCallers = new LinkedHashMap<>();
  private boolean recording;

  Mutations(Ownership ownership, Violations violations) {
    this.ownership = ownership;
    this.violations = violations;
  }

  /**
   * Changes are ignored until this is called, since the first pass over a method does not yet know
   * what its loops do.
   */
  void startRecording() {
    recording = true;
  }

  Ownership ownership() {
    return ownership;
  }

  /** {@code actor} is the entity whose method makes the change, or null for the running one. */
  void change(AbstractState state, Origin target, Origin actor, List<CodeLocation> path) {
    if (target.isImmutable()) {
      return;
    }
    Origin other = actor == null || ownership.isSelf(actor) ? null : actor;
    // Only reading the very field would show that, which is for StaleReads to find.
    boolean setsOwnField =
        path.getFirst().instruction().getOpcode() == PUTFIELD
            && ownership.entityField(target) instanceof Member field
            && other != null
            && field.parent().isFrom(other);
    if (other != null && ownership.isSurelyOther(other) && !setsOwnField) {
      state.changedElsewhere.put(target, path);
    }
    boolean judged = recording && refuse(state, target, other, path);
    if (recording && !judged && isVisibleToCallers(target) && forCallers.size() < MOST_FACTS) {
      forCallers.putIfAbsent(Arrays.asList(target, other), new Change(target, other, path));
    }
  }

  private boolean refuse(
      AbstractState state, Origin target, Origin actor, List<CodeLocation> path) {
    Field constant = ownership.constantField(target);
    if (constant != null) {
      violations.constantChanged(target, constant, path);
      return true;
    }
    Member field = ownership.entityField(target);
    boolean byOwner =
        field != null
            && (actor == null ? ownership.isSelf(field.parent()) : field.parent().isFrom(actor));
    if (field != null
        && !byOwner
        && ownership.isSurelyOther(actor == null ? field.parent() : actor)) {
      violations.foreignStateChanged(target, field.field(), path);
      return true;
    }
    Handover handover = ownership.recordedFor(target, state.handedOver);
    if (handover != null && (actor == null || (byOwner && handover.kept()))) {
      violations.changedAfterHandover(target, handover.site(), path);
      return true;
    }
    if (byOwner && actor == null && target.equals(field)) {
      violations.changedByOwner(field.field(), path);
    }
    return false;
  }

  void changeByPassedLambda(Origin target, List<CodeLocation> path) {
    if (recording && !target.isImmutable()) {
      violations.changedByPassedLambda(target, path);
    }
  }

  void used(AbstractState state, Origin origin, CodeLocation site) {
    state.changedElsewhere.forEach(
        (changed, path) -> {
          if (recording && ownership.isWithin(changed, origin)) {
            violations.usedAfterChange(changed, site, path);
          }
        });
  }

  /**
   * Notes that the object has just been read from its owner, so that earlier changes to it no
   * longer matter.
   */
  Origin fetched(AbstractState state, Origin origin) {
    if (ownership.entityField(origin) != null) {
      state.changedElsewhere.keySet().removeIf(changed -> ownership.isWithin(changed, origin));
    }
    return origin;
  }

  void assigned(Field field, Origin value) {
    if (recording) {
      violations.assigned(field, value);
    }
  }

  void store(AbstractState state, Member member, Origin value, CodeLocation site) {
    state.stores.put(member, value);
    if (!recording || !member.equals(ownership.entityField(member))) {
      return;
    }
    Member source = ownership.entityField(value);
    if (source != null && areOfTwoEntities(source, member)) {
      violations.adopted(member.field(), value, site);
    }
    state.stores.forEach(
        (earlier, held) -> {
          boolean isTwin = held.equals(value) && earlier.equals(ownership.entityField(earlier));
          if (isTwin && !value.isImmutable() && areOfTwoEntities(earlier, member)) {
            violations.adopted(earlier.field(), value, site);
            violations.adopted(member.field(), value, site);
          }
        });
  }

  private boolean areOfTwoEntities(Member one, Member other) {
    return !one.parent().equals(other.parent())
        && (ownership.isSurelyOther(one.parent()) || ownership.isSurelyOther(other.parent()));
  }

  /** Marks a value, and whatever has been stored in it, as passed to another entity. */
  void handOver(AbstractState state, Origin value, Handover handover) {
    if (!value.isImmutable() && !handover.equals(state.handedOver.put(value, handover))) {
      state.stores.forEach(
          (member, part) -> {
            if (ownership.isWithin(member, value) && !member.equals(value)) {
              handOver(state, part, handover);
            }
          });
    }
  }

  /** {@code exit} is null if the method never returns. */
  MethodSummary summarise(AbstractState exit) {
    List<Change> changes = List.copyOf(forCallers.values());
    if (exit == null) {
      return new MethodSummary(null, changes, Map.of(), Map.of());
    }
    Origin result = Reference.originOf(exit.frame.getLocal(0));
    Map<Member, Origin> stores = new LinkedHashMap<>();
    exit.stores.forEach(
        (member, value) -> {
          boolean inResult = result instanceof Made && member.parent().equals(result);
          if ((inResult || isVisibleToCallers(member)) && stores.size() < MOST_FACTS) {
            stores.put(member, value);
          }
        });
    Map<Origin, Handover> handedOver = new LinkedHashMap<>(exit.handedOver);
    handedOver.keySet().removeIf(origin -> !isVisibleToCallers(origin));
    return new MethodSummary(
        result.depth() > LONGEST_ORIGIN ? null : result, changes, stores, handedOver);
  }

  private static boolean isVisibleToCallers(Origin origin) {
    return origin.root() instanceof Parameter && origin.depth() <= LONGEST_ORIGIN;
  }
}
