package baton.compiler.check.sharing;

import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.sharing.AbstractState.Handover;
import baton.compiler.check.sharing.Origin.Member;
import java.util.List;
import java.util.Map;

/** What a method does to its parameters, for its callers. The result is null if it is unknown. */
record MethodSummary(
    Origin result,
    List<Change> changes,
    Map<Member, Origin> stores,
    Map<Origin, Handover> handedOver) {
  /**
   * The actor is the entity whose method makes the change, or null for whichever runs this code.
   * The path has the changing instruction, and then the calls that lead to it.
   */
  record Change(Origin target, Origin actor, List<CodeLocation> path) {}
}
