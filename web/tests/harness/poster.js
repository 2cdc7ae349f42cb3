// A volunteer at the poster, and an officer who approves by the API.

import assert from "node:assert/strict";

/** Types a name on the poster's page, and gives the digits that it then shows. */
export async function askToJoin(app, typedName) {
  await app.type("Your first and last name", typedName);
  await app.press("Ask to join");
  return (await app.page.locator(".digits").textContent()).replace(" ", "");
}

/** Switches a `Phone` on with the second code of a box's poster, and asks. */
export async function askByPoster(phone, box, typedName) {
  const app = await phone.switchOn((await box.api("GET", "/desk/poster")).poster.link);
  return { app, code: await askToJoin(app, typedName) };
}

/** Approves a request as the likeliest row of the roster. */
export async function approve(box, code) {
  const request = (await box.api("GET", "/desk/requests")).find((it) => it.code === code);
  assert.ok(request?.matches[0], `no row fits ${JSON.stringify(request)}`);
  await box.api("POST", `/desk/requests/${code}`, request.matches[0]);
}

/** The whole way, to the phone's list of groups. The poster has to be up. */
export async function joinByPoster(phone, box, typedName) {
  const { app, code } = await askByPoster(phone, box, typedName);
  await approve(box, code);
  await app.confirm("Start");
  return app;
}
