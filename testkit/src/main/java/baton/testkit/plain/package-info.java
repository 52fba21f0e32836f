/**
 * The oracle: the uncompiled classes, one request at a time, with aborted requests undone. It
 * shares no code with the compiler. The classes get one addition, a notice before each use of an
 * entity's field, so that only the entities that a request uses need saving.
 */
package baton.testkit.plain;
