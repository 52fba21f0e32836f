/**
 * {@code baton cluster}: every node as its own process on this host. Nothing supervises them. All
 * that the commands know is in {@code cluster.json}, so any of them can pick up after another.
 */
package baton.cli.cluster;
