/** Makes the application's objects fit to be state: write barriers for undo, and codecs. */
package baton.compiler.state;
