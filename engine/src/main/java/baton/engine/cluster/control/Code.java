package baton.engine.cluster.control;

import baton.engine.cluster.format.Receipt;

/**
 * A compiled application in the log.
 *
 * @param startHash the code that the cluster was last started with. Starting with that again is no
 *     deploy, so a power cut does not take back what was deployed since.
 */
public record Code(Receipt receipt, String hash, String startHash) {}
