package io.fabricwise.cli;

import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

/** Imports run one way, between modules and between the packages inside each. */
class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("/test-classes/"))
          .withImportOption(location -> !location.contains("/io/fabricwise/fuzz/"))
          .importPackages("io.fabricwise");

  /** Above all, diagnosis and recorder never see the simulator, so they cannot know its faults. */
  @Test
  void modulesUseOnlyTheModulesBelowThem() {
    // spotless:off
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .withOptionalLayers(true)
        .ensureAllClassesAreContainedInArchitecture()
        .layer("model").definedBy("io.fabricwise.model..", "io.fabricwise.wire..")
        .layer("client").definedBy("io.fabricwise.client..")
        .layer("agent").definedBy("io.fabricwise.agent..")
        .layer("rules").definedBy("io.fabricwise.rules..")
        .layer("diagnosis").definedBy("io.fabricwise.diagnosis..")
        .layer("recorder").definedBy("io.fabricwise.recorder..")
        .layer("simulator").definedBy("io.fabricwise.simulator..")
        .layer("adapters").definedBy("io.fabricwise.adapters..")
        .layer("example").definedBy("io.fabricwise.example..")
        .layer("cli").definedBy("io.fabricwise.cli..")
        .whereLayer("model").mayNotAccessAnyLayer()
        .whereLayer("client").mayOnlyAccessLayers("model")
        .whereLayer("agent").mayOnlyAccessLayers("model", "client")
        .whereLayer("rules").mayOnlyAccessLayers("model")
        .whereLayer("diagnosis").mayOnlyAccessLayers("model", "rules")
        .whereLayer("recorder").mayOnlyAccessLayers("model", "client", "rules", "diagnosis")
        .whereLayer("simulator").mayOnlyAccessLayers("model", "client", "agent", "rules")
        .whereLayer("adapters").mayOnlyAccessLayers("model", "client", "agent", "rules")
        .whereLayer("example").mayOnlyAccessLayers("model", "client", "agent")
        .whereLayer("example").mayNotBeAccessedByAnyLayer()
        .whereLayer("cli").mayNotBeAccessedByAnyLayer()
        .check(PRODUCT);
    // spotless:on
  }

  @Test
  void packagesFormNoCycles() {
    slices()
        .matching("io.fabricwise.(**)")
        .should()
        .beFreeOfCycles()
        .allowEmptyShould(true)
        .check(PRODUCT);
  }
}
