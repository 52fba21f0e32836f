package baton.conformance.schedule;

import baton.testkit.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** An application, and the requests to run on it from an empty state. */
public record Scenario(String name, PlainAndCompiled forms, List<Request> requests) {
  /** A request whose call is null looks up the reply to that ID. */
  public record Request(String id, Call call) {}

  /** Mixes in retries, IDs used again for another call, and look-ups that may come too early. */
  List<Request> withRetries(SplittableRandom random) {
    List<Request> mixed = new ArrayList<>();
    for (int i = 0; i < requests.size(); i++) {
      mixed.add(requests.get(i));
      Request earlier = requests.get(random.nextInt(i + 1));
      Request any = requests.get(random.nextInt(requests.size()));
      switch (random.nextInt(40)) {
        case 0, 1 -> mixed.add(earlier);
        case 2 -> mixed.add(new Request(any.id(), null));
        case 3 -> {
          if (!any.call().method().equals(earlier.call().method())) {
            mixed.add(new Request(earlier.id(), any.call()));
          }
        }
        default -> {}
      }
    }
    return mixed;
  }
}
