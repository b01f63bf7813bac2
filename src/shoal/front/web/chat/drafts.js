// What was typed and not yet sent, by chat. The latest is shared, and outlasts its tab.
// A tab also has its own, which no other tab can overwrite.

import { recall, remember } from "../join/settings.js";

const ownName = (chat) => `draft.${chat}`;
const closedName = (chat) => `closed-draft.${chat}`;

/** Null if nothing was typed here since the last message, and "" if it was erased. */
export const ownDraft = (chat) => recall(ownName(chat), "sessionStorage");
export const sharedDraft = (chat) => recall("drafts")?.[chat] ?? "";
export const draftOf = (chat) => ownDraft(chat) ?? sharedDraft(chat);

export function keepDraft(chat, text) {
  remember("drafts", { ...recall("drafts"), [chat]: text || undefined });
  if (!text) keepClosedModel(chat, null);
  remember(ownName(chat), text, "sessionStorage");
}

/** The closed model under which that chat's draft was typed. It is false in a tab whose user has chosen an open one. */
export const closedModelOf = (chat) => recall(closedName(chat), "sessionStorage") ?? recall("closed-drafts")?.[chat];

export function keepClosedModel(chat, model) {
  remember("closed-drafts", { ...recall("closed-drafts"), [chat]: model || undefined });
  remember(closedName(chat), model, "sessionStorage");
}

/** Another text, from another tab, stays. */
export function dropDraft(chat, sent) {
  if (sharedDraft(chat) === sent) keepDraft(chat, "");
  remember(ownName(chat), null, "sessionStorage");
}

/** A chat that has only a draft, and so is in no list. */
export const unsentChat = (chats) => Object.keys(recall("drafts") ?? {}).findLast((id) => !chats.some((each) => each.id === id));
