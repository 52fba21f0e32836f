/**
 * What the scheduler's actors have in common. No instance here is shared between them, unless it is
 * immutable.
 */
package baton.engine.scheduler.common;
