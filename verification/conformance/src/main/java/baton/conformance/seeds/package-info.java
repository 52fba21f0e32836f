/** Runs a simulation for each of many seeds, on all cores, and adds up what they counted. */
package baton.conformance.seeds;
