// Documents are handled as the text that was saved. JSON.parse would round 9007199254740993, and the
// ledger would show a value that nobody wrote.

const tokensOf = text => text.matchAll(/"[^"\\]*(?:\\.[^"\\]*)*"|[{}[\]:,]|[^\s"{}[\]:,]+/g);
const nesting = { '{': 1, '[': 1, '}': -1, ']': -1 };
// An operation's `if` holds documents, and its `by`, `min` and `max` have 64 bits.
const documentNames = new Set(['"before"', '"value"', '"current"', '"if"', '"by"', '"min"', '"max"']);

/** Parses an answer. An epoch that a double would round becomes a BigInt, if the browser shows its digits. */
export const parseAnswer = text => JSON.parse(text, (name, value, context) =>
  name === 'epoch' && value > Number.MAX_SAFE_INTEGER && context?.source ? BigInt(context.source) : value);

/** Parses an answer of the ledger, leaving each document a string, or null if it is absent. */
export function parseLedger(text) {
  const tokens = tokensOf(text);
  let [quoted, copied, previous] = ['', 0, ''];
  for (const { 0: token, index } of tokens) {
    if (token === ':' && documentNames.has(previous)) {
      const end = endOfValue(tokens);
      const document = text.slice(index + 1, end).trim();
      quoted += text.slice(copied, index + 1) + (document === 'null' ? document : JSON.stringify(document));
      copied = end;
      previous = '';
    } else {
      previous = token;
    }
  }
  const answer = parseAnswer(quoted + text.slice(copied));
  for (const op of (answer.items ?? [answer]).flatMap(item => item.ops ?? [])) {
    for (const name of op.null_documents ?? []) op[name] = 'null';
  }
  return answer;
}

/** Reads on to the end of a value, of which `depth` brackets are open already. */
function endOfValue(tokens, depth = 0) {
  for (;;) {
    const { 0: token, index } = tokens.next().value;
    depth += nesting[token] ?? 0;
    if (depth === 0) return index + token.length;
  }
}

const deepestIndent = 16;

/** Lays a document out in lines, changing nothing but its spaces. */
export function indent(document) {
  let [text, depth, previous] = ['', 0, ''];
  for (const [token] of tokensOf(document)) {
    if (nesting[token] < 0) depth--;
    const breaks = previous === ',' || (nesting[previous] > 0) !== (nesting[token] < 0);
    text += (breaks ? `\n${'  '.repeat(Math.min(depth, deepestIndent))}` : '') + (token === ':' ? ': ' : token);
    if (nesting[token] > 0) depth++;
    previous = token;
  }
  return text;
}

// What lies below a longer path counts as one leaf. A megabyte of numbers nested 10,000 deep would
// otherwise have half a million paths of 30 kB each.
const longestPath = 120;

/** Maps the path of each of a document's leaves, such as lines[0].crates, to its text. */
function fieldsOf(document) {
  const fields = new Map();
  const open = []; // the containers around the token
  const pathHere = () => {
    const { path, name, index } = open.at(-1) ?? {};
    if (path === undefined) return '';
    if (index !== undefined) return `${path}[${index}]`;
    return /^"[\w-]+"$/.test(name) ? `${path}${path && '.'}${name.slice(1, -1)}` : `${path}[${name}]`;
  };
  let previous;
  const tokens = tokensOf(document ?? '');
  for (const { 0: token, index } of tokens) {
    const inside = open.at(-1);
    if (nesting[token] > 0 && pathHere().length > longestPath) {
      fields.set(pathHere(), document.slice(index, endOfValue(tokens, 1)));
      previous = undefined;
      continue;
    }
    if (nesting[token] > 0) {
      open.push({ path: pathHere(), index: token === '[' ? 0 : undefined });
    } else if (nesting[token] < 0) {
      open.pop();
      if (nesting[previous] > 0) fields.set(pathHere(), previous + token);
    } else if (token === ',') {
      if (inside.index !== undefined) inside.index++;
    } else if (token !== ':') {
      if (inside && inside.index === undefined && previous !== ':') inside.name = token;
      else fields.set(pathHere(), token);
    }
    previous = token;
  }
  return fields;
}

/** Lines documents up field by field. Returns the rows in which they differ, and how many others there are. */
export function compare(documents) {
  const fields = documents.map(fieldsOf);
  const paths = new Set(fields.flatMap(each => [...each.keys()]));
  const rows = [...paths].map(path => ({ path, texts: fields.map(each => each.get(path)) }));
  const differing = rows.filter(({ texts }) => texts.some(text => text !== texts[0]));
  return { differing, same: rows.length - differing.length };
}
