package baton.compiler.check.sharing;

import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.sharing.Origin.Kind;
import baton.compiler.check.sharing.Origin.Made;
import baton.compiler.check.sharing.Origin.Member;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * The abstract state of the sharing analysis: what is certainly true at one point of a method,
 * about where its references come from and which have been passed to other entities.
 */
final class AbstractState {
  /** An object was passed to another entity, which may have kept it in a field. */
  record Handover(CodeLocation site, boolean kept) {}

  final Frame<BasicValue> frame;

  /** The fields that have been assigned since the method began. */
  final Map<Member, Origin> stores = new LinkedHashMap<>();

  final Map<Origin, Handover> handedOver = new LinkedHashMap<>();

  /** Objects that another entity has changed, and where. Using one again would show it. */
  final Map<Origin, List<CodeLocation>> changedElsewhere = new LinkedHashMap<>();

  AbstractState(Frame<BasicValue> frame) {
    this.frame = frame;
  }

  AbstractState copy() {
    return withFrame(new Frame<>(frame));
  }

  AbstractState withFrame(Frame<BasicValue> other) {
    AbstractState copy = new AbstractState(other);
    copy.stores.putAll(stores);
    copy.handedOver.putAll(handedOver);
    copy.changedElsewhere.putAll(changedElsewhere);
    return copy;
  }

  Origin read(Member member) {
    return stores.getOrDefault(member, member);
  }

  /**
   * Forgets the objects that this instruction made on an earlier turn of a loop. An object is
   * identified by the instruction that made it, so the new ones would be confused with them.
   */
  void forget(AbstractInsnNode instruction) {
    stores.keySet().removeIf(origin -> origin.dependsOn(instruction));
    handedOver.keySet().removeIf(origin -> origin.dependsOn(instruction));
    changedElsewhere.keySet().removeIf(origin -> origin.dependsOn(instruction));
  }

  /**
   * Merges two paths, and keeps what is true on both. Around a loop, an object that was passed to
   * another entity in one turn also counts as passed in the next.
   */
  void join(AbstractState other, AbstractInsnNode at, boolean aroundLoop) {
    for (int slot = 0; slot < frame.getLocals(); slot++) {
      frame.setLocal(slot, join(frame.getLocal(slot), other.frame.getLocal(slot), at, slot));
    }
    for (int slot = 0; slot < Math.min(frame.getStackSize(), other.frame.getStackSize()); slot++) {
      frame.setStack(slot, join(frame.getStack(slot), other.frame.getStack(slot), at, -1 - slot));
    }
    Set<Member> assigned = new LinkedHashSet<>(stores.keySet());
    assigned.addAll(other.stores.keySet());
    assigned.forEach(
        member -> stores.put(member, join(read(member), other.read(member), at, member)));
    if (aroundLoop) {
      other.handedOver.forEach(handedOver::putIfAbsent);
      other.changedElsewhere.forEach(changedElsewhere::putIfAbsent);
    } else {
      handedOver.keySet().retainAll(other.handedOver.keySet());
      changedElsewhere.keySet().retainAll(other.changedElsewhere.keySet());
    }
    handedOver.keySet().removeIf(origin -> origin.dependsOn(at));
    changedElsewhere.keySet().removeIf(origin -> origin.dependsOn(at));
  }

  private static BasicValue join(BasicValue one, BasicValue other, AbstractInsnNode at, int slot) {
    return one instanceof Reference && other instanceof Reference
        ? new Reference(join(Reference.originOf(one), Reference.originOf(other), at, slot))
        : one;
  }

  private static Origin join(Origin one, Origin other, AbstractInsnNode at, Object place) {
    return one.equals(other) ? one : new Made(at, place, Kind.UNKNOWN);
  }
}
