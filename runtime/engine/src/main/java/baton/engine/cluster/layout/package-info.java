/** Which worker has which partitions, and which talks to which. */
package baton.engine.cluster.layout;
