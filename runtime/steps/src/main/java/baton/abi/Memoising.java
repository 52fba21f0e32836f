package baton.abi;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The compiler puts this on the getter of a lazy value: a method without parameters that is the
 * only one to assign its object's fields. Statics may not change during requests, so if a static
 * holds such an object, the method is called while the application loads.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Memoising {}
