/** Reads an application's classes, and answers questions about types without loading any. */
package baton.compiler.application;
