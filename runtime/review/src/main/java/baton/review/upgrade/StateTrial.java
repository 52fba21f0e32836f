package baton.review.upgrade;

import baton.Abort;
import baton.abi.codec.TypeDictionary;
import baton.abi.run.CompiledProgram;
import baton.abi.run.Sandbox;
import baton.steps.PendingSummary;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Holds stored forms against all that a deploy's {@link SearchPlan} asks for. For one thread. */
public final class StateTrial implements Program.StateCheck {
  private final SearchPlan plan;

  /** Each decodes the entity, so only those that the plan needs are here. */
  private final List<Program.StateCheck> checks = new ArrayList<>();

  /**
   * @param next the program that the review gave
   * @param formCheck makes its {@link StoredFormCheck}
   */
  public StateTrial(Program next, Supplier<Program.StateCheck> formCheck) {
    plan = SearchPlan.fromBytes(next.resource(SearchPlan.RESOURCE));
    if (!plan.formerSenders().isEmpty()) {
      checks.add(this::pendingEffectIn);
    }
    if (!plan.droppedKinds().isEmpty() || !plan.heldValues().isEmpty()) {
      Program.KindReader reader = next.newLiveKindReader();
      checks.add(
          (typeName, key, state) ->
              plan.obstacleIn(typeName + "/" + key, reader.kindsIn(typeName, key, state)));
    }
    if (!plan.heldResults().isEmpty()) {
      UsedResults used = UsedResults.fromBytes(next.resource(UsedResults.RESOURCE));
      Sandbox sandbox = ((CompiledProgram) next).newSandbox();
      checks.add(
          (typeName, key, state) ->
              Optional.ofNullable(plan.heldResults().get(typeName))
                  .filter(
                      _ ->
                          sandbox
                              .resultOf(typeName, key, state)
                              .filter(
                                  result ->
                                      HeldValues.mayHaveAUnit(
                                          result, used.runs().contains(typeName)))
                              .isPresent())
                  .map(refusal -> "%s/%s %s".formatted(typeName, key, refusal)));
    }
    if (!plan.changedCallbacks().isEmpty()) {
      // It begins with new fields that could fill the heap, and migrations that could fail, as the
      // entity is decoded.
      boolean comesFirst =
          TypeDictionary.fromBytes(next.resource(TypeDictionary.RESOURCE)).hasMigrations()
              || !LargeInitialValues.fromBytes(next.resource(LargeInitialValues.RESOURCE))
                  .fields()
                  .isEmpty();
      checks.add(comesFirst ? 0 : checks.size(), formCheck.get());
    }
  }

  private Optional<String> pendingEffectIn(String typeName, String key, byte[] state) {
    return plan.formerSenders().contains(typeName)
            && PendingSummary.in(state).oldestSendMillis() != PendingSummary.NONE
        ? Optional.of(
            "%s no longer implements Sender, but %<s/%s has a pending effect. Keep that until it has its answer."
                .formatted(typeName, key))
        : Optional.empty();
  }

  @Override
  public Optional<String> obstacleIn(String typeName, String key, byte[] state) {
    try {
      return checks.stream()
          .flatMap(each -> each.obstacleIn(typeName, key, state).stream())
          .findFirst();
    } catch (RuntimeException | Abort unreadable) { // Decoding runs the hash codes of keys.
      String entity = typeName + "/" + key;
      return Optional.of(
          plan.droppedKinds().isEmpty()
              ? "The new code cannot read %s: %s. If a class or lambda has the name of one that a dropped field held, rename or move it, or run `baton purge` first."
                  .formatted(entity, unreadable)
              : "The new code cannot read %s, which may hold one of %s. Keep those as they were."
                  .formatted(entity, plan.droppedKinds().values()));
    }
  }
}
