// Starts the app: draws the state whenever it changes, and keeps the state in step with the node.

import { announce } from "./alerts.js";
import { renewWakeLock, startWorker } from "./device.js";
import { keepLocating } from "./map/sharing.js";
import { followNode } from "./node/follow.js";
import { keepCalling } from "./sos/own.js";
import { keepSoundReady } from "./sound.js";
import { onChange } from "./state.js";
import { language } from "./strings/index.js";
import { html, render } from "./ui.js";
import { App } from "./views/app.js";

document.getElementById("too-old").remove();
document.documentElement.lang = language;
onChange(() => render(html`<${App} />`, document.body));
followNode(announce);
keepSoundReady();
keepLocating();
keepCalling();
startWorker();
renewWakeLock();
document.addEventListener("visibilitychange", renewWakeLock);
