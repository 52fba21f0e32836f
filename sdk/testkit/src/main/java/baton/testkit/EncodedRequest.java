package baton.testkit;

import baton.steps.Facts;

/** One request, with its call in the program's own encoding. */
record EncodedRequest(String requestId, Facts facts, byte[] call) {}
