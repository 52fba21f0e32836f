package baton.abi.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Put by the compiler on each instance field that gets its first value from more than a simple
 * initialiser. Only a migration can say what it should be in an object that is stored already.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface Constructed {}
