/**
 * Checks and repairs of Kafka's data folder, made directly on its files: how far its logs have got,
 * and what in it is damaged.
 */
package baton.lognode.folder;
