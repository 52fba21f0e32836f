package baton.engine.scheduler.wire;

import baton.abi.EntityType;

/** An object that a request is expected to use, and does not carry. */
public record Need(EntityType type, String key, boolean writes) {}
