package baton.conformance.schedule;

import baton.abi.EntityType;
import baton.engine.batch.Submission;
import baton.steps.PendingEffect;
import baton.steps.calls.InternalCall;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Wakes and answers for a scenario, many of them early, stale or repeated. */
final class RandomInternalCalls {
  private record Sent(String entity, PendingEffect effect) {}

  private final PlainAndCompiled forms;
  private final SerialRun serial;
  private final SplittableRandom random;
  private final Set<String> entities = new LinkedHashSet<>();
  private final Set<Sent> effects = new LinkedHashSet<>();
  private int count;

  RandomInternalCalls(PlainAndCompiled forms, SerialRun serial, long seed) {
    this.forms = forms;
    this.serial = serial;
    random = new SplittableRandom(seed).split();
  }

  /** For the entities and effects that there have been so far. */
  List<Submission> next() {
    if (forms.program().entityTypes().stream().noneMatch(EntityType::hasPending)) {
      return List.of();
    }
    serial.state().keySet().stream().filter(forms::hasPending).forEach(entities::add);
    List<Submission> calls = new ArrayList<>();
    for (String entity : entities) {
      serial.pendingEffects(entity).forEach(effect -> effects.add(new Sent(entity, effect)));
      String[] name = entity.split("/", 2);
      boolean wakes = name[0].equals("Lot") || forms.program().catalogue().isRun(name[0]);
      while (wakes && random.nextInt(4) == 0) {
        calls.add(submissionOf(new InternalCall.Wake(name[0], name[1])));
      }
    }
    for (Iterator<Sent> all = effects.iterator(); all.hasNext(); ) {
      Sent sent = all.next();
      String[] name = sent.entity.split("/", 2);
      while (random.nextInt(3) == 0) {
        String json = Scenarios.answerTo(sent.effect, count);
        calls.add(
            submissionOf(forms.program().catalogue().answer(name[0], name[1], sent.effect, json)));
      }
      if (random.nextInt(4) == 0) {
        all.remove();
      }
    }
    return calls;
  }

  private Submission submissionOf(InternalCall call) {
    return new Submission.Call("internal-" + count++, call.toBytes());
  }
}
