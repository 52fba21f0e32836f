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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  private static void check(String manifest) {
    for (Object document : new Yaml().loadAll(manifest)) {
      JsonObject json = new Gson().toJsonTree(document).getAsJsonObject();
      String kind = json.get("apiVersion").getAsString() + " " + json.get("kind").getAsString();
      assertThat(SCHEMAS).containsKey(kind);
      assertThat(JSON.getGson().fromJson(json, SCHEMAS.get(kind))).isNotNull();
    }
  }
}
