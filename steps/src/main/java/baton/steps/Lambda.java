package baton.steps;

/** Marks the class that the compiler made from a lambda. Its fields are the captured values. */
public interface Lambda {}
