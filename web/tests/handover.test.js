import assert from "node:assert/strict";
import { PHONE } from "./harness/responder.js";
import { cast, testInEachBrowser } from "./harness/scene.js";

const phone = { viewport: PHONE };

testInEachBrowser(
  "a joiner in a split gets the brief and the last hours, and hears what has changed",
  async (t) => {
    const { mesh, nodes, open, openAt } = await cast(t, "Base", "Radio", "Relief");
    const group = await nodes[0].found("North sector", [nodes[1]]);
    await nodes[1].say(group, "Cross at the bridge");
    await nodes[1].api("POST", `/groups/${group}/files`, { name: "plan.txt", bytes: btoa("ramp") });
    const base = await openAt(nodes[0], "North sector", phone);
    const radio = await openAt(nodes[1], "North sector", phone);
    await base.press("Members and settings", "Brief", "Write a brief");
    await base.sees("Whoever joins later reads it too");
    await base.type("What everyone needs to know", "Radio on channel 4");
    await base.confirm("Pin");
    await radio.reads("Radio on channel 4", "Pinned as the brief");

    await mesh.split(nodes[1]);
    await radio.message("Cross at the bridge").locator(".text").click();
    await radio.press("Withdraw");
    await radio.confirm("Withdraw");
    await radio.press("Brief", "Change");
    await radio.type("What everyone needs to know", "Radio on channel 9");
    await radio.confirm("Pin");

    await base.press("Add people");
    await base.dialog
      .getByRole("textbox")
      .first()
      .fill(await nodes[2].card());
    const hours = base.page.getByLabel("Share earlier messages");
    assert.equal(await hours.inputValue(), "0");
    await hours.selectOption("8");
    await base.sees("Messages to share: 3. The group is told");
    await base.confirm("Add 1");

    const relief = await open(nodes[2], phone);
    await relief.accept("North sector");
    await relief.button("Brief Radio on channel 4").waitFor();
    assert.equal(await relief.message("Cross at the bridge").count(), 0);
    await mesh.kill(nodes[2]);
    await mesh.restart(nodes[2]);
    await relief.press("Read them");
    await relief.sees("Shared by Base");
    await relief.sees("Cross at the bridge");
    await relief.button("Download").waitFor();

    await mesh.heal();
    await relief.sees("Corrected or withdrawn since");
    await relief.press("Close");
    await relief.button("Brief Radio on channel 9").waitFor();
    await radio.reads("Shared 3 messages", "Relief");
  },
);

testInEachBrowser("a message is forwarded to another group", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Radio", "Clinic");
  const group = await nodes[0].found("North sector", [nodes[1]]);
  await nodes[0].found("Medical", [nodes[2]]);
  await nodes[1].say(group, "Two injured at the school");
  const base = await openAt(nodes[0], "North sector", phone);
  await base.message("Two injured").locator(".text").click();
  await base.press("Forward");
  await base.page.getByRole("radio", { name: "Medical" }).check();
  await base.confirm("Forward");
  await (await openAt(nodes[2], "Medical", phone)).reads("Two injured at the school", "Forwarded");
});

testInEachBrowser("a message that was handed over is forwarded, unless it has ended", async (t) => {
  const { nodes, open, openAt } = await cast(t, "Base", "Radio", "Relief", "Clinic");
  const group = await nodes[0].found("North sector", [nodes[1]]);
  await nodes[2].found("Medical", [nodes[3]]);
  await nodes[0].say(group, "Cross at the bridge");
  await nodes[0].say(group, "Two injured at the school");
  const base = await openAt(nodes[0], "North sector", phone);
  await base.press("Members and settings", "Add people");
  await base.dialog
    .getByRole("textbox")
    .first()
    .fill(await nodes[2].card());
  await base.page.getByLabel("Share earlier messages").selectOption("8");
  await base.sees("Messages to share: 2.");
  await base.confirm("Add 1");

  const relief = await open(nodes[2], phone);
  await relief.accept("North sector");
  await relief.press("Read them");
  const buttons = relief.dialog.getByRole("button", { name: "Forward" });
  await buttons.nth(1).waitFor();
  await base.press("Back");
  await base.message("Cross at the bridge").locator(".text").click();
  await base.press("Withdraw");
  await base.confirm("Withdraw");
  await buttons.nth(1).waitFor({ state: "detached" });

  await buttons.click();
  await relief.page.getByRole("radio", { name: "Medical" }).check();
  await relief.confirm("Forward");
  await (await openAt(nodes[3], "Medical", phone)).reads("Two injured at the school", "Forwarded");
});
