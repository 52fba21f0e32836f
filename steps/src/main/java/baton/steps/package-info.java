/**
 * Where compiled code meets whatever runs it. A {@link baton.steps.Program} makes a {@link
 * baton.steps.Runner}, which runs visits and asks its {@link baton.steps.Host} for entities.
 */
package baton.steps;
