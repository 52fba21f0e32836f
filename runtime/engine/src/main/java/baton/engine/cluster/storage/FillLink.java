package baton.engine.cluster.storage;

import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * What fills need from their worker.
 *
 * @param sender sends a message to an address, and may lose or repeat it
 * @param newId gives numbers that no process has used
 */
public record FillLink(BiConsumer<String, FillMessage> sender, LongSupplier newId) {}
