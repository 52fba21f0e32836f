package baton.engine.cluster.control;

import baton.steps.bytes.Tag;
import java.util.List;

/**
 * The earlier records that, with the leader's record that names them, tell all of a {@link
 * ControlLogState} but its batches. They are few, however long the tail is.
 *
 * @param offsets ascending, and all committed
 */
public record Landmarks(@Tag(1) List<Long> offsets) {}
