import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.SocketFactory;
import org.json.JSONObject;
import org.tidewater.node.Alarm;
import org.tidewater.node.Desk;
import org.tidewater.node.Node;

/** NodeTest PROGRAM FOLDER: the app's package {@code node} on a plain JVM, with real nodes on loopback. */
public final class NodeTest {
    /** Only there to end a test that hangs. */
    private static final long PATIENCE_NS = 300_000_000_000L;

    private static final List<Phone> PHONES = new ArrayList<>();
    private static String program;
    private static Path folder;

    private NodeTest() {}

    private static final class Phone implements Node.Listener {
        final List<String> heard = new CopyOnWriteArrayList<>();
        final File data;
        Node node;
        volatile Alarm ringing;

        Phone() throws IOException {
            data = Files.createTempDirectory(folder, "phone").resolve("node").toFile();
            PHONES.add(this);
        }

        Phone switchOn() {
            List<String> flags = new ArrayList<>(Node.PHONE_FLAGS);
            Collections.replaceAll(flags, "warn", "warn,tidewater::interfaces=debug");
            flags.addAll(List.of("--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--no-discovery"));
            node = new Node(new File(program), data, flags, 50, this);
            node.start();
            return this;
        }

        static Phone started() throws Exception {
            return new Phone().switchOn().hears("started", 1);
        }

        static Phone called(String name) throws Exception {
            Phone phone = started();
            phone.run("name", name);
            return phone;
        }

        @Override
        public void started(String link) {
            heard.add(link.matches("http://\\w+\\.localhost:\\d+/#token=.+") ? "started" : link);
        }

        @Override
        public void stopped(String reason) {
            heard.add("stopped " + reason);
        }

        @Override
        public void ring(Alarm alarm) {
            ringing = alarm;
            heard.add(("ring " + alarm.kind + " " + alarm.text).trim());
        }

        @Override
        public void quiet() {
            heard.add("quiet");
        }

        @Override
        public void chime(Alarm alarm) {
            heard.add("chime " + alarm.kind + " " + alarm.text);
        }

        long count(String start) {
            return heard.stream().filter(it -> it.startsWith(start)).count();
        }

        Phone hears(String start, long times) throws Exception {
            eventually("it hears " + times + " of: " + start, () -> count(start) >= times);
            return this;
        }

        String run(String... words) throws Exception {
            List<String> command = new ArrayList<>(List.of(program, "--data", data.getPath()));
            command.addAll(List.of(words));
            Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
            String out = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).trim();
            check(process.waitFor() == 0, command + " works: " + out);
            return out;
        }

        JSONObject endpoint() throws Exception {
            return new JSONObject(Files.readString(data.toPath().resolve("api.json")));
        }

        ProcessHandle process() throws Exception {
            return ProcessHandle.of(endpoint().getLong("pid")).orElseThrow();
        }

        JSONObject post(String path, JSONObject body) throws Exception {
            URI uri = URI.create(endpoint().getString("url") + path);
            HttpURLConnection call = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            call.setRequestProperty("Authorization", "Bearer " + endpoint().getString("token"));
            call.setRequestProperty("Content-Type", "application/json");
            call.setDoOutput(true);
            call.getOutputStream().write(body.toString().getBytes(StandardCharsets.UTF_8));
            return new JSONObject(new String(call.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
        }

        void shows(String text, String... command) throws Exception {
            eventually("it shows " + text, () -> run(command).contains(text));
        }

        void logs(String text) throws Exception {
            eventually("its log has " + text, () -> Files.readString(Path.of(data + ".log")).contains(text));
        }
    }

    private static void check(boolean holds, String what) {
        if (!holds) throw new AssertionError("it is not so that " + what);
    }

    private static void eventually(String what, Callable<Boolean> holds) throws Exception {
        for (long began = System.nanoTime(); !holds.call(); Thread.sleep(50)) {
            check(System.nanoTime() - began < PATIENCE_NS, what);
        }
    }

    /** Gives a phone that has been invited to River by the one that it is given. */
    private static Phone invitedBy(Phone base) throws Exception {
        Phone boat = Phone.called("Boat");
        base.run("group", "create", "River");
        base.run("group", "add", "River", boat.run("card"));
        boat.shows("River", "group", "list");
        return boat;
    }

    static void anOrderRingsUntilItIsTappedAndChatDoesNot() throws Exception {
        Phone base = Phone.called("Base");
        Phone boat = invitedBy(base);
        boat.run("group", "accept", "River");
        base.run("send", "River", "Lunch is at one");
        base.run("send", "River", "Evacuate", "--acknowledge", "everyone");
        boat.hears("ring order Evacuate", 3);
        check(boat.ringing.senderName.equals("Base") && boat.ringing.groupName.equals("River"), "it says who and where");
        boat.node.silence(boat.ringing.id);
        boat.hears("quiet", 1);
        base.run("send", "River", "Fire", "--urgent");
        boat.hears("ring urgent Fire", 1);
        check(boat.heard.get(boat.heard.indexOf("quiet") + 1).equals("ring urgent Fire"), "the tapped one has stopped");
        check(boat.heard.stream().noneMatch(it -> it.contains("Lunch")), "chat is silent");
        check(base.heard.equals(List.of("started")), "its sender hears nothing");
    }

    static void aPrivateMessageChimesOnceAlsoAcrossARestart() throws Exception {
        Phone base = Phone.called("Base");
        Phone boat = invitedBy(base);
        boat.run("group", "accept", "River");
        String direct = new JSONObject(base.run("direct", "Boat", "--json")).getString("id");
        boat.shows(direct, "group", "list", "--json");
        boat.run("group", "accept", direct);
        base.run("send", direct, "One");
        boat.hears("chime private One", 1);
        boat.process().destroyForcibly();
        boat.hears("started", 2);
        base.run("send", direct, "Two");
        boat.hears("chime private Two", 1);
        check(boat.count("chime") == 2 && boat.count("ring") == 0, "each has chimed once");
    }

    /** As Android's killer of child processes would. */
    static void aKilledNodeComesBackAndRingsForWhatItMissed() throws Exception {
        Phone base = Phone.called("Base");
        Phone boat = invitedBy(base);
        boat.run("group", "accept", "River");
        boat.process().destroyForcibly();
        base.run("send", "River", "While you were dead", "--urgent");
        boat.hears("stopped", 1).hears("started", 2).hears("ring urgent While you were dead", 1);
        boat.process().destroyForcibly();
        boat.hears("started", 3);
        boat.hears("ring", boat.count("ring") + 2);
        check(boat.count("quiet") == 0, "it has rung on while the node was down");
    }

    static void aNodeThatOutlivedItsServiceIsReplaced() throws Exception {
        Phone phone = new Phone();
        List<String> command = List.of(
                program, "node", "--data", phone.data.getPath(), "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--no-discovery");
        Process orphan = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
        check(orphan.getInputStream().read() > 0, "it has started");
        phone.switchOn().hears("started", 1);
        check(orphan.waitFor() == 0, "the old one has stopped cleanly");
    }

    static void aNodeThatCannotStartSaysWhyAndIsTriedAgain() throws Exception {
        Phone phone = new Phone();
        Path settings = Files.createDirectory(phone.data.toPath()).resolve("config.toml");
        Files.writeString(settings, "lisen = 1");
        phone.switchOn().hears("stopped", 2);
        check(phone.heard.get(0).contains("lisen"), "the reason names the mistake");
        Files.delete(settings);
        phone.hears("started", 1);
    }

    static void theEndStopsTheNodeCleanlyAndTheRinging() throws Exception {
        Phone phone = Phone.started();
        ProcessHandle process = phone.process();
        phone.node.tryAlarm(0);
        phone.hears("ring trial", 1).node.end();
        process.onExit().get();
        check(!new File(phone.data, "api.json").exists(), "it has cleaned up, and so was not killed");
        check(phone.heard.get(phone.heard.size() - 1).equals("quiet"), "it is quiet");
    }

    static void theTrialRepeatsAndGivesWayToARealAlarm() throws Exception {
        Phone base = Phone.called("Base");
        Phone boat = invitedBy(base);
        boat.run("group", "accept", "River");
        boat.node.tryAlarm(100);
        boat.hears("ring trial", 2);
        base.run("send", "River", "Fire", "--urgent");
        boat.hears("ring urgent Fire", 1).node.silence(Alarm.TRIAL);
        boat.hears("ring urgent Fire", boat.count("ring urgent") + 2);
        check(boat.count("quiet") == 0, "ending the trial has left the real one");
    }

    static void theNodeIsToldItsAccessPointAlsoAfterARestart() throws Exception {
        Phone phone = Phone.started();
        phone.node.join("02:00:5e:10:00:01");
        phone.logs("access_point=Some([2, 0, 94, 16, 0, 1])");
        phone.process().destroyForcibly();
        phone.hears("started", 2).logs("access_point=Some([2, 0, 94, 16, 0, 1])");
        phone.node.join("02:00:00:00:00:00");
        phone.logs("access_point=None");
    }

    private static String offerAt(Phone desk) throws Exception {
        desk.run("group", "create", "Boats");
        desk.run("desk", "open", "--address", "127.0.0.1:0");
        JSONObject recruit = new JSONObject("{\"name\":\"Ana Peña\",\"groups\":[\"Boats\"]}");
        String link = desk.post("/v1/desk/enrolments", recruit).getString("link");
        eventually("the desk answers", () -> isAnswered(link));
        return link;
    }

    private static JSONObject ask(String link, JSONObject application) throws Exception {
        return new JSONObject(new Desk(link).ask(application.toString(), SocketFactory.getDefault()));
    }

    private static boolean isAnswered(String link) throws Exception {
        try {
            return ask(link, new JSONObject()) != null;
        } catch (IOException unreached) {
            return false;
        }
    }

    /** The steps are those of web/js/desk/enrol.js. */
    static void aDesksCodeGivesANameAndGroupsToOnePhone() throws Exception {
        Phone desk = Phone.called("Desk");
        Phone phone = Phone.started();
        String link = offerAt(desk);
        check(ask(link, new JSONObject()).getString("name").equals("Ana Peña"), "the desk says whom it is for");
        JSONObject admission = ask(link, new JSONObject().put("card", phone.run("card"))).getJSONObject("admission");
        String card = phone.post("/v1/me/admission", admission).getString("card");
        ask(link, new JSONObject().put("card", card).put("is_admitted", true));
        phone.shows("Boats", "group", "list");
        desk.run("send", "Boats", "Welcome", "--urgent");
        phone.hears("ring urgent Welcome", 1);
        JSONObject refusal = ask(link, new JSONObject().put("card", desk.run("card")));
        check(refusal.getString("error").equals("desk_code_taken"), "the desk's refusal is passed on");
    }

    static void aCodeIsSentOnlyToTheCertificateThatItNames() throws Exception {
        String link = offerAt(Phone.called("Desk"));
        int dot = link.lastIndexOf('.') + 1;
        byte[] directions = Base64.getUrlDecoder().decode(link.substring(dot));
        directions[15] ^= 1;
        String other = link.substring(0, dot) + Base64.getUrlEncoder().withoutPadding().encodeToString(directions);
        check(!isAnswered(other), "another certificate is refused");
        for (String bad : List.of("", "tidewater:card", link.substring(0, dot + 9), link.replace("https", "http"))) {
            try {
                throw new AssertionError("it takes " + bad + " for " + new Desk(bad));
            } catch (IllegalArgumentException refused) {
                // As it should.
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        program = arguments[0];
        folder = Path.of(arguments[1]);
        boolean hasFailed = false;
        for (Method test : NodeTest.class.getDeclaredMethods()) {
            if (test.getModifiers() != Modifier.STATIC) continue;
            try {
                test.invoke(null);
                System.out.println("ok " + test.getName());
            } catch (InvocationTargetException failure) {
                hasFailed = true;
                System.out.println("FAILED " + test.getName());
                failure.getCause().printStackTrace();
                PHONES.forEach(it -> System.out.println(it.heard.stream().distinct().toList()));
            }
            PHONES.stream().filter(it -> it.node != null).forEach(it -> it.node.end());
            PHONES.clear();
        }
        ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
        System.exit(hasFailed ? 1 : 0);
    }
}
