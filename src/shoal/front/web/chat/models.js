// The choice of a model. It is shown only where a cluster has several.

import { recall, remember } from "../join/settings.js";
import { byId, element } from "../page.js";
import { ask } from "./cluster.js";

const CLOSED = ":closed";
const menu = byId("model");
const warning = byId("privacy").textContent;

/** Nothing until the user has chosen, which asks for the cluster's default. */
export const chosenModel = () => recall("model") ?? undefined;

/** A choice that is no longer listed stays, or a chat that was for a closed fleet would go to an open one. */
function show(listed) {
  const names = [...new Set([...listed, chosenModel()].filter(Boolean))];
  menu.replaceChildren(...names.map((name) => element("option", name)));
  menu.value = chosenModel() ?? names[0];
  menu.hidden = names.length < 2;
  byId("privacy").textContent = menu.value.endsWith(CLOSED) ? "Only invited devices work on this chat." : warning;
}

export function learnModels() {
  ask("/v1/models").then(({ data }) => {
    const names = data.map((each) => each.id);
    remember("models", names.filter((name) => !names.includes(name.split("/").at(-1)) || !name.includes("/")));
    show(recall("models"));
  }, console.warn);
}

menu.addEventListener("change", () => {
  remember("model", menu.value);
  show(recall("models") ?? []);
});
addEventListener("storage", ({ key }) => key === "shoal.model" && show(recall("models") ?? []));
show(recall("models") ?? []);
