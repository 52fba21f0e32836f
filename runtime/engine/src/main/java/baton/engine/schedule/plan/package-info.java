/**
 * The order of a batch, and the decision on where each of its transactions runs. Both are functions
 * of what the workers report, so every worker arrives at the same ones.
 */
package baton.engine.schedule.plan;
