package baton.engine.scheduler.wire;

import baton.steps.bytes.ByteSlice;
import java.util.List;

/**
 * The way to its host, which an origin of 0.3.1 gives a traveller. A later owner drops it, as any
 * owner could, and the traveller then goes back to its origin.
 */
public record Itinerary(List<Need> errands, int anchorHash, int host, ByteSlice join) {}
