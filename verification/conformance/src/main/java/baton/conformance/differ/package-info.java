/** Runs an application uncompiled and compiled in every mode, and reports any difference. */
package baton.conformance.differ;
