/** The Maven goal {@code baton:compile}. */
package baton.maven;
