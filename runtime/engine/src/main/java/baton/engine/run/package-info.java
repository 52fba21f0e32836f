/**
 * How the scheduler and a replay run application code: the slots that hold entities, the executor
 * that runs steps on them, and the threads and crash markers that the process provides for that.
 *
 * <p>Application code runs only through {@code StepExecutor}, and so through the {@code StepRunner}
 * of {@code baton.abi.run}.
 */
package baton.engine.run;
