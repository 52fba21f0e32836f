package baton.compiler;

import baton.compiler.application.Application;

/** One rewriting of the whole application, in place: plain bytecode in, plain bytecode out. */
public interface Pass {
  void run(Application application);
}
