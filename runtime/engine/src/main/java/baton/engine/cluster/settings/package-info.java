/** A worker's settings, as immutable records that check their own ranges. */
package baton.engine.cluster.settings;
