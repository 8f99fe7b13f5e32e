import java.io.IOException;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;

/** Writes one entry of the store over and over, through each member that the arguments name, and records the versions. */
public final class Register {
    private static final String PATH = "/register";

    private Register() {}

    public static void main(String[] members) throws IOException {
        Events events = new Events("register");
        for (String member : members) {
            new Thread(() -> keepWriting(member, events)).start();
        }
    }

    private static void keepWriting(String member, Events events) {
        while (true) {
            try (ZooKeeper store = new ZooKeeper(member, 4000, event -> {})) {
                if (store.exists(PATH, false) == null) {
                    store.create(PATH, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
                }
                while (true) {
                    double t0 = Events.now();
                    events.log("written", "by", member, "t0", t0, "version", store.setData(PATH, new byte[0], -1).getVersion());
                    Thread.sleep(20);
                }
            } catch (IOException | KeeperException | InterruptedException e) {
                events.log("refused", "by", member, "why", e);
            }
        }
    }
}
