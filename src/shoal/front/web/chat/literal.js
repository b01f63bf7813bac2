// A plugin that keeps Markdown from changing what a reply says. What could be plain text stays as it was written.

// Each of these takes characters out of ordinary text, such as C:\.ssh, &amp;, > 5 or an indent.
const LOSSY_RULES = ["escape", "newline", "entity", "strikethrough", "autolink", "reference", "blockquote", "lheading", "hr"];

const OPERAND_END = /[\w)\]\p{sc=Greek}]$/u;
const OPERAND_START = /^([\w(\p{sc=Greek}]|[.-]\d|-[a-z]\b)/u;
const EXPONENT = /^([.-]?\d|\(-?\d)/;
const LONGEST_WORD = 40;

/** What `**` may do, between these texts. The library pairs it, unless it reads as arithmetic or code. */
function mayBeBold(before, after) {
  const isOperator = OPERAND_END.test(before) && OPERAND_START.test(after);
  const endsWord = /\*\*\p{L}{2,}$/u.test(before); // As in **un**fair.
  const isCast = /\w$/.test(before) && /^\)\w/.test(after);
  const isArgument = /\w\($/.test(before) || (/, $/.test(before) && /^\w+\)/.test(after));
  const isGlob = after.startsWith("/") && !/^[^*]*[^*/]\*\*/.test(after);
  return { opens: !isOperator && !isArgument && !isGlob, closes: !EXPONENT.test(after) && !isCast && (!isOperator || endsWord) };
}

/** One asterisk, an underscore or a long run is taken as text. */
const withPlainMarks = (State) =>
  class extends State {
    scanDelims(pos, ...rest) {
      const { can_open, can_close, length } = super.scanDelims(pos, ...rest);
      const isPair = this.src[pos] === "*" && [2, 3].includes(length);
      const { opens, closes } = isPair ? mayBeBold(this.src.slice(Math.max(pos - LONGEST_WORD, 0), pos), this.src.slice(pos + length)) : {};
      return { can_open: Boolean(can_open && opens), can_close: Boolean(can_close && closes), length };
    }
  };

/** A table would drop the cells beyond its header's, and take a bar in a cell's text for a border. */
function isWholeTable(lines) {
  const rows = lines.map((line) => line.trim().replace(/^\||\|$/g, "").split("|"));
  const isWhole = (cell) => !cell.endsWith("\\") && cell.split("`").length % 2;
  return lines[1].includes("|") && rows.every((cells) => cells.length <= rows[1].length && cells.every((cell) => cell && isWhole(cell)));
}

function plainBlocks({ src, tokens, Token }) {
  const lines = src.split("\n");
  for (let at = 0; at < tokens.length; at++) {
    const { type, map, markup } = tokens[at];
    if (type === "heading_open") {
      const title = tokens[at + 1];
      const last = title.content && (lines[map[0]].match(/\s#+\s*$/)?.[0] ?? "");
      title.content = `${markup === "#" || !title.content ? `${markup} ` : ""}${title.content}${last}`;
    } else if ((type === "code_block" && !tokens[at].level) || markup.startsWith("~")) {
      const meta = markup ? { code: tokens[at].content } : null;
      Object.assign(tokens[at], { meta, info: "", content: lines.slice(...map).join("\n") });
    } else if (type === "paragraph_open" && !tokens[at].level) {
      tokens[at + 1].content = lines.slice(...map).join("\n");
    } else if (type === "table_open" && !isWholeTable(lines.slice(...map))) {
      const size = tokens.slice(at).findIndex((token) => token.type === "table_close") + 1;
      tokens.splice(at, size, Object.assign(new Token("code_block", "code", 0), { content: lines.slice(...map).join("\n") }));
    }
  }
}

export function literal(markdown) {
  const { rules } = markdown.renderer;
  const { escapeHtml } = markdown.utils;
  markdown.disable(LOSSY_RULES);
  markdown.normalizeLinkText = (url) => url;
  markdown.inline.State = withPlainMarks(markdown.inline.State);
  markdown.core.ruler.after("block", "plain_blocks", plainBlocks);
  rules.text = (tokens, at) => `<span class="spaced">${escapeHtml(tokens[at].content)}</span>`;
  // A browser would number the items itself, and hang the numbers in a margin that may be too narrow.
  rules.list_item_open = (tokens, at) => `<li><span>${tokens[at].info}${tokens[at].markup} </span><div>`;
  rules.list_item_close = () => "</div></li>";
  rules.link_close = (tokens, at) => {
    const opening = tokens.slice(0, at).findLastIndex(({ type }) => type === "link_open");
    const hasText = tokens.slice(opening, at).some(({ content }) => content.trim());
    const [url, title] = ["href", "title"].map((name) => escapeHtml(tokens[opening].attrGet(name) ?? ""));
    return `${hasText ? "" : url}</a>${title && ` "${title}"`}`;
  };
}
