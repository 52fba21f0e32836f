package baton.testkit.compiled;

import baton.steps.Facts;

record Transaction(String requestId, Facts facts, byte[] call) {}
