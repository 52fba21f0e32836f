/** Rewrites lambdas and access to other entities' fields as plain classes and calls. */
package baton.compiler.lower;
