/**
 * How the scheduler and a replay run application code: the slots that hold entities, the executor
 * that runs steps on them, and the threads and crash markers that the process provides for that.
 */
package baton.engine.run;
