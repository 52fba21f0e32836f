package baton.cli.remote;

import baton.client.Call;
import baton.command.UsageException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The words of a command line that name a workflow and its arguments. */
final class WorkflowParameters {
  private static final Pattern WORKFLOW =
      Pattern.compile("([^/.]+)(?:/(.*))?[/.]([^/.]+)", Pattern.DOTALL);

  @Parameters(
      index = "0",
      paramLabel = "WORKFLOW",
      description = "Class.method, or Class/key.method for a method of an entity.")
  String workflow;

  @Parameters(
      index = "1..*",
      paramLabel = "ARGUMENT",
      description = "A JSON value. Whatever is not JSON is taken as a string.")
  List<String> arguments = new ArrayList<>();

  /** Or an argument such as "-hello" would be taken for -h, and nothing would be sent. */
  @Spec(Spec.Target.MIXEE)
  void setCommand(CommandSpec command) {
    command.parser().posixClusteredShortOptionsAllowed(false);
  }

  Call<JsonNode> parseCall() {
    Matcher name = WORKFLOW.matcher(workflow);
    if (!name.matches()) {
      throw new UsageException("Name the workflow as Class.method or Class/key.method.");
    }
    return Call.named(name.group(1), name.group(2), name.group(3), ArgumentText.of(arguments));
  }
}
