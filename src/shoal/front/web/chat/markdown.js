// A model's Markdown. Raw HTML stays text. An image becomes a link, since fetching it could carry the chat away.

import MarkdownIt from "../vendor/markdown-it.js";
import { literal } from "./literal.js";

const markdown = new MarkdownIt({ html: false, linkify: true, breaks: true }).disable("image").use(literal);
markdown.validateLink = (url) => /^(https?:\/\/|mailto:)/i.test(url);
markdown.linkify.set({ fuzzyLink: false }); // Else setup.py would be a site.

const { rules } = markdown.renderer;

function withAttributes(attributesOf) {
  return (tokens, index, options, _, renderer) => {
    tokens[index].attrs = attributesOf(tokens[index].attrs ?? []);
    return renderer.renderToken(tokens, index, options);
  };
}

function withCopyButton(render) {
  return (tokens, index, ...rest) => {
    const code = markdown.utils.escapeHtml(tokens[index].meta?.code ?? ""); // Where its fence is shown too.
    const button = `<button class="small" name="copyCode" value="${code}">Copy code</button>`;
    const label = `<span class="muted">${markdown.utils.escapeHtml(tokens[index].info)}</span>`;
    return `<div class="code" dir="ltr">${label}${button}${render(tokens, index, ...rest)}</div>`;
  };
}

rules.link_open = withAttributes((given) => [...given, ["target", "_blank"], ["rel", "noreferrer"]]);
// The page's content policy allows no `style` attribute.
rules.th_open = rules.td_open = withAttributes((given) => given.map(([, style]) => ["align", style.split(":")[1]]));
rules.fence = withCopyButton(rules.fence);
rules.code_block = withCopyButton(rules.code_block);

/** Blocks that have not changed stay, and with them the reader's selection and focus. */
export function showMarkdown(parent, text) {
  const parsed = Object.assign(document.createElement("template"), { innerHTML: markdown.render(text) });
  const [shown, blocks] = [[...parent.children], [...parsed.content.children]];
  blocks.forEach((block, index) => {
    if (!shown[index]) parent.append(block);
    else if (!shown[index].isEqualNode(block)) shown[index].replaceWith(block);
  });
  shown.slice(blocks.length).forEach((block) => block.remove());
}
