/**
 * Finds workers that answer their pings but hold the others up: the slow, and those that cannot
 * reach the log. Each member measures itself, and the leader compares them.
 *
 * <p>A slow worker delays every request that needs its objects. So each measures its pauses, its
 * own thread, its host's, its disk and its connection to the log. A <em>straggler</em> stays far
 * behind the median, and is made to <em>rest</em>: it stays a member and a standby, but has no
 * other work until it is well. A batch of calls needs nearly every owner, so taking only a part of
 * its work would not help. It is dismissed where it cannot rest, and an outsider must reach all its
 * neighbours to return. In a grid it goes only once that pays ({@code WaitAccounts}).
 *
 * <p>Whoever waits for a peer watches it. A member reports for how long its disk has made no
 * progress ({@code StalledMembers}), the leader pings those that a plan waits for, and a link that
 * is in doubt gets a ping of full size ({@code Links}). A link that breaks again accuses one of its
 * ends ({@code BrokenLinks}).
 */
package baton.engine.cluster.health;
