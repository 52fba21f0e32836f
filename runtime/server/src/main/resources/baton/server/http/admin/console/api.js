// Asks the worker that served this page.

const TOKEN = 'baton-admin-token';

export function keepToken(token) {
  sessionStorage.setItem(TOKEN, token);
}

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;

/** The status and the parsed body. Status 0 means that the worker did not answer. */
export const get = (...segments) => getWith({}, ...segments);

/** Like get, with the parameters of a query. */
export const getWith = (parameters, ...segments) => ask(parameters, segments, {});

/** Like getWith, for a route that reads all of the state. */
export const getSlowly = (parameters, ...segments) => ask(parameters, segments, {signal: null});

function ask(parameters, segments, options) {
  const query = new URLSearchParams(parameters).toString();
  return send(pathOf(segments) + (query && `?${query}`), {headers: bearer(sessionStorage.getItem(TOKEN)), ...options});
}

/** Calls need a token of their own, since an admin token cannot call. */
export function post(token, requestId, body, ...segments) {
  const headers = {...bearer(token), ...(requestId && {'Idempotency-Key': requestId})};
  return send(pathOf(segments), {method: 'POST', headers, body});
}

const bearer = token => (token ? {Authorization: `Bearer ${token}`} : {});
// Paths are relative to the page, since a proxy may serve Baton under a prefix.
const pathOf = segments => segments.map(encodeURIComponent).join('/');

/** Says why a browser could not send that, since it would fail just as if the worker were down. */
function obstacleTo(path, headers) {
  for (const [name, value] of Object.entries(headers)) {
    const odd = value.match(/[^ -~]/u)?.[0];
    if (odd) return `the ${name === 'Authorization' ? 'token' : 'ID'} has the character ${odd}, which is not plain ASCII`;
  }
  return /\/\.\.?(\/|$)/.test(path) ? 'a browser cannot send "." or ".." as a key or an ID' : null;
}

async function send(path, options) {
  const message = obstacleTo(path, options.headers);
  if (message) return {status: 400, body: {error: {message}}};
  try {
    const response = await fetch(path, {signal: AbortSignal.timeout(10_000), ...options});
    const text = await response.text();
    return {status: response.status, body: JSON.parse(text), text};
  } catch {
    return {status: 0, body: {error: {message: 'The worker does not answer.'}}};
  }
}

/** Workers escape both halves of an emoji. An escaped backslash is matched so that it begins no escape. */
const unescapePairs = text =>
  text.replace(/\\\\|(\\ud[89ab]\w\w\\ud[c-f]\w\w)/gi, (match, pair) => (pair ? JSON.parse(`"${pair}"`) : match));

/** Indents JSON from its text, since parsing would round a long. Arrays of scalars stay on a line. */
export function indent(text) {
  const string = String.raw`"(?:[^"\\]|\\.)*"`;
  const token = new RegExp(String.raw`\[(?:${string}|[^"[\]{}])*\]|\{\}|${string}|[^]`, 'g');
  let depth = 0;
  const newLine = () => '\n' + '  '.repeat(depth);
  return unescapePairs(text).replace(token, part => {
    if (part === '{' || part === '[') return depth++, part + newLine();
    if (part === '}' || part === ']') return depth--, newLine() + part;
    if (part === ',') return part + newLine();
    if (part === ':') return ': ';
    return part.replace(new RegExp(`${string}|,`, 'g'), piece => (piece === ',' ? ', ' : piece));
  });
}
