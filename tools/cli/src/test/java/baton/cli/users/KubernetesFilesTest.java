package baton.cli.users;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import io.kubernetes.client.openapi.JSON;
import io.kubernetes.client.openapi.models.V1NetworkPolicy;
import io.kubernetes.client.openapi.models.V1Pod;
import io.kubernetes.client.openapi.models.V1PodDisruptionBudget;
import io.kubernetes.client.openapi.models.V1Service;
import io.kubernetes.client.openapi.models.V1StatefulSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.yaml.snakeyaml.Yaml;

/** Checks the manifests with the classes that Kubernetes generates from its OpenAPI schemas. */
class KubernetesFilesTest {
  private static final Path DEPLOY = Terminal.HOME.resolve("deploy");
  private static final Map<String, Class<?>> SCHEMAS =
      Map.of(
          "v1 Pod", V1Pod.class,
          "v1 Service", V1Service.class,
          "apps/v1 StatefulSet", V1StatefulSet.class,
          "policy/v1 PodDisruptionBudget", V1PodDisruptionBudget.class,
          "networking.k8s.io/v1 NetworkPolicy", V1NetworkPolicy.class);

  @Test
  void everyManifestFitsItsSchema() throws IOException {
    try (Stream<Path> listed = Files.list(DEPLOY.resolve("kubernetes"))) {
      List<Path> files = Stream.concat(listed, Stream.of(DEPLOY.resolve("init.yaml"))).toList();

      assertThat(files).hasSizeGreaterThan(3).allSatisfy(file -> check(Files.readString(file)));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "failureThreshold, failureTreshold, failureTreshold",
    "'topologyKey: kubernetes.io/hostname', 'namespaces: []', topologyKey",
    "'replicas: 4', 'replicas: four', four"
  })
  void aMistakeIsFound(String right, String wrong, String complaint) throws IOException {
    String manifest = Files.readString(DEPLOY.resolve("kubernetes/workers.yaml"));

    assertThatThrownBy(() -> check(manifest.replace(right, wrong))).hasMessageContaining(complaint);
  }

  /** Kubernetes' rolling update of a parallel set ignores pods that are down, and the budget. */
  @ParameterizedTest
  @ValueSource(strings = {"log.yaml", "workers.yaml"})
  void noChangeOfAManifestStopsAPod(String file) throws IOException {
    assertThat(new Yaml().loadAll(Files.readString(DEPLOY.resolve("kubernetes/" + file))))
        .map(document -> new Gson().toJsonTree(document).getAsJsonObject())
        .filteredOn(json -> json.get("kind").getAsString().equals("StatefulSet"))
        .map(json -> JSON.getGson().fromJson(json, V1StatefulSet.class))
        .map(set -> set.getSpec().getUpdateStrategy().getType())
        .containsExactly("OnDelete");
  }

  @Test
  void podsAreRemovedAndReplacedOnlyWhileAllAreReady(@TempDir Path folder) throws IOException {
    String states =
        """
        w-0 old False;w-1 old True;w-2 old True
        w-0 old True;w-1 old True;w-2 old True
        w-0 old True;w-1 old True;w-2 old 2030-01-01T00:00:00ZTrue
        w-0 old True;w-1 old True;other-0 old False
        w-0 old True
        w-0 old True;w-1 new
        w-0 old True;w-1 new True
        w-0 new True;w-1 new True
        """;

    assertThat(changesToScale(folder, 3, 2, states))
        .containsExactly(
            "2 --replicas=2",
            "4 /api/v1/namespaces/shop/pods/w-1/eviction",
            "7 /api/v1/namespaces/shop/pods/w-0/eviction");
  }

  @Test
  void scalingIsOneStepAndReplacesNoPod(@TempDir Path up, @TempDir Path down) throws IOException {
    String two = "w-0 new True;w-1 new True\n";
    String four = "w-0 new True;w-1 new True;w-2 new True;w-3 new True\n";

    assertThat(changesToScale(up, 2, 4, two + four)).containsExactly("1 --replicas=4");
    assertThat(changesToScale(down, 4, 2, four + two)).containsExactly("1 --replicas=2");
  }

  /** Each line of {@code states} is what one listing of the pods gives. */
  private static List<String> changesToScale(Path folder, int from, int to, String states)
      throws IOException {
    Files.writeString(folder.resolve("states"), states);
    Files.writeString(
        folder.resolve("kubectl"),
        """
        #!/usr/bin/env bash
        case $* in
          *metadata.namespace*) echo shop ;;
          'get statefulset'*) echo "$(cat replicas),new,1,1" ;;
          'get pods'*) echo >>looks; sed -n "$(wc -l <looks)p" states | tr ';' '\\n' ;;
          scale*) echo "${5#*=}" >replicas; echo "$(wc -l <looks) $5" >>changes ;;
          create*) cat >/dev/null; echo "$(wc -l <looks) $3" >>changes ;;
        esac
        """);
    try (Terminal terminal = new Terminal(folder)) {
      Terminal.Output output =
          terminal.run(
              "chmod +x kubectl; echo %d >replicas; PATH=$PWD:$PATH UPDATE_PODS_PAUSE_SECONDS=0 timeout 60 '%s' w %d"
                  .formatted(from, DEPLOY.resolve("update-pods"), to));

      assertThat(output.status()).as(output.text()).isZero();
      return Files.readAllLines(folder.resolve("changes"));
    }
  }

  private static void check(String manifest) {
    for (Object document : new Yaml().loadAll(manifest)) {
      JsonObject json = new Gson().toJsonTree(document).getAsJsonObject();
      String kind = json.get("apiVersion").getAsString() + " " + json.get("kind").getAsString();
      assertThat(SCHEMAS).containsKey(kind);
      assertThat(JSON.getGson().fromJson(json, SCHEMAS.get(kind))).isNotNull();
    }
  }
}
