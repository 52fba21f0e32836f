package baton.abi;

/** Marks the class that the compiler made from a lambda. Its fields are the captured values. */
public interface LoweredLambda {}
