package baton.conformance.corpus;

import baton.testkit.Call;

/** One request, and what it must do. */
public record TestRequest(Call call, Expectation expectation) {}
