/**
 * A shard's part as the owner of its partitions. {@code ObjectOwner} lends objects by age and
 * recalls them, {@code Homes} stores what comes back, and {@code Visits} runs the travellers that
 * pass.
 */
package baton.engine.scheduler.owner;
