# Trying alarms, SOS and admins as a relief team would

A model that wrote none of it tried 0.4.0 from the manual, on real processes on loopback, with the command line, the API, and Chromium as a touch screen of 360 by 720.
The program was a debug build of 4c18116d with one unmerged change to the link. Splits were made by a relay that drops datagrams. Each bug was seen in at least two runs.

## What failed

All are [fixed](bugs/bug-a-second-call-for-help-was-swallowed.md).

| ID | what |
|---|---|
| I680 | A second call is swallowed by a closing of the first that the caller has not heard |
| I681 | An SOS stays out of groups that its caller gets later |
| I682 | An SOS that nobody has heard leaves its caller's list, after a copy of the folder or a removal |
| I683 | The app hides a caller's own SOS behind one that rings |
| I684 | "Reached" counts someone to whom the group is a request |
| I685 | Held sideways, "Latest" covers the SOS button |
| I686 | What is urgent and was sent while a disk was being replaced never rings |

These look intended and are not filed, but may surprise a team. The last three were seen once:

- An SOS that is raised across a split rings nobody if its caller is removed or reported lost before the heal. A missing person's device is the likeliest to be reported. The field guide now says so.
- After a lost disk, one member who is off holds the SOS back even in a group that they are not in. The caller is told that it waits.
- An admin who is demoted on one side of a split, and renames, pins and sets an hour's expiry on the other, has all three stand for everyone after the heal.
- `group show` calls the admins "adds and removes", which is no longer all that they do.

## What held

| of | tried |
|---|---|
| Alarms | The buzzer rings every 10 s, and again after a kill. A silence outlasts a kill. Quotes, `$(…)`, a newline and a NUL stay text. A correction and a withdrawal ring anew, and an acknowledgement ends it. Mentions and private messages chime once. A buzzer that does not exist is refused at the start |
| SOS | Two callers in two groups, each answered and closed apart. A kill of all four nodes. A joiner while the caller is dead, and after it is revoked. A reader's lost disk, and the caller's. A call that waits through two restarts. Raised, answered and closed by stick, and raised through a courier, 22 s after that came in reach |
| The app | A real hold of 2.5 s with a finger that slides off. Position and accuracy follow. Two calls stand above an urgent order, and ring on. A page that is reloaded while its node is down shows the call once that is back |
| Admins | A volunteer and a demoted admin can't rename, pin, clear or set the time to keep. Rival pins show on all, by stick and by link. A pin that waits at the gate leaves the old brief. A joiner and a wiped member get the brief |
| An upgrade from 0.3.0 | A volunteer's brief stays, also when the admins are chosen again, and its author can't replace, correct or withdraw it. A joiner gets an old brief. A group with no admins works as before, and `doctor` names it. Old alarms that were never tapped ring |

Not tried: an SOS that expires, a joiner by mail, the map, nodes in a browser, Android, Firefox, and a tampered node.

## The manual, as a newcomer

The winner rule was two clicks from the README. Of Day one, steps 2, 3 and 6 and the start of the nodes were run, with an address in the roster in place of discovery. The packages, the service and pairing were only read.

| stumble | mend |
|---|---|
| `winner.rs` has the rule, and nothing said who applies it | A link to `claims.rs` |
| The way of one message had no link for the route, `Node::send`, the reader's check or the receipts | Four links |
| Day one's `alias` is gone in the SSH shell of step 5 | It says so |
| It did not say what admins do, that the passphrase is asked for twice, or that the radio check rings, and had no rehearsal of SOS | It does |
| The field guide said to load mail "on any device". One that is not in the group says "not for you", and the SOS on the stick went no further | A box, or a member of each group |
| It had no word of `tidewater sos`, or of how to stop a buzzer | One line |
| "All your groups" leaves out private conversations | The app's page says when |

## The scripts

Run `NEW=PROGRAM OLD=PROGRAM_OF_0.3.0 python3 try.py TRIAL 21000` in an empty folder. A trial prints what each node says, and judges little.

`camp.py`:

```python
import atexit, json, os, select, shutil, socket, subprocess, sys, tempfile, threading, time, urllib.request, urllib.error
NEW, OLD = os.environ["NEW"], os.environ["OLD"]
def say(*a): print(time.strftime("%M:%S"), *a, flush=True)
def run(*a, bin=NEW):
    r = subprocess.run([bin, *map(str, a)], capture_output=True, text=True, timeout=90, stdin=subprocess.DEVNULL)
    return (r.stdout + r.stderr).strip()
def until(what, f, s=30):
    t = time.time()
    while time.time() - t < s:
        try:
            if f(): say("ok  ", what, f"{time.time()-t:.1f}s"); return True
        except Exception: pass
        time.sleep(.2)
    say("FAIL", what); return False
class Node:
    def __init__(s, name, dir, port, bin): s.name, s.dir, s.port, s.bin, s.p = name, dir, port, bin, None
    def start(s):
        buzz = s.dir + ".buzz"
        open(buzz, "w").write('#!/bin/sh\nprintf "%s|%s|%s|%s|%s\\n" $(date +%M:%S) "$TIDEWATER_ALARM" "$TIDEWATER_GROUP" "$TIDEWATER_FROM" "$TIDEWATER_TEXT" >>"$0.log"\n'); os.chmod(buzz, 0o755)
        s.p = subprocess.Popen([s.bin, "node", "--data", s.dir, "--no-discovery", "--log", "warn", "--listen", f"127.0.0.1:{s.port}", "--advertise", f"127.0.0.1:{s.port+10}", "--api", f"127.0.0.1:{s.port}"] + ["--buzzer", buzz] * (s.bin == NEW), stdout=subprocess.PIPE, stderr=open(s.dir + ".err", "a"))
        s.p.stdout.readline(); s.id = s.api("GET", "/me")["id"]; return s
    def kill(s):
        if s.p: s.p.kill(); s.p.wait(); s.p = None
    def wipe(s):
        s.kill(); key = open(s.dir + "/identity", "rb").read(); shutil.rmtree(s.dir); os.mkdir(s.dir, 0o700)
        open(s.dir + "/identity", "wb").write(key); os.chmod(s.dir + "/identity", 0o600)
    def __call__(s, *a):
        out = run("--data", s.dir, *a, bin=s.bin); say(s.name, ">", *[str(x)[:40] for x in a], "=>", out[:900]); return out
    def api(s, m, path, body=None):
        j = json.load(open(s.dir + "/api.json"))
        q = urllib.request.Request(j["url"] + "/v1" + path, body is not None and json.dumps(body).encode() or None, {"Authorization": "Bearer " + j["token"], "Content-Type": "application/json"}, method=m)
        try: return json.load(urllib.request.urlopen(q, timeout=30))
        except urllib.error.HTTPError as e: return json.load(e)
    def sos(s): return s.api("GET", "/sos")
    def rings(s): return [it["kind"] for it in s.api("GET", "/alarms")["ringing"]]
    def card(s): return s.api("GET", "/me")["card"]
    def group(s, name): return next(g for g in s.api("GET", "/groups") if g["name"] == name)
    def buzzed(s):
        p = s.dir + ".buzz.log"; t = open(p).read().splitlines() if os.path.exists(p) else []; open(p, "w"); say(s.name, "buzzed", t); return t
class Camp:
    """A kit's nodes, behind a relay that drops what crosses a split."""
    def __init__(c, rows, bin=NEW):
        port = int(sys.argv[2]); c.dir = d = tempfile.mkdtemp(dir="."); c.side = set(); open(d + "/pw", "w").write("dry socks and boots")
        open(d + "/people.csv", "w").write("name,groups,officer,address\n" + "".join(f"{r},127.0.0.1:{port+10+i}\n" for i, r in enumerate(rows)))
        run("charter", d + "/relief", "--passphrase-file", d + "/pw", "create", "Relief", bin=bin)
        say(run("provision", d + "/people.csv", "--charter", d + "/relief", "--passphrase-file", d + "/pw", "--out", d + "/kit", bin=bin)[:200])
        dirs = sorted(x for x in os.listdir(d + "/kit") if x[0] == "0")
        c.nodes = [Node(r.split(",")[0], os.path.abspath(f"{d}/kit/{x}"), port + i, bin) for i, (r, x) in enumerate(zip(rows, dirs))]
        socks = [socket.socket(type=socket.SOCK_DGRAM) for _ in rows]
        for i, s in enumerate(socks): s.bind(("127.0.0.1", port + 10 + i))
        def relay():
            while True:
                for s in select.select(socks, [], [])[0]:
                    data, (_, src) = s.recvfrom(65536); i, j = socks.index(s), src - port
                    if 0 <= j < len(socks) and (i in c.side) == (j in c.side): socks[j].sendto(data, ("127.0.0.1", port + i))
        threading.Thread(target=relay, daemon=True).start(); atexit.register(lambda: [n.kill() for n in c.nodes])
        for n in c.nodes: n.start()
        for n, r in zip(c.nodes, rows):
            for g in filter(None, r.split(",")[1].split(";")): until(f"{n.name} in {g}", lambda: n.group(g)["standing"] == "member")
        time.sleep(3)
    def split(c, *ns): c.side = {c.nodes.index(n) for n in ns}; say("split", [n.name for n in ns])
    def mail(c, a, b): f = f"{c.dir}/{time.time()}.mail"; a("mail", "write", f); b("mail", "load", f)
```

`try.py`:

```python
from camp import *
sleep=time.sleep
STD=["Base,All;Boats,yes","Ana,All;Boats,yes","Luis,All;Boats,no","Eva,All,no"]
def alarms():
    c=Camp(STD); b,a,l,e=c.nodes
    b("send","All","Flood $(id) `x` \"q\"\nline2","--urgent"); until("rings",lambda:e.rings()==["urgent"])
    g=b.group("All")["id"]; sleep(11); e.buzzed(); e.kill(); e.start(); sleep(2); e("alarms"); e.buzzed(); e("alarms","--silence"); e.kill(); e.start(); e("alarms")
    say(b.api("POST",f"/groups/{g}/messages",{"text":"nul\0here","urgent":True})); sleep(2); e.buzzed(); e("alarms","--silence")
    o=b.api("POST",f"/groups/{g}/messages",{"text":"Go north","acknowledge":"everyone"})["id"]; until("order",lambda:e.rings()==["order"]); e("alarms","--silence"); e.buzzed()
    b("correct","All",o,"Go SOUTH"); sleep(2); e("alarms"); e("alarms","--silence"); e.buzzed(); l("alarms","--silence")
    o=b.api("POST",f"/groups/{g}/messages",{"text":"Cross the bridge","acknowledge":"everyone"})["id"]; until("order",lambda:e.rings()==["order"]); e("acknowledge","All",o); e("alarms");e.buzzed()
    b("withdraw","All",o); sleep(2); e("alarms"); l("alarms"); e.buzzed();e("alarms","--silence")
    b("send","All","hi","--mention","Eva"); sleep(2); e.buzzed()
    d=b("direct","Eva").split()[0]; b("send",d,"private"); sleep(5); e.buzzed()
    e.kill(); b("send",d,"private while off"); b("send","All","urgent while off","--urgent"); e.start(); sleep(6); e.buzzed(); e("alarms","--silence")
    e.wipe(); b("send","All","EVACUATE sent while Eva's disk was replaced","--urgent"); b("send","All","order meanwhile","--acknowledge","everyone"); sleep(2); e.start(); until("Eva back",lambda:e.group("All")); sleep(12); e("read"); e("alarms"); e.buzzed()
    say(run("node","--data",c.dir+"/x","--buzzer","/nonexistent","--no-discovery","--listen","127.0.0.1:0","--api","127.0.0.1:0"))
def basics():
    c=Camp(STD); b,a,l,e=c.nodes
    l("sos","raise"); a("sos","raise","--at","11.2,125.0"); until("both",lambda:all(len(n.sos())==2 for n in c.nodes)); e("sos"); e("alarms"); l("sos")
    e("sos","respond","Luis"); b("sos","respond","Ana"); sleep(2); l("sos"); e("alarms"); l.buzzed(); l("sos","raise","--at","11.3,125.1"); l("sos","raise","--at","99,1"); sleep(1)
    for n in c.nodes: n.kill()
    for n in c.nodes: n.start()
    sleep(3); l("sos"); e("sos"); e("alarms")
    l.kill(); b("group","add","Boats","Eva"); until("joiner has both in Boats",lambda:all(len(s["groups"])==2 for s in e.sos())); l.start()
    e.wipe(); e.start(); until("wiped reader",lambda:len(e.sos())==2,60); e("alarms"); e("sos")
    l.wipe(); l.start(); l("sos","raise"); until("wiped caller",lambda:len(l.sos())>=2,60); sleep(5); l("sos"); l("alarms"); l("sos","raise"); l("sos","close","Luis"); e("sos","close","Ana")
    until("all closed",lambda:not any(n.sos() for n in c.nodes),40); a.buzzed(); b("log"); b("read"); b("status")
def stale():
    c=Camp(STD); b,a,l,e=c.nodes
    l("sos","raise","--at","11.2,125.0"); until("all",lambda:all(n.sos() for n in c.nodes))
    c.split(l); b("sos","close","Luis"); until("closed in camp",lambda:not e.sos()); sleep(5); [n.buzzed() for n in c.nodes]
    l("sos","raise","--at","12.5,126.0"); l("sos"); c.split(); sleep(15)
    for n in (l,b,e): n("sos"); n.buzzed()
    b("read"); b("log")
    say("--- second hold after all have silenced")
    l("sos","raise"); until("rings",lambda:e.rings()); e("alarms","--silence"); e.buzzed(); l("sos","raise"); sleep(3); e("alarms"); e("sos","close","Luis"); until("closed",lambda:not l.sos())
    say("--- new group after the call")
    l("sos","raise"); e("group","create","Rescue"); e("group","add","Rescue",l.card()); until("in",lambda:l.group("Rescue")["standing"]=="member"); sleep(8); l("sos")
def lost():
    c=Camp(STD); b,a,l,e=c.nodes
    l("sos","raise","--at","11.2,125.0"); until("all",lambda:all(n.sos() for n in c.nodes)); e("sos","respond","Luis"); sleep(2)
    l.kill(); b("lost","Luis"); sleep(14)
    for n in (b,a,e): n("sos"); n("alarms")
    e("read"); b("log")
    say("--- plain removal, and leave")
    e("sos","raise"); until("has",lambda:any(s["caller"]==e.id for s in a.sos())); e("group","leave","All"); sleep(5); a("sos"); e("sos"); e("sos","close","Eva")
def mail():
    c=Camp(STD); b,a,l,e=c.nodes
    c.split(l,e); l("sos","raise","--at","11.2,125.0"); sleep(3); c.mail(e,a); until("by mail",lambda:a.sos() and b.sos(),15); b("alarms"); b("sos"); b("sos","respond","Luis"); sleep(2)
    c.mail(a,e); until("respond back",lambda:l.sos()[0]["responders"],15); l("sos")
    l("sos","close","Luis"); sleep(2); c.mail(l,b); until("closed by mail",lambda:not any(n.sos() for n in c.nodes),15); a("sos")
    say("--- alone after a restart")
    c.split(l); l.kill(); l.start(); l("sos","raise"); sleep(22); l("sos"); c.mail(l,b); sleep(2); b("sos"); l("group","show","All"); c.split(); until("after heal",lambda:b.sos(),40); b("sos","close","Luis"); until("closed",lambda:not l.sos())
    say("--- lost disk while one member is off")
    e.kill(); l.wipe(); l.start(); until("back",lambda:l.group("All") and l.group("Boats"),60); l("sos","raise"); until("heard",lambda:b.sos(),20); l("sos")
def tries(n,g,x):
    n("group","rename",g,x); n("brief",g,"brief of "+n.name); n("brief",g,"--clear") if "Vol" in x else 0; n("group","keep",g,"30d" if "Vol" not in x else "1h")
def admins():
    c=Camp(STD); b,a,l,e=c.nodes; g=b.group("All")["id"]
    tries(l,g,"Vol"); l("group","admins",g,"Luis"); l("group","remove",g,"Base"); tries(a,g,"Main"); sleep(3); l("brief",g); l("group","show",g)
    say(l.api("POST",f"/groups/{g}/messages",{"text":"x","extensions":[{"pin":{"replaces":[]}}]}))
    p=a.api("GET",f"/groups/{g}/brief"); say(p)
    c.split(a,l); a("brief",g,"north"); b("brief",g,"south"); sleep(2); c.mail(a,b); sleep(3); e("brief",g); c.split(); sleep(8); l("brief",g); e("brief",g)
    b("brief",g,"one"); sleep(2); b("group","admins",g,"Base"); sleep(3); tries(a,g,"Vol2"); e.wipe(); e.start(); until("back",lambda:e.group("Main"),40); sleep(6); e("brief",g); tries(e,g,"Vol3")
    b("brief","Boats","boats brief"); b("group","add","Boats","Eva"); sleep(8); e("brief","Boats"); b("brief","Boats","--clear"); sleep(3); e("brief","Boats")
def upgrade():
    c=Camp(STD,OLD); b,a,l,e=c.nodes; g=b.group("All")["id"]
    b("group","admins",g,"Base","Ana"); sleep(2); l("brief",g,"old brief by Luis"); b("brief","Boats","boats old"); b("send",g,"old urgent","--urgent"); b("send",g,"old order","--acknowledge","everyone"); sleep(3); b("group","admins","Boats","Base"); e("brief",g); sleep(2)
    for n in c.nodes: n("stop"); n.p.wait(); n.bin=NEW
    for n in c.nodes: n.start()
    sleep(5); e("brief",g); e("alarms"); tries(l,g,"Vol"); b("doctor")
    b("group","add","Boats","Eva"); sleep(8); e("brief","Boats")
    b("group","admins",g,"Base","Ana","Eva"); sleep(4); l("brief",g); e("brief",g)
    tries(a,g,"Main"); sleep(3); l("brief",g); l("group","show",g); l("sos","raise"); until("sos",lambda:e.sos())
def again():
    c=Camp(STD); b,a,l,e=c.nodes
    l("sos","raise","--at","11.2,125.0"); until("all",lambda:e.sos() and all(len(n.sos()[0]["groups"])==2 for n in (a,b))); e("sos","respond","Luis"); sleep(2)
    c.split(l); b("sos","close","Luis"); until("closed in camp",lambda:not any(n.sos() for n in (a,b,e))); sleep(15); [n.buzzed() for n in c.nodes]
    l("sos","raise","--at","12.5,126.0"); l("sos"); sleep(3); c.split(); sleep(15)
    for n in (l,b,e): n("sos"); n.buzzed()
    say("12.5 in read or log:", "12.5" in run("--data",b.dir,"read")+run("--data",b.dir,"log"))
    e.wipe(); b("send","All","EVACUATE","--urgent"); sleep(20); e.start(); until("shown",lambda:"EVACUATE" in run("--data",e.dir,"read")); sleep(12); e("alarms"); e.buzzed(); b("send","All","next","--urgent"); sleep(3); e("alarms")
def partial():
    c=Camp(["Base,All,yes","Ana,Boats,yes","Luis,All;Boats,no","Eva,,no"]); b,a,l,e=c.nodes
    a.kill(); l.wipe(); l.start(); until("back",lambda:l.group("All"),60); sleep(3); l("sos","raise"); until("Base hears",lambda:b.sos()); a.start(); until("Boats back",lambda:l.group("Boats"),60); sleep(15); l("sos"); a("sos"); a.buzzed(); l("sos","raise"); sleep(3); a("sos"); l("sos","close","Luis"); sleep(2)
    l("sos","raise"); e("group","create","Rescue"); e("group","add","Rescue",l.card()); sleep(15); l("sos"); e("sos"); e("status")
def request():
    c=Camp(["Luis,,no","Eva,,no"]); l,e=c.nodes
    e.kill(); shutil.rmtree(e.dir); e.start(); e("name","Eva")
    l("group","create","River"); l("group","add","River",e.card()); sleep(4); l("sos","raise"); sleep(5); l("sos"); e("sos"); e("alarms"); e.buzzed(); e("group","accept","River"); sleep(2); e("alarms")
def restored():
    c=Camp(STD); b,a,l,e=c.nodes
    c.split(l); l.kill(); l.start(); l("sos","raise"); l.kill(); l.start(); l("sos"); l("stop"); l.p.wait(); shutil.copytree(l.dir,l.dir+"c"); l.dir+="c"; l.start(); l("sos"); c.split(); sleep(15); l("sos"); b("sos"); l("unsent","All"); l.buzzed()
    say("--- a joiner after the caller and the inviter's peers are gone"); l("sos","raise"); until("has",lambda:b.sos() and len(b.sos()[0]["groups"])==2); l.kill(); b("lost","Luis"); sleep(8); b("group","add","Boats","Eva"); until("joiner",lambda:len(e.sos()[0]["groups"])==2); e("sos"); e("sos","close","Luis"); until("closed",lambda:not a.sos() and not b.sos())
def stick():
    c=Camp(["Base,All;Boats,yes","Luis,Boats,no","Eva,All,no"]); b,l,e=c.nodes
    c.split(l); l("sos","raise"); sleep(1); c.mail(l,e); sleep(15); b("sos"); c.mail(l,b); sleep(1); b("sos")
def held():
    c=Camp(STD); b,a,l,e=c.nodes
    b("brief","All","first"); until("has",lambda:"first" in run("--data",l.dir,"brief","All"))
    e.kill(); a.wipe(); a.start(); until("back",lambda:a.group("All")); sleep(4); a("brief","All","held"); sleep(5); l("brief","All"); a("brief","All"); e.start(); sleep(8); l("brief","All")
    c.split(a,l); b("group","admins","All","Base"); a("brief","All","by a demoted admin"); a("group","rename","All","Ana's"); g=b.group("All")["id"]; a("group","keep",g,"1h"); sleep(2); c.split(); sleep(12)
    for n in c.nodes: n("brief",g); n("group","list")
def oldpin():
    c=Camp(STD,OLD); b,a,l,e=c.nodes; g=b.group("All")["id"]
    b("group","admins",g,"Base","Ana"); sleep(2); p=l("brief",g,"old brief by Luis").split()[0]; sleep(3)
    for n in c.nodes: n("stop"); n.p.wait(); n.bin=NEW
    for n in c.nodes: n.start()
    sleep(4); l("correct",g,p,"changed by a volunteer"); sleep(2); e("brief",g); l("withdraw",g,p); sleep(2); e("brief",g); b("doctor"); l("brief","Boats","no admins here")
def moved():
    c=Camp(STD); b,a,l,e=c.nodes
    c.split(l); l.kill(); l.start(); l("sos","raise"); l.kill(); l.start(); c.split(); until("goes after two restarts",lambda:b.sos() and len(b.sos()[0]["groups"])==2); b("sos","close","Luis"); until("closed",lambda:not l.sos()); sleep(2); l.buzzed()
    c.split(l); l.kill(); l.start(); l("sos","raise"); l("stop"); l.p.wait(); shutil.copytree(l.dir,l.dir+"c"); l.dir+="c"; l.start(); l("sos"); c.split(); sleep(12); l("sos"); b("sos"); l("unsent","All"); l.buzzed()
def removed():
    for how in (("group","remove","All","Luis"),("lost","Luis")):
        c=Camp(["Base,All,yes","Ana,All,yes","Luis,All,no"]); b,a,l=c.nodes
        c.split(l); l("sos","raise","--at","11.2,125.0"); sleep(2); b(*how); sleep(4); c.split(); sleep(15); l("sos"); l.buzzed(); b("sos"); b("read"); b.buzzed(); [n.kill() for n in c.nodes]
        sys.argv[2]=str(int(sys.argv[2])+20)
def box():
    c=Camp(["Base,All,yes","Luis,All,no","Box,Other,no","Eva,All;Other,no"]); b,l,x,e=c.nodes
    x("mail","carry","on"); [n("mail","use",x.card()) for n in (b,l)]; e.kill(); sleep(5); c.split(l,x); sleep(5); l("sos","raise"); until("box has it",lambda:l.sos()[0]["progress"]["is_with_carrier"],60); c.split(l); until("Base has it",lambda:b.sos(),90); b.buzzed()
globals()[sys.argv[1]]()
say("END"); [say(f,open(f).read()[-500:]) for f in __import__("glob").glob("tmp*/kit/*.err") if "panic" in open(f).read()]
```

The two browser runs, as a file in `web/tests`:

```js
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { cast } from "./harness/scene.js";
import { PHONE } from "./harness/responder.js";
const phone = { viewport: PHONE, hasTouch: true, isMobile: true };
const shot = async (r, n) => { await sleep(1200); await r.page.screenshot({ path: `${n}.png` }); console.log(n, (await r.page.innerText("body")).replace(/\s+/g, " ").slice(0, 700)); };
async function hold(r, ms = 2500) {
  const b = await r.page.getByRole("button", { name: "SOS", exact: true }).last().boundingBox();
  const cdp = await r.page.context().newCDPSession(r.page), x = b.x + b.width / 2, y = b.y + b.height / 2;
  await cdp.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [{ x, y }] });
  await sleep(ms / 2);
  if (r.slide) await cdp.send("Input.dispatchTouchEvent", { type: "touchMove", touchPoints: [{ x: x - 25, y: y + 30 }] });
  await sleep(ms / 2);
  await cdp.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
}
test("app", async (t) => {
  const { mesh, nodes, open, openAt } = await cast(t, "Base", "Ana", "Luis", "Eva");
  const [base, ana, luis, eva] = nodes;
  const g = await base.found("All", [ana, luis, eva]);
  await base.api("PUT", `/groups/${g}/admins`, { admins: [base.id] }).catch(console.log);
  const L = await openAt(luis, "All", { ...phone, permissions: ["geolocation"], geolocation: { latitude: 11.2, longitude: 125, accuracy: 9 } });
  const E = await openAt(eva, "All", phone);
  await E.page.evaluate(() => { globalThis.v = []; navigator.vibrate = (p) => v.push([Math.round(performance.now() / 1000), p.length]); });
  await E.press("Members and settings"); await shot(E, "0-settings"); await E.press("Back to the conversation");
  L.slide = true; await hold(L); await shot(L, "1-caller");
  await ana.api("POST", "/sos", {}); await base.say(g, "All to the school", { acknowledge: "everyone", urgent: true });
  await sleep(11000); await shot(E, "2-two-calls"); console.log(JSON.stringify(await E.page.evaluate("v")));
  await E.press("I am responding"); await shot(E, "3-responded"); await shot(L, "3-caller");
  await E.page.setViewportSize({ width: 640, height: 320 }); await shot(E, "4-landscape"); await E.page.setViewportSize(PHONE);
  await ana.api("DELETE", `/sos/${(await ana.api("GET", "/sos")).find((s) => s.caller === ana.id).id}`);
  await mesh.split(luis);
  await base.api("DELETE", `/sos/${(await base.api("GET", "/sos")).find((s) => s.caller === luis.id).id}`);
  await sleep(3000); await hold(L); await shot(L, "5-second-hold"); await mesh.heal(); await sleep(12000);
  await shot(L, "6-healed"); await shot(E, "6-eva"); console.log(await base.api("GET", "/sos"));
  await hold(L); await sleep(2000); await mesh.kill(eva); await sleep(3000); await E.page.reload().catch(() => {}); await shot(E, "7-node-down");
  await mesh.restart(eva); await sleep(6000); await shot(E, "8-back");
});
test("app", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Ana", "Luis");
  const [base, ana, luis] = nodes;
  const g = await base.found("All", [ana, luis]);
  const L = await openAt(luis, "All", phone);
  for (let i = 0; i < 8; i++) await base.say(g, `chat ${i}`);
  const { id } = await ana.api("POST", "/sos", {}); await L.sees("SOS from Ana"); await base.api("POST", `/sos/${id}/respond`); await L.sees("Responding: Base");
  const top = () => L.page.evaluate(() => { const b = [...document.querySelectorAll(".sos-button")].findLast((it) => it.checkVisibility()).getBoundingClientRect(); return document.elementFromPoint(b.x + b.width / 2, b.y + b.height / 2)?.innerText; });
  await L.page.setViewportSize({ width: 640, height: 320 }); await shot(L, "a"); console.log("on top:", await top());
  await L.page.setViewportSize(PHONE); await base.say(g, "All to the school", { acknowledge: "everyone", urgent: true }); await sleep(1500);
  await L.page.setViewportSize({ width: 640, height: 320 }); await shot(L, "b"); console.log("on top:", await top());
  await L.page.evaluate(() => document.querySelectorAll(".timeline, .timeline *").forEach((it) => (it.scrollTop = 0))); await shot(L, "c"); console.log("on top, scrolled:", await top());
  await hold(L); console.log("raised in landscape:", (await luis.api("GET", "/sos")).length - 1);
  await L.page.setViewportSize(PHONE); await mesh.split(luis); await sleep(1000); await hold(L); await shot(L, "d"); console.log(JSON.stringify((await luis.api("GET", "/sos")).map((s) => s.progress)));
});
```
