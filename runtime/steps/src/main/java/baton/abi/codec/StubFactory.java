package baton.abi.codec;

import baton.Entity;

/** Makes instances of a program's entity classes without running the application's constructors. */
public interface StubFactory {
  Entity stub(int typeNumber, String key);
}
