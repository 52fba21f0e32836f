package baton.compiler.code;

import baton.compiler.application.Method;
import org.objectweb.asm.Type;

/** The names of generated members, and the way back from them to what the developer wrote. */
public final class Names {
  /** Ends the name of an entity method's code, which runs behind the gate. */
  public static final String BODY = "$body";

  /** Ends the name of the splittable form of a method that the JDK may call. */
  public static final String SPLIT = "$split";

  /** An entity constructor's code, as an instance method. */
  public static final String INIT = "$init";

  /** Runs {@link #INIT} on a blank instance. */
  public static final String MAKE = "$make";

  /** The gate before {@link #MAKE}. */
  public static final String NEW = "$new";

  public static final String PACKAGE = "baton/generated/";

  private Names() {}

  /** The name that javac gave to the code which is now in a method of this name. */
  public static String written(String methodName) {
    String name = methodName.replaceFirst("(\\$body|\\$split|\\$resume[0-9]+)+$", "");
    return name.equals(INIT) ? "<init>" : name;
  }

  public static String display(Method method) {
    return display(method.owner().name, method.node().name);
  }

  /** Such as {@code Cart.add}, {@code new Cart} or {@code lambda in Cart.add}. */
  public static String display(String owner, String methodName) {
    String type = simple(owner);
    String[] parts = methodName.split("\\$");
    if (methodName.startsWith("$") || methodName.equals("<init>")) {
      return "new " + type;
    } else if (parts[0].equals("lambda") && parts.length > 1) {
      return "lambda in " + type + "." + parts[1];
    }
    return type + "." + parts[0];
  }

  /** Such as {@code shop.Cart.Line}. */
  public static String qualified(String internalName) {
    return binary(internalName).replace('$', '.');
  }

  /** Such as {@code shop.Cart$Line}, by which the class is loaded. */
  public static String binary(String internalName) {
    return internalName.replace('/', '.');
  }

  /** Such as {@code Cart.Line}. */
  public static String simple(String internalName) {
    return simple(Type.getObjectType(internalName));
  }

  public static String simple(Type type) {
    String name = type.getClassName();
    return name.substring(name.lastIndexOf('.') + 1).replace("$$", ".").replace('$', '.');
  }
}
