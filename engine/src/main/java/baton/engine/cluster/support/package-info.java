/** What every part of a worker shares: its ports, its sense of time, its jobs and its counters. */
package baton.engine.cluster.support;
