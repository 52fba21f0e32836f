package baton.cli.effects;

import baton.command.UsageException;
import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Reads a flag of the form CLASS=VALUE. A second value for one class never drops the first. */
public final class ClassValues implements IParameterConsumer {
  @Override
  public void consumeParameters(Stack<String> words, ArgSpec option, CommandSpec command) {
    String flag = ((OptionSpec) option).longestName();
    String[] pair = words.isEmpty() ? new String[0] : words.pop().split("=", 2);
    try {
      if (pair.length < 2 || pair[0].startsWith("-")) {
        throw new UsageException(flag + " needs " + option.paramLabel() + ".");
      }
      option
          .<Map<String, String>>getValue()
          .merge(pair[0], pair[1], (first, second) -> combine(flag + " " + pair[0], first, second));
    } catch (UsageException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
  }

  /**
   * Lists of statuses add up. No complaint quotes a value, since a URL may hold a secret.
   *
   * @param setting the flag, and after a space the class, if it takes one
   * @throws UsageException if only one of the values could count
   */
  public static String combine(String setting, String first, String second) {
    if (first.equals(second)) {
      return first;
    } else if (setting.startsWith(EffectOptions.ANSWERS + " ")) {
      return first + "," + second;
    }
    throw new UsageException(setting + " is given twice, with different values; give it once.");
  }
}
