package baton.engine.grid;

import baton.steps.bytes.ByteReader;
import java.util.List;

/**
 * All that one round brought to a worker. Each reader holds whole messages from one sender.
 *
 * @param summary of the round's reports, and empty if there were none
 */
public record Delivery(
    Tally tally, List<ByteReader> broadcasts, List<ByteReader> messages, ByteReader summary) {}
