package baton.abi.journal;

/** The target of a journal entry for what is no part of any value, such as a bound or a hash. */
public interface Bookkeeping extends Restorable {}
