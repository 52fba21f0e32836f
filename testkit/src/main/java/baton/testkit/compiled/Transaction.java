package baton.testkit.compiled;

import baton.steps.Facts;

/** One request, with its call in the program's own encoding. */
record Transaction(String requestId, Facts facts, byte[] call) {}
