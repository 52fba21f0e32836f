package baton.engine.cluster.code;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Somebody who has sent a {@link DeployRequest}, and who may since have hung up. */
record DeployCaller(Consumer<DeployResult> callback, BooleanSupplier isWaiting) {}
