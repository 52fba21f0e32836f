package baton.abi;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The compiler puts this on a dependency's class that serialises itself, as Guava's collections do.
 * Such a class keeps its contents in transient fields, so feeds and exports read it through the
 * JDK's interfaces.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface OwnSerialForm {}
