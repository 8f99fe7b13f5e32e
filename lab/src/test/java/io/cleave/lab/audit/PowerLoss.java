package io.cleave.lab.audit;

import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.os.Programs;
import java.util.List;

/** All servers move to one ext4 volume, which is then shut down and forgets what wasn't synced. It needs root. */
final class PowerLoss {
    /** EXT4_IOC_SHUTDOWN, without a flush of the journal. */
    private static final String SHUT_DOWN = "python3 -c 'import fcntl, os, struct, sys;"
            + " fcntl.ioctl(os.open(sys.argv[1], 0), 0x8004587D, struct.pack(\"I\", 2))' $0";

    private final Stage stage;
    private final String volume;

    PowerLoss(Stage stage) {
        this.stage = stage;
        volume = stage.folder.resolve("volatile").toString();
    }

    void play() {
        List<ServerProcess> all = stage.cluster.processes();
        stage.evidence.tell("everything is killed, and moves to a volume with a volatile cache");
        kill(all);
        shell("mkdir -p $0 && truncate -s 20G $0.img && mkfs.ext4 -q -J size=32 $0.img");
        mount();
        all.forEach(process -> shell("cp -a $1 $0/$2 && find $1 -mindepth 1 -delete", process));
        shell("sync -f $0");
        all.forEach(process -> shell("mount --bind $0/$2 $1", process));
        all.forEach(ServerProcess::start);
        stage.injector.await("it serves", () -> stage.cluster.admin().status().serving());
        Workers.rest(stage.random.nextInt(8000, 14_000));

        stage.evidence.tell("the power is lost");
        kill(all);
        shell(SHUT_DOWN);
        all.forEach(process -> shell("umount $1", process));
        shell("umount $0");
        mount();
        all.forEach(process -> shell("cp -a $0/$2/. $1", process));
        shell("umount $0 && rm $0.img");
    }

    private void mount() {
        shell("mount -o loop,noinit_itable $0.img $0");
    }

    private static void kill(List<ServerProcess> all) {
        all.forEach(ServerProcess::kill);
        all.forEach(ServerProcess::awaitExit);
    }

    /** In the script, $0 is the volume. */
    private void shell(String script) {
        Programs.run(List.of("sh", "-c", script, volume), "");
    }

    /** And $1 is the process's data folder, and $2 its name. */
    private void shell(String script, ServerProcess process) {
        Programs.run(List.of("sh", "-c", script, volume, process.folder().data().toString(), process.name()), "");
    }
}
