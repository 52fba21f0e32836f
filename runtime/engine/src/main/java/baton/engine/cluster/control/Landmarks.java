package baton.engine.cluster.control;

import baton.engine.cluster.control.ControlRecord.Claim;
import baton.engine.cluster.control.ControlRecord.LeaderAppend;
import baton.steps.bytes.Tag;
import java.util.List;

/**
 * The earlier records that, with the leader's record that names them, tell all of a {@link
 * ControlLogState} but its batches. They are few, however long the tail is.
 *
 * @param all in the order of the log, and all committed
 */
public record Landmarks(@Tag(1) List<Landmark> all) {
  /**
   * @param follows the record that it names as the one before, which tells it from any other
   */
  public record Landmark(@Tag(1) long offset, @Tag(2) long follows) {
    boolean is(ControlRecord record) {
      return (record instanceof Claim claim && claim.deposes() == follows)
          || (record instanceof LeaderAppend append && append.previous() == follows);
    }
  }
}
