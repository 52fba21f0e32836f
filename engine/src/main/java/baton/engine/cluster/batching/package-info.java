/**
 * From a submission to its reply. The leader sends a seal, workers offer what they hold, and the
 * leader opens a batch that grants them positions. The pieces go to the log while the batch runs,
 * and replies leave when it has both settled and been named by a manifest that counts.
 */
package baton.engine.cluster.batching;
