/** The campaigns that compare Baton with the uncompiled classes, as commands. */
package baton.conformance;
