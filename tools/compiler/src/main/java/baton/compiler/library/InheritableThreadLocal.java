package baton.compiler.library;

/** A request starts no threads, so nothing is ever inherited. */
public class InheritableThreadLocal<T> extends ThreadLocal<T> {}
