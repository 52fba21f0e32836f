/**
 * Rewrites lambdas, access to other entities' fields, and some inherited methods as plain classes
 * and calls.
 */
package baton.compiler.lower;
