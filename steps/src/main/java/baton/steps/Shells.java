package baton.steps;

import baton.Entity;

/** Makes instances of a program's entity classes without running the application's constructors. */
public interface Shells {
  Entity shell(int typeNumber, String key);
}
