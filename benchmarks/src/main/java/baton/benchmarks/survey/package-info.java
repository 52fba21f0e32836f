/** Compares the real time of every JDK call that applications may make with what it is charged. */
package baton.benchmarks.survey;
