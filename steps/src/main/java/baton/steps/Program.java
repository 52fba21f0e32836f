package baton.steps;

import java.util.List;

/** A compiled application, loaded and ready to run. Safe to share between threads. */
public interface Program {
  /** The concrete entity classes, each at the index of its number. */
  List<EntityType> entityTypes();

  Runner newRunner(Host host);
}
