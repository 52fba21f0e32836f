package baton.engine.grid;

import baton.steps.bytes.ByteReader;
import java.util.List;

/** All that reached one worker in one round. Each reader has whole messages, in no set order. */
public record Delivery(Tally tally, List<ByteReader> broadcasts, List<ByteReader> messages) {}
