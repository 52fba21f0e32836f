/** The intermediate form: each method's splits, with the values that are live at them. */
package baton.compiler.split;
