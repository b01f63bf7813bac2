// The chat box.

import { recall, remember } from "./join/settings.js";
import { byId, element } from "./page.js";
import { askForReply } from "./reply.js";

const DOUBLE_CLICK_MS = 600;
const NEAR_THE_END_PX = 60;

const turns = byId("turns");
const prompt = byId("prompt");
const form = byId("chat").querySelector("form");
const key = byId("key");
const kept = recall("chat", "sessionStorage");
let messages = kept?.messages ?? [];
let unanswered = ""; // The message whose reply runs.
let stopper = null; // Set while a reply runs.
let clickedAt = -Infinity;

const scrollToEnd = () => (turns.scrollTop = turns.scrollHeight);

/** For this tab alone, so that it outlasts a reload, or a visit to another page. */
function keep() {
  const draft = [unanswered, prompt.value].filter(Boolean).join("\n");
  remember("chat", { messages, draft, key: key.value }, "sessionStorage");
}

function setPrompt(text) {
  if (text !== prompt.value) prompt.value = text;
  prompt.style.height = "auto";
  prompt.style.height = `${prompt.scrollHeight + prompt.offsetHeight - prompt.clientHeight}px`;
  keep();
}

/** In the page's own words, where one of its controls is the remedy. */
function explain({ code, message }) {
  if (code === "context_length_exceeded" && messages.length) {
    return "This chat has grown too long for the model. Choose New chat, and send it again.";
  }
  if (code !== "invalid_api_key") return message;
  key.hidden = false;
  key.focus();
  return key.value.trim() ? `${message} Correct it in the field below.` : "Enter an API key in the field below.";
}

/** One message and its reply, in the log. */
class Turn {
  text = "";
  #shownChars = 0;
  #question;
  #thinking = element("p", "", "thinking muted");
  #answer = element("p");
  #footer = element("p");

  constructor(content) {
    this.#question = element("p", content, "user");
    turns.append(this.#question, this.#thinking, this.#answer, this.#footer);
    this.announce("Reading the prompt…", "muted");
  }

  onText({ thinking, text }) {
    if (thinking.length + text.length <= this.#shownChars) return;
    this.#shownChars = thinking.length + text.length;
    this.text = text;
    this.#follow(() => {
      this.#thinking.textContent = thinking.trim();
      this.#answer.textContent = text.trimStart();
      this.#note("…", "muted");
    });
  }

  onWait(why) {
    // Once a wait has been announced, the reader may scroll back while it lasts.
    if (this.#footer.classList.contains("warn")) this.#follow(() => this.#note(why, "warn"));
    else this.announce(why, "warn");
  }

  finish({ finishReason, version, digest }) {
    const proof = `version ${version.slice(0, 8)} · digest ${digest.slice(0, 8)}`;
    if (finishReason === "length") this.announce(`Cut off at its length limit · ${proof}`, "warn");
    else this.#follow(() => this.#note(proof, "muted"));
  }

  announce(text, tone) {
    this.#note(text, tone);
    scrollToEnd();
  }

  withdraw() {
    this.#question.remove();
  }

  #note(textContent, tone) {
    Object.assign(this.#footer, { textContent, className: `note ${tone}` });
  }

  #follow(change) {
    const following = turns.scrollHeight - turns.scrollTop - turns.clientHeight < NEAR_THE_END_PX;
    change();
    if (following) scrollToEnd();
  }
}

async function send(content) {
  const turn = new Turn(content);
  const conversation = messages;
  const question = { role: "user", content };
  const { signal } = (stopper = new AbortController());
  byId("send").textContent = "Stop";
  unanswered = content;
  setPrompt("");
  let isWhole = false;
  try {
    const asked = [...conversation, question].map((each) => ({ role: each.role, content: each.content }));
    const ending = await askForReply(asked, key.value.trim(), signal, turn);
    turn.finish(ending);
    isWhole = ending.finishReason !== "length";
  } catch (error) {
    if (!turn.text && conversation === messages) {
      turn.withdraw();
      prompt.value = [content, prompt.value].filter(Boolean).join("\n");
    }
    if (signal.aborted) turn.announce("Stopped.", "muted");
    else turn.announce(`${turn.text ? "The reply is incomplete." : "Not answered."} ${explain(error)}`, "bad");
  }
  if (turn.text) conversation.push(question, { role: "assistant", content: turn.text, isCut: !isWhole });
  [stopper, unanswered] = [null, ""];
  setPrompt(prompt.value);
  byId("send").textContent = "Send";
}

// The first click of two turns Send into Stop, or Stop into Send.
byId("send").addEventListener("click", (event) => {
  if (event.detail > 1 || event.timeStamp < clickedAt + DOUBLE_CLICK_MS) event.preventDefault();
  else clickedAt = event.timeStamp;
});
form.addEventListener("submit", (event) => {
  event.preventDefault();
  const content = prompt.value.trim();
  if (stopper) stopper.abort();
  else if (content) send(content);
});
prompt.addEventListener("input", () => {
  clickedAt = -Infinity;
  setPrompt(prompt.value);
});
key.addEventListener("input", keep);
prompt.addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  if (!stopper) form.requestSubmit();
});
byId("clear").addEventListener("click", () => {
  stopper?.abort();
  messages = [];
  turns.replaceChildren();
  keep();
});

for (const { role, content, isCut } of messages) {
  turns.append(element("p", content.trimStart(), role));
  if (isCut) turns.append(element("p", "The reply is incomplete.", "note warn"));
}
scrollToEnd();
key.value = kept?.key ?? "";
setPrompt(kept?.draft ?? "");
