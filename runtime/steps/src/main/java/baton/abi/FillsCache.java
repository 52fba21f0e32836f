package baton.abi;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The compiler puts this on a method that caches its result in a field. If the method has run on a
 * borrowed copy, the runtime finds it by this number, and runs it on the original too. The hidden
 * field beside a cloneable class's cache has the same number.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.METHOD, ElementType.FIELD})
public @interface FillsCache {
  int value();
}
