/**
 * A loaded application as the engine sees it: its workflows, its entity classes and its runners.
 */
package baton.steps.program;
