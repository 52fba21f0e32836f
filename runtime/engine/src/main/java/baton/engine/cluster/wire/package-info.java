/** What workers say to each other, and how they find out that something did not arrive. */
package baton.engine.cluster.wire;
