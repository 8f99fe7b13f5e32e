package io.cleave.core.coordinator;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import net.bytebuddy.jar.asm.ClassReader;
import net.bytebuddy.jar.asm.ClassVisitor;
import net.bytebuddy.jar.asm.ClassWriter;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.jar.asm.Type;

/**
 * Loads a second copy of the core, in which every method counts its calls. Lambdas and records' accessors are methods, so
 * a visit to any node or partition counts. Unlike a time, the count is the same on every machine.
 */
public final class CallCounter extends ClassLoader {
    /** Only one thread may run the counted code. */
    public static long calls;

    CallCounter() {
        super(CallCounter.class.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("io.cleave.core.")
                || name.startsWith("io.cleave.core.proto.")
                || name.equals(CallCounter.class.getName())) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        try (InputStream in = Objects.requireNonNull(getResourceAsStream(name.replace('.', '/') + ".class"))) {
            byte[] code = counting(new ClassReader(in));
            return defineClass(name, code, 0, code.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private static byte[] counting(ClassReader original) {
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        original.accept(
                new ClassVisitor(Opcodes.ASM9, writer) {
                    @Override
                    public MethodVisitor visitMethod(
                            int access, String name, String type, String signature, String[] thrown) {
                        return new CountsOnEntry(super.visitMethod(access, name, type, signature, thrown));
                    }
                },
                0);
        return writer.toByteArray();
    }

    private static final class CountsOnEntry extends MethodVisitor {
        CountsOnEntry(MethodVisitor method) {
            super(Opcodes.ASM9, method);
        }

        @Override
        public void visitCode() {
            super.visitCode();
            String counter = Type.getInternalName(CallCounter.class);
            visitFieldInsn(Opcodes.GETSTATIC, counter, "calls", "J");
            visitInsn(Opcodes.LCONST_1);
            visitInsn(Opcodes.LADD);
            visitFieldInsn(Opcodes.PUTSTATIC, counter, "calls", "J");
        }
    }
}
