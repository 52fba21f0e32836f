package baton.conformance.schedule;

import baton.testkit.Call;
import java.util.List;

/** An application, and the requests to run on it from an empty state. */
public record Scenario(String name, PlainAndCompiled forms, List<Request> requests) {
  /** A request whose call is null looks up the reply to that ID. */
  public record Request(String id, Call call) {}
}
