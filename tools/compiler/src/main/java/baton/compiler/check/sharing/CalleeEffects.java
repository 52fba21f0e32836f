package baton.compiler.check.sharing;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.sharing.AbstractState.Handover;
import baton.compiler.check.sharing.MethodSummary.Change;
import baton.compiler.check.sharing.Origin.Constant;
import baton.compiler.check.sharing.Origin.Element;
import baton.compiler.check.sharing.Origin.Kind;
import baton.compiler.check.sharing.Origin.Made;
import baton.compiler.check.sharing.Origin.Member;
import baton.compiler.check.sharing.Origin.Parameter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/** Applies to one method's state what its callees do. */
final class CalleeEffects {
  private record Lambda(CallTarget body, List<Origin> captured, CodeLocation site) {}

  private final SharingCheck check;
  private final Hierarchy hierarchy;
  private final Mutations changes;
  private final Ownership ownership;
  private final Map<Origin, Lambda> lambdas = new HashMap<>();

  CalleeEffects(SharingCheck check, Mutations changes) {
    this.check = check;
    this.hierarchy = check.hierarchy();
    this.changes = changes;
    this.ownership = changes.ownership();
  }

  /** Returns the origin of the result, if the instruction has one. */
  Origin call(AbstractState state, CodeLocation site, List<Origin> operands) {
    CallTarget call = CallTarget.of(site.instruction());
    if (call == null) {
      return unknown(site);
    }
    if (!(site.instruction() instanceof MethodInsnNode)) {
      lambdas.put(unknown(site), new Lambda(call, operands, site));
      return unknown(site);
    }
    Lambda receiver = call.opcode() == INVOKESTATIC ? null : lambdas.get(operands.getFirst());
    if (receiver != null
        && call.resolve(hierarchy) instanceof Method method
        && isAbstract(method)) {
      run(state, receiver, operands.subList(1, operands.size()));
      return unknown(site);
    }
    return invoke(state, site, call, operands);
  }

  private Origin invoke(
      AbstractState state, CodeLocation site, CallTarget call, List<Origin> operands) {
    return check.isOwn(call.resolve(hierarchy))
        ? inApplication(state, site, call, operands)
        : inLibrary(state, site, call, operands);
  }

  private Origin inLibrary(
      AbstractState state, CodeLocation site, CallTarget call, List<Origin> operands) {
    JdkEffect effect = check.effectOf(call);
    if (effect.changedOperand() >= 0 && !call.name().equals("<init>")) {
      changes.change(state, operand(operands, effect.changedOperand(), site), null, List.of(site));
    }
    if (call.runsLambdasAtOnce()) {
      boolean overElements = call.name().equals("forEach") && !call.owner().contains("stream");
      Origin given =
          overElements
              ? new Element(operand(operands, 0, site), site.instruction())
              : unknown(site);
      operands.stream()
          .filter(lambdas::containsKey)
          .forEach(lambda -> run(state, lambdas.get(lambda), List.of(given, given)));
    }
    if (hierarchy.isEntity(call.owner()) && call.opcode() == INVOKESTATIC) {
      return new Made(site.instruction(), null, Kind.ENTITY);
    }
    return switch (effect.returns()) {
      case VIEW -> operand(operands, 0, site);
      case ELEMENT -> new Element(operand(operands, 0, site), site.instruction());
      case IMMUTABLE -> new Made(site.instruction(), null, Kind.IMMUTABLE);
      case UNKNOWN -> unknown(site);
    };
  }

  /** A lambda may not run at all, so what it leaves behind is not kept. */
  private void run(AbstractState state, Lambda lambda, List<Origin> arguments) {
    if (!lambda.body().name().equals("<init>") && !lambda.body().runsLambdasAtOnce()) {
      List<Origin> operands = new ArrayList<>(lambda.captured());
      operands.addAll(arguments);
      AbstractState scratch = state.copy();
      invoke(scratch, lambda.site(), lambda.body(), operands);
      scratch.stores.forEach(
          (member, value) -> {
            if (!value.equals(state.read(member))) {
              state.stores.put(member, new Made(lambda.site().instruction(), member, Kind.UNKNOWN));
            }
          });
    }
  }

  private Origin inApplication(
      AbstractState state, CodeLocation site, CallTarget call, List<Origin> operands) {
    Origin receiver = isOnEntity(call) ? operand(operands, 0, site) : null;
    Origin actor = receiver == null || ownership.isSelf(receiver) ? null : receiver;
    Optional<MethodSummary> summary = summaryOf(call);
    Origin result;
    if (summary.isPresent()) {
      result = apply(state, new Binding(state.copy(), site, operands), summary.get(), actor);
    } else {
      // Any field may have been assigned.
      state.stores.replaceAll((member, _) -> new Made(site.instruction(), member, Kind.UNKNOWN));
      state.handedOver.keySet().removeIf(origin -> origin.parent() != null);
      result = unknown(site);
    }
    if (actor != null && ownership.isSurelyOther(actor)) {
      if (hierarchy.isSubtype(
          Type.getReturnType(call.descriptor()).getInternalName(), "java/util/stream/BaseStream")) {
        check.violations().streamPassed(site);
      }
      for (int index = 1; index < operands.size(); index++) {
        Origin parameter = new Parameter(index);
        boolean kept = summary.isPresent() && summary.get().stores().containsValue(parameter);
        handOver(state, operands.get(index), new Handover(site, kept), result);
      }
    }
    return changes.fetched(state, result);
  }

  /** A value that only passes through the callee and comes back is the caller's again. */
  private void handOver(AbstractState state, Origin argument, Handover handover, Origin result) {
    if (lambdas.containsKey(argument)) {
      refuseChangesToCaptured(lambdas.get(argument));
    } else if (argument.equals(result) && !handover.kept()) {
      state.changedElsewhere.keySet().removeIf(changed -> ownership.isWithin(changed, argument));
    } else {
      changes.handOver(state, argument, handover);
    }
  }

  private void refuseChangesToCaptured(Lambda lambda) {
    List<Origin> captured = lambda.captured();
    if (!check.isOwn(lambda.body().resolve(hierarchy))) {
      if (!captured.isEmpty() && check.effectOf(lambda.body()).changedOperand() == 0) {
        changes.changeByPassedLambda(captured.getFirst(), List.of(lambda.site()));
      }
      return;
    }
    for (Change change : summaryOf(lambda.body()).map(MethodSummary::changes).orElse(List.of())) {
      int index = ((Parameter) change.target().root()).index();
      if (index < captured.size() && ownership.entityField(change.target()) == null) {
        changes.changeByPassedLambda(captured.get(index), through(change.path(), lambda.site()));
      }
    }
  }

  private Origin apply(AbstractState state, Binding binding, MethodSummary summary, Origin actor) {
    for (Change change : summary.changes()) {
      changes.change(
          state,
          binding.translate(change.target()),
          change.actor() == null ? actor : binding.translate(change.actor()),
          through(change.path(), binding.site()));
    }
    summary
        .handedOver()
        .forEach(
            (origin, handover) -> changes.handOver(state, binding.translate(origin), handover));
    // If an entity returns a field's old value and replaces it, it no longer holds that value, and
    // the caller may change it.
    boolean isGivenUp =
        actor != null
            && summary.result() instanceof Member field
            && summary.stores().containsKey(field)
            && !field.equals(summary.stores().get(field));
    Origin result = summary.result() == null || isGivenUp ? unknown(binding.site()) : null;
    Map<Member, Origin> stores = new LinkedHashMap<>();
    for (Map.Entry<Member, Origin> store : summary.stores().entrySet()) {
      Member member = binding.place(store.getKey());
      if (actor != null && member.parent().equals(actor) && store.getValue() instanceof Made made) {
        // What an entity makes for its own field is known to others as that field.
        Member renewed = binding.renew(member);
        stores.put(member, renewed);
        result = made.equals(summary.result()) && !made.isImmutable() ? renewed : result;
      } else {
        stores.put(member, binding.translate(store.getValue()));
      }
    }
    stores.forEach((member, value) -> changes.store(state, member, value, binding.site()));
    return result != null ? result : binding.translate(summary.result());
  }

  private Optional<MethodSummary> summaryOf(CallTarget call) {
    List<Method> targets = check.targetsOf(call);
    boolean mayBeLambda = isAbstract(call.resolve(hierarchy)) && !isOnEntity(call);
    return targets.size() == 1 && !mayBeLambda
        ? check.summaryOf(targets.getFirst())
        : Optional.empty();
  }

  private boolean isOnEntity(CallTarget call) {
    return call.opcode() != INVOKESTATIC && check.isAlwaysEntity(call.owner());
  }

  private static boolean isAbstract(Method method) {
    return method.is(ACC_ABSTRACT);
  }

  private static List<CodeLocation> through(List<CodeLocation> path, CodeLocation call) {
    List<CodeLocation> longer = new ArrayList<>(path);
    longer.add(call);
    return longer;
  }

  private static Origin operand(List<Origin> operands, int index, CodeLocation site) {
    return index < operands.size()
        ? operands.get(index)
        : new Made(site.instruction(), index, Kind.UNKNOWN);
  }

  private static Origin unknown(CodeLocation site) {
    return new Made(site.instruction(), null, Kind.UNKNOWN);
  }

  /** Gives a callee's origins the names that they have in the caller. */
  private record Binding(AbstractState before, CodeLocation site, List<Origin> operands) {
    Origin translate(Origin origin) {
      return switch (origin) {
        case Parameter parameter -> operand(operands, parameter.index(), site);
        case Member member when member.assignedIn() != null -> renew(place(member));
        case Member member -> before.read(place(member));
        case Element element -> new Element(translate(element.parent()), site.instruction());
        case Made made -> new Made(site.instruction(), made, made.kind());
        case Constant constant -> constant;
      };
    }

    Member renew(Member member) {
      return new Member(member.parent(), member.field(), site.instruction());
    }

    Member place(Member member) {
      return new Member(translate(member.parent()), member.field());
    }
  }
}
