/** The objects that a worker has in memory, and what the running batch has done with them. */
package baton.engine.schedule.objects;
