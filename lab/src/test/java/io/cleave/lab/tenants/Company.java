package io.cleave.lab.tenants;

import io.cleave.lab.Needs;
import io.cleave.lab.os.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A company's certificate authority, run with openssl. A holder's files are {@code NAME.key} and {@code NAME.crt}. */
record Company(Path folder) {
    private static final String ON_A_CURVE = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";

    static Company found(Path folder) throws IOException {
        Company company = new Company(Files.createDirectories(folder));
        Files.writeString(folder.resolve("index"), "");
        Files.writeString(
                folder.resolve("ca.cnf"),
                "[ca]\ndefault_ca=own\n[own]\ndatabase=%s/index\ndefault_md=sha256\ndefault_crl_days=1\n"
                        .formatted(folder));
        company.openssl(
                "req -x509 %s -keyout @ca.key -out @ca.crt -subj /CN=%s".formatted(ON_A_CURVE, folder.getFileName()));
        company.publishRevocations();
        return company;
    }

    Path authority() {
        return certificate("ca");
    }

    Path revocations() {
        return folder.resolve("revoked.crl");
    }

    Path key(String name) {
        return folder.resolve(name + ".key");
    }

    Path certificate(String name) {
        return folder.resolve(name + ".crt");
    }

    /** With the subject {@code CN=NAME,O=Acme}, for this machine and for any host under {@code cleave.test}. */
    Company issue(String name) {
        return issue(name, ON_A_CURVE);
    }

    Company issueWithRsa(String name) {
        return issue(name, "-newkey rsa:2048 -nodes");
    }

    void revoke(String name) {
        openssl("ca -config @ca.cnf -cert @ca.crt -keyfile @ca.key -revoke @%s.crt".formatted(name));
        publishRevocations();
    }

    /** @param arguments with spaces between them, and an @ for the folder */
    void openssl(String arguments) {
        List<String> command = new ArrayList<>(List.of(Needs.program("openssl", "openssl")));
        for (String word : arguments.split(" ", -1)) {
            command.add(word.replace("@", folder + "/"));
        }
        Programs.run(command, "");
    }

    private Company issue(String name, String newKey) {
        openssl(("req -x509 -CA @ca.crt -CAkey @ca.key %2$s -keyout @%1$s.key -out @%1$s.crt -subj /O=Acme/CN=%1$s"
                        + " -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:*.cleave.test,IP:127.0.0.1")
                .formatted(name, newKey));
        return this;
    }

    private void publishRevocations() {
        openssl("ca -config @ca.cnf -cert @ca.crt -keyfile @ca.key -gencrl -out @revoked.crl");
    }
}
