package io.cleave.lab.agent;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.ProtectionDomain;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Runs inside a server, and puts a wait before each sync that its Java code makes, ZooKeeper's and BookKeeper's included.
 * It uses nothing of Cleave's, so it fits the servers of any commit. {@link SlowSyncs} is the lab's side.
 */
public final class SlowSyncAgent implements ClassFileTransformer {
    /** In the process's working folder: the delay in nanoseconds, as eight bytes. */
    static final String FILE = "sync-delay";

    private static final Map<String, String> SYNCS = Map.of(
            "java/nio/channels/FileChannel", "force",
            "java/nio/MappedByteBuffer", "force",
            "java/io/FileDescriptor", "sync");

    /** Mapped, so that a sync that isn't delayed costs no system call more. */
    private static final class Delay {
        static final ByteBuffer NANOS = map(Path.of(FILE));
    }

    private SlowSyncAgent() {}

    public static void premain(@Nullable String unused, Instrumentation jvm) {
        beforeSync();
        jvm.addTransformer(new SlowSyncAgent());
    }

    public static void beforeSync() {
        try {
            TimeUnit.NANOSECONDS.sleep(Delay.NANOS.getLong(0));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    static ByteBuffer map(Path file) {
        try (FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The JDK's own classes couldn't see this one. */
    @Override
    public byte @Nullable [] transform(
            @Nullable ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] code) {
        if (!ClassLoader.getSystemClassLoader().equals(loader) || !maySync(code)) {
            return null;
        }
        ClassReader reader = new ClassReader(code);
        ClassWriter writer = new ClassWriter(reader, 0);
        reader.accept(new Rewriter(writer), 0);
        return writer.toByteArray();
    }

    private static boolean maySync(byte[] code) {
        String text = new String(code, StandardCharsets.ISO_8859_1);
        for (String owner : SYNCS.keySet()) {
            if (text.contains(owner)) {
                return true;
            }
        }
        return false;
    }

    private static final class Rewriter extends ClassVisitor {
        Rewriter(ClassWriter writer) {
            super(Opcodes.ASM9, writer);
        }

        @Override
        public MethodVisitor visitMethod(int access, String name, String type, String signature, String[] thrown) {
            return new MethodVisitor(api, super.visitMethod(access, name, type, signature, thrown)) {
                @Override
                public void visitMethodInsn(int code, String owner, String method, String takes, boolean onInterface) {
                    if (method.equals(SYNCS.get(owner))) {
                        String agent = Type.getInternalName(SlowSyncAgent.class);
                        super.visitMethodInsn(Opcodes.INVOKESTATIC, agent, "beforeSync", "()V", false);
                    }
                    super.visitMethodInsn(code, owner, method, takes, onInterface);
                }
            };
        }
    }
}
