/**
 * What every kind of node needs for its data folder: a lock, and writes that outlast a power loss.
 */
package baton.server.files;
