package baton.command;

import baton.command.output.JsonLogProvider;
import baton.engine.cluster.port.FatalException;
import baton.server.names.ProcessResolver;
import baton.server.net.Address;
import baton.server.output.ProcessOutput;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Runs a command, and turns every foreseeable failure into one sentence. */
public final class Launcher {
  public static final String VERSION = "baton 0.4.0";
  public static final int FAILED = 1;
  public static final int MISUSED = 2;

  /** What the JVM puts in an argument for bytes that it cannot decode. */
  private static final String UNDECODED = Character.toString(0xFFFD);

  /**
   * Each changes what some of the JDK's methods give, so a replay without it would differ. The
   * values are the defaults, with which {@code common.options} overrides the environment.
   */
  private static final Map<String, String> PROPERTIES_THAT_CHANGE_RESULTS =
      Map.of(
          "java.locale.providers", "CLDR",
          "java.locale.useOldISOCodes", "false",
          "java.time.zone.DefaultZoneRulesProvider", "",
          "java.util.Arrays.useLegacyMergeSort", "false",
          "java.util.currency.data", "");

  private static final Set<String> COMMANDS_THAT_RUN_REQUESTS = Set.of("dev", "export", "worker");

  private static final Set<String> COMMANDS_THAT_SERVE = Set.of("dev", "log", "worker");

  private Launcher() {}

  /** Sets up the process, runs the command, and exits with its status. */
  public static void run(Supplier<CommandLine> command, String[] arguments) {
    // Applications may format with the default locale and zone, so every worker has the same ones.
    Locale.setDefault(Locale.US);
    TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
    ProcessResolver.install();
    problemWithProcess(arguments)
        .ifPresent(
            problem -> {
              System.err.println("baton: " + problem);
              System.exit(MISUSED);
            });
    String logFormat = System.getenv().getOrDefault("BATON_LOG_FORMAT", "");
    if (logFormat.equals("json")) {
      JsonLogProvider.install();
    } else if (!logFormat.isEmpty() && !logFormat.equals("text")) {
      System.err.println("BATON_LOG_FORMAT must be text or json.");
      System.exit(MISUSED);
    }
    if (arguments.length > 0 && COMMANDS_THAT_SERVE.contains(arguments[0])) {
      ProcessOutput.queue();
    }
    // Programs read the JSON that commands print, and a shell with no locale would give them ASCII.
    PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    System.exit(
        command.get().setOut(new PrintWriter(new ControlEscaper(out), true)).execute(arguments));
  }

  private static Optional<String> problemWithProcess(String[] arguments) {
    boolean runsRequests =
        arguments.length > 0 && COMMANDS_THAT_RUN_REQUESTS.contains(arguments[0]);
    if (!Charset.defaultCharset().equals(StandardCharsets.UTF_8)) {
      return Optional.of("Results depend on the default charset; leave file.encoding at UTF-8.");
    } else if (!System.lineSeparator().equals("\n")) {
      return Optional.of("Results depend on the line separator; leave line.separator unset.");
    } else if (PROPERTIES_THAT_CHANGE_RESULTS.entrySet().stream()
            .filter(
                each -> !each.getValue().equals(System.getProperty(each.getKey(), each.getValue())))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(null)
        instanceof String name) {
      return Optional.of("Results depend on " + name + "; leave it unset.");
    } else if (!explainsNullPointers()) {
      return Optional.of(
          "Results depend on the messages of null pointers; leave ShowCodeDetailsInExceptionMessages and StackTraceInThrowable on.");
    } else if (runsRequests && isOn("OmitStackTraceInFastThrow")) {
      return Optional.of(
          "Results depend on the messages of exceptions; leave OmitStackTraceInFastThrow off.");
    } else if (runsRequests && (isOn("DisableExplicitGC") || isOn("ExplicitGCInvokesConcurrent"))) {
      return Optional.of(
          "Only a full collection finds a request that fills the heap; leave out -XX:+DisableExplicitGC and -XX:+ExplicitGCInvokesConcurrent.");
    } else if (Stream.of(arguments).anyMatch(argument -> argument.contains(UNDECODED))) {
      return Optional.of(
          "An argument is not valid text in this locale; set LC_ALL, or use JSON's escapes.");
    }
    return Optional.empty();
  }

  /** Asking the JVM for a flag slows a short command. */
  private static boolean isOn(String flag) {
    HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return Boolean.parseBoolean(jvm.getVMOption(flag).getValue());
  }

  /** Trying it is far quicker than asking the JVM for its flags. */
  private static boolean explainsNullPointers() {
    try {
      int[][] rows = new int[1][];
      return rows[0].length == 0;
    } catch (NullPointerException expected) {
      return expected.getMessage() != null;
    }
  }

  /** Gives an annotated command the converters and the error messages that all share. */
  public static CommandLine commandLine(Object command, Class<?>... subcommands) {
    CommandLine line = new CommandLine(command);
    Stream.of(subcommands).forEach(line::addSubcommand);
    return line.registerConverter(Address.class, Flags::address)
        .registerConverter(Path.class, Flags::convertPath)
        .setColorScheme(CommandLine.Help.defaultColorScheme(CommandLine.Help.Ansi.OFF))
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionStrategy(Launcher::execute)
        .setParameterExceptionHandler(Launcher::misused)
        .setExecutionExceptionHandler(Launcher::failed);
  }

  /** A {@link PrintWriter} swallows its errors, and output that was lost is no success. */
  private static int execute(ParseResult parsed) {
    CommandLine command = parsed.asCommandLineList().getLast();
    int status;
    try {
      status = new CommandLine.RunLast().execute(parsed);
    } catch (UnsatisfiedLinkError failure) {
      throw new CommandLine.ExecutionException(command, "", NativeLibraries.explain(failure));
    }
    if (status == 0 && command.getOut().checkError()) {
      command.getErr().println("baton: Cannot write the output, so it is incomplete.");
      return FAILED;
    }
    return status;
  }

  private static int misused(ParameterException problem, String[] arguments) {
    CommandLine command = problem.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    command
        .getErr()
        .printf(
            "baton: %s (see `%s --help`).%n", ControlEscaper.escape(problem.getMessage()), name);
    return MISUSED;
  }

  /** Anything but a mistake or a file problem is a bug in Baton, and keeps its stack trace. */
  private static int failed(Exception problem, CommandLine command, ParseResult parsed)
      throws Exception {
    String sentence =
        switch (problem) {
          case UsageException usageError -> usageError.getMessage();
          case FatalException fatal -> fatal.getMessage();
          case UncheckedIOException wrapped -> describe(wrapped.getCause());
          case IOException file -> describe(file);
          default -> throw problem;
        };
    command.getErr().println("baton: " + ControlEscaper.escape(String.valueOf(sentence)));
    return FAILED;
  }

  private static String describe(IOException problem) {
    return switch (problem) {
      case NoSuchFileException missing -> missing.getFile() + " does not exist.";
      case AccessDeniedException denied -> "No permission to use " + denied.getFile() + ".";
      case NotDirectoryException file -> file.getFile() + " is not a folder.";
      case FileAlreadyExistsException file -> file.getFile() + " is in the way of a folder.";
      default -> problem.getMessage() == null ? problem.toString() : problem.getMessage();
    };
  }
}
