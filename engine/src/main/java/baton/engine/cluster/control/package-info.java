/**
 * The control stream, which alone decides what has happened. A claim starts a generation, named by
 * its offset. The leader then appends a chain of records, each naming the one before. A record that
 * lands after the next claim does not count, which fences old leaders without any clock.
 */
package baton.engine.cluster.control;
