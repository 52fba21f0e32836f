/** The addresses of the scheduler's actors, what they say to each other, and its bytes. */
package baton.engine.scheduler.wire;
