/** What a worker needs from the world. A server and the simulator each provide all of it. */
package baton.engine.cluster.port;
