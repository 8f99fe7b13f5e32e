package io.cleave.lab;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the code to the shape that docs/architecture.md describes. */
class LayeringTest {
    private static final int LONGEST_FILE = 500;
    private static final JavaClasses SHIPPED = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.cleave");

    @Test
    void dependenciesPointDownTheListOfModules() {
        layeredArchitecture()
                .consideringOnlyDependenciesInLayers()
                .layer("lab")
                .definedBy("io.cleave.lab..")
                .layer("cli")
                .definedBy("io.cleave.cli..")
                .layer("server")
                .definedBy("io.cleave.server..")
                .layer("client")
                .definedBy("io.cleave.client..")
                .layer("core")
                .definedBy("io.cleave.core..")
                .whereLayer("lab")
                .mayNotBeAccessedByAnyLayer()
                .whereLayer("cli")
                .mayOnlyBeAccessedByLayers("lab")
                .whereLayer("server")
                .mayOnlyBeAccessedByLayers("lab", "cli")
                .whereLayer("client")
                .mayOnlyBeAccessedByLayers("lab", "cli", "server")
                .check(SHIPPED);
    }

    @Test
    void theLogsPackagesHaveAnOrderAndFewWaysIn() {
        slices().matching("io.cleave.server.log.(*)").should().beFreeOfCycles().check(SHIPPED);
        noClasses()
                .that()
                .resideOutsideOfPackage("io.cleave.server.log..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("io\\.cleave\\.server\\.log\\.\\w+\\.(?!(BookieHost|CopyReport|Retention)$).*")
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
        for (String module : List.of("core", "client", "server", "cli", "lab")) {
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
