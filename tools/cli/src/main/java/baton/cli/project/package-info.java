/** {@code baton new}: a starter project, and the copy of Baton that it builds against. */
package baton.cli.project;
