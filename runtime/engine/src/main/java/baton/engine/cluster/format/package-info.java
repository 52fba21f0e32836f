/**
 * How records become bytes, and how bytes of any size are kept in the log under a checksum.
 *
 * <p>Records are Protocol Buffers, whose schema is the Java record with a {@code @Tag} on each
 * part. Calls and changes stay opaque bytes within them. A <em>blob</em> is bytes of any size in
 * the log, such as a jar, to which other records point.
 *
 * <p>The roster holds the {@code ClusterVersion}, which {@code baton raise-version} raises once
 * every expected worker supports a later one and nothing is left to replay. Until then nobody
 * writes what needs that version, and from then on an older worker refuses the log. {@code
 * Format14} reads what 0.2.0 and 0.2.1 stored.
 */
package baton.engine.cluster.format;
