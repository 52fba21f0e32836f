/**
 * Who is in the cluster. Every change, wanted or not, is a new generation. Timeouts decide only
 * when someone tries for one; the control stream decides who gets it.
 */
package baton.engine.cluster.membership;
