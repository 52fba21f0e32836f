package baton.cli.cluster;

import java.util.List;

/** What {@code cluster up} asks of the command {@code worker}, whose package uses this one. */
public interface WorkerFlagCheck {
  /** Refuses flags whose values no worker would take, whatever its host and its heap. */
  void requireProperValues(List<String> flags);
}
