/**
 * A shard's part as the owner of its partitions. {@code ObjectOwner} lends objects by age and
 * recalls them, {@code Homes} stores what comes back, and {@code Visits} runs the travellers that
 * pass.
 *
 * <p>An object is lent to one <em>holder</em> at a time, which may write it, or copied to many
 * readers. A traveller leaves its writes here in private copies, which are kept only if it stands.
 * One whose key is paged out waits in {@code ColdReads}, while another thread fetches it ({@code
 * Paging}).
 */
package baton.engine.scheduler.owner;
