/** Loads a compiled jar, so that other modules need not know the classes that run it. */
package baton.steps.run;
