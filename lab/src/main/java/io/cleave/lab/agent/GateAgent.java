package io.cleave.lab.agent;

import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Phase;
import io.cleave.server.store.TableWriter;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Runs inside a coordinator, and keeps the store's answer to a commit from it while the lab has yet to strike in the phase that
 * the commit began. To the coordinator that is a slow store. {@link Gates} is the lab's side.
 */
public final class GateAgent implements ClassFileTransformer {
    /** By name, since this class must not load it before it can rewrite it. */
    static final String WRITER = "io/cleave/server/store/TableWriter";

    /** No other commit can be made meanwhile. It is time enough for the lab to find the store again after an outage. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final Duration LOOK_EVERY = Duration.ofNanos(200_000);

    private static volatile Path folder = Path.of(Gates.FOLDER);

    GateAgent() {}

    public static void premain(String gates, Instrumentation jvm) {
        folder = Path.of(gates);
        jvm.addTransformer(new GateAgent());
    }

    public static TableWriter.Verdict afterWrite(TableWriter.Verdict verdict, Commit commit) {
        for (Change change : commit.changes()) {
            if (verdict == TableWriter.Verdict.COMMITTED && change instanceof Change.PutSplit put) {
                pass(folder, put.split().terms().key(), put.split().phase());
            }
        }
        return verdict;
    }

    static void pass(Path gates, String key, Phase phase) {
        Path gate = new Gates.Gate(key, phase).in(gates);
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (Files.exists(gate)
                && System.nanoTime() - deadline < 0
                && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(LOOK_EVERY.toNanos());
        }
    }

    @Override
    public byte @Nullable [] transform(
            @Nullable ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] code) {
        return WRITER.equals(name) ? rewrite(code) : null;
    }

    static byte[] rewrite(byte[] code) {
        ClassReader reader = new ClassReader(code);
        ClassWriter writer = new ClassWriter(reader, ClassWriter.COMPUTE_MAXS);
        reader.accept(new Rewriter(writer), 0);
        return writer.toByteArray();
    }

    private static final class Rewriter extends ClassVisitor {
        private static final String COMMIT = "Lio/cleave/core/table/Commit;";
        private static final String VERDICT = "L" + WRITER + "$Verdict;";

        Rewriter(ClassWriter writer) {
            super(Opcodes.ASM9, writer);
        }

        @Override
        public MethodVisitor visitMethod(int access, String name, String type, String signature, String[] thrown) {
            MethodVisitor method = super.visitMethod(access, name, type, signature, thrown);
            if (!name.equals("write") || !type.equals("(" + COMMIT + ")" + VERDICT)) {
                return method;
            }
            return new MethodVisitor(api, method) {
                @Override
                public void visitInsn(int code) {
                    if (code == Opcodes.ARETURN) {
                        String agent = Type.getInternalName(GateAgent.class);
                        super.visitVarInsn(Opcodes.ALOAD, 1);
                        super.visitMethodInsn(
                                Opcodes.INVOKESTATIC,
                                agent,
                                "afterWrite",
                                "(" + VERDICT + COMMIT + ")" + VERDICT,
                                false);
                    }
                    super.visitInsn(code);
                }
            };
        }
    }
}
