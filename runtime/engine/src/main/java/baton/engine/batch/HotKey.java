package baton.engine.batch;

/** An entity, and how many transactions have lately touched it. */
public record HotKey(String name, int transactionCount) {}
