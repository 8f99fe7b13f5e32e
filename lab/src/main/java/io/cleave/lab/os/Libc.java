package io.cleave.lab.os;

import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import com.sun.jna.Platform;

/** The few system calls that Java 17 has no way to make. Each returns -1 if it fails. */
public final class Libc {
    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    private Libc() {}

    static native int kill(int pid, int signal);

    public static native int open(String path, int flags);

    public static native int ioctl(int fd, NativeLong request, byte[] argument);

    public static native NativeLong read(int fd, byte[] into, NativeLong length);

    public static native NativeLong write(int fd, byte[] from, NativeLong length);
}
