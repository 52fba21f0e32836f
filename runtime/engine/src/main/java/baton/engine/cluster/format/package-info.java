/** How records become bytes, and how bytes of any size are kept in the log under a checksum. */
package baton.engine.cluster.format;
