package baton.cli.cluster;

import java.util.List;

/** What {@code cluster up} asks of the command {@code worker}, whose package uses this one. */
public interface WorkerFlagCheck {
  /** Refuses flags whose values, or files of tokens, a worker with that heap would not take. */
  void requireProperValues(List<String> flags, long heapBytes);
}
