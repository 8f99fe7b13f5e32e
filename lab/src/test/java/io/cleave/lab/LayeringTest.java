package io.cleave.lab;

import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the code to the shape that docs/internals/code-map.md describes. */
class LayeringTest {
    private static final List<String> MODULES = List.of("core", "common", "client", "server", "gateway", "cli", "lab");
    private static final int LONGEST_FILE = 500;
    private static final JavaClasses SHIPPED = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("io.cleave");

    @Test
    void dependenciesPointDownTheListOfModules() {
        LayeredArchitecture modules = layeredArchitecture().consideringOnlyDependenciesInLayers();
        for (String module : MODULES) {
            modules = modules.layer(module).definedBy("io.cleave." + module + "..");
        }
        modules.whereLayer("core")
                .mayNotAccessAnyLayer()
                .whereLayer("common")
                .mayOnlyAccessLayers("core")
                .whereLayer("client")
                .mayOnlyAccessLayers("common", "core")
                .whereLayer("server")
                .mayOnlyAccessLayers("common", "core")
                .whereLayer("gateway")
                .mayOnlyAccessLayers("server", "client", "common", "core")
                .whereLayer("lab")
                .mayNotBeAccessedByAnyLayer()
                .check(SHIPPED);
    }

    /** The exceptions are entry points that build the implementations of their own package's types. */
    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.cleave.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(
                        nameMatching(".*\\.(CleaveClient|LiveTail|LogEngine)"), DescribedPredicate.alwaysTrue())
                .check(SHIPPED);
    }

    @Test
    void onlyTheGatewayAndTheLabUseTheClientsInternals() {
        noClasses()
                .that()
                .resideOutsideOfPackages("io.cleave.client..", "io.cleave.gateway..", "io.cleave.lab..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.cleave.client.internal..")
                .check(SHIPPED);
    }

    /** The lab looks a log's copies up, to strike one. */
    @Test
    void theLogHasFewWaysIn() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.cleave.server.log..")
                .and()
                .doNotHaveFullyQualifiedName("io.cleave.lab.run.HotTargets")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("io\\.cleave\\.server\\.log\\.\\w+\\.(?!(CopyReport|ExpiryForecast)$).*")
                .check(SHIPPED);
    }

    /** The session itself only makes empty folders, and a write that is meant to fail. */
    @Test
    void everyWriteToTheStoreGoesThroughAFence() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.cleave.lab..")
                .and()
                .haveNameNotMatching(".*\\.store\\.(Fence|StoreSession)")
                .should()
                .callCodeUnitWhere(DescribedPredicate.<JavaCodeUnitAccess<?>>describe(
                        "it writes to ZooKeeper",
                        call -> call.getTarget()
                                .getFullName()
                                .matches("org\\.apache\\.zookeeper\\.(ZooKeeper|ZKUtil)"
                                        + "\\.(create|delete|set|multi|transaction).*")))
                .check(SHIPPED);
    }

    @Test
    void coreHasNoSocketsFilesOrThreads() {
        noClasses()
                .that()
                .resideInAPackage("io.cleave.core..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.net..",
                        "java.nio.channels..",
                        "java.nio.file..",
                        "java.util.concurrent.locks..",
                        "io.netty..",
                        "org.apache..")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching(
                        "java\\.(io\\.\\w*File\\w*|lang\\.(Thread|Process\\w*)|util\\.Timer|util\\.concurrent\\.(Executors|\\w*ExecutorService|\\w*Pool\\w*))")
                .check(SHIPPED);
    }

    /** A process that nobody scrapes then loads none of the client. */
    @Test
    void oneClassUsesThePrometheusClient() {
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.PrometheusText(\\$.*)?")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.prometheus..")
                .check(SHIPPED);
    }

    @Test
    void coreHasNoClocksOrUnseededRandomness() {
        Pattern forbidden = Pattern.compile(String.join(
                "|",
                "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(.*",
                "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
                "java\\.lang\\.Math\\.random\\(\\)",
                "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
                "java\\.util\\.UUID\\.randomUUID\\(\\)",
                ".*\\.(ThreadLocalRandom|SecureRandom)\\..*"));
        noClasses()
                .that()
                .resideInAPackage("io.cleave.core..")
                .should()
                .callCodeUnitWhere(DescribedPredicate.<JavaCodeUnitAccess<?>>describe(
                        "it reads a clock or draws an unseeded number",
                        call -> forbidden
                                .matcher(call.getTarget().getFullName())
                                .matches()))
                .check(SHIPPED);
    }

    @Test
    void noFileIsTooLongToRead() throws IOException {
        for (String module : MODULES) {
            try (Stream<Path> tree = Files.walk(Path.of("..", module, "src"))) {
                for (Path file :
                        tree.filter(path -> path.toString().endsWith(".java")).toList()) {
                    assertThat(Files.readAllLines(file).size())
                            .as("lines in %s", file)
                            .isLessThanOrEqualTo(LONGEST_FILE);
                }
            }
        }
    }
}
