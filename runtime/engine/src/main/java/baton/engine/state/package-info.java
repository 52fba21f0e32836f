/**
 * How state is keyed, partitioned and encoded, and the overlay in memory that holds the changes
 * since the last stored snapshot.
 *
 * <p>A {@code Change} is a key's new value or its deletion. It is encoded once, and copied from
 * there on. Request records, and entities that are named after their request, are seldom read, so
 * they are compressed once into {@code Block}s that the log and both stores keep. Compaction and
 * bases drop the records of IDs that are dated before a committed snapshot's horizon.
 */
package baton.engine.state;
