/** Reads what Kotlin declares and the JVM does not know: value classes, nullability, defaults. */
package baton.review.kotlin;
