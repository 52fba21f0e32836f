/**
 * What the engine and compiled code know of each other. A {@code Program} makes a {@link
 * baton.steps.Runner}, which runs transactions one visit at a time, asks its {@link
 * baton.steps.Host} for entities, and ends each visit with an {@link baton.steps.Outcome}.
 *
 * <p>{@code run} loads a program, and {@code calls} turns JSON into arguments and results into
 * JSON. What compiled code itself calls is in {@code baton.abi}.
 */
package baton.steps;
