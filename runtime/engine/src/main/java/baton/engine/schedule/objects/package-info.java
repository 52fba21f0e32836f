/**
 * The objects that a worker has in memory, and the running of steps on them. Every part of the
 * scheduler that runs a transaction does so through {@link
 * baton.engine.schedule.objects.StepExecutor}.
 */
package baton.engine.schedule.objects;
