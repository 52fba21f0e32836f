package baton.engine.batch;

/** An entity, and how many transactions of one batch touched it. */
public record HotKey(String name, int transactionCount) {}
