/** Brings a method into a shape in which everything live at a split can be saved. */
package baton.compiler.normalise;
