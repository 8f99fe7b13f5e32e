package io.cleave.lab.os;

import com.sun.jna.Platform;

/** Sent by a system call: starting kill(1) would take longer than a cutover lasts. */
public enum Signal {
    /** Does nothing, but loads all that the others need. */
    NONE(0),
    KILL(9),
    TERMINATE(15),
    STOP(Platform.isMac() ? 17 : 19),
    CONTINUE(Platform.isMac() ? 19 : 18);

    private final int number;

    Signal(int number) {
        this.number = number;
    }

    /** False if the process is gone. */
    public boolean send(long pid) {
        return Libc.kill((int) pid, number) == 0;
    }
}
