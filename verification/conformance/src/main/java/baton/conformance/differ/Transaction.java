package baton.conformance.differ;

import baton.steps.Facts;
import baton.testkit.Call;
import baton.testkit.Reply;
import baton.testkit.Testkit;
import java.util.function.BiFunction;

/** Something that each testkit is to run under the same facts. */
record Transaction(String name, BiFunction<Testkit, Facts, Reply> action) {
  static Transaction of(Call call) {
    return new Transaction(
        call.toString(), (kit, facts) -> kit.run("request-" + facts.position(), facts, call));
  }

  Reply runOn(Testkit kit, Facts facts) {
    return action.apply(kit, facts);
  }
}
