package baton;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The names that a field, record component, enum constant or class had in earlier versions, so that
 * what was stored under them is still read. A class's old name is its binary name, such as {@code
 * shop.Cart$Line}. An entity class cannot be renamed, since its simple name is part of every key.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.TYPE})
public @interface Renamed {
  String[] value();
}
