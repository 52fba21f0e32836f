/** Keeps a reader of a node's output from holding up the node. */
package baton.server.output;
