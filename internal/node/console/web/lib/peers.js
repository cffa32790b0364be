// Requests past the node that served the page, for the status or the verdict that it cannot give.

import { Problem } from './api.js';
import { session } from './session.js';

// A token that came over TLS does not go on without it.
const usable = url => url.startsWith(location.protocol) && url !== location.origin;

// The page's policy allows only the addresses that the node knew when it served the page, so these are read once.
const [nearURLs, farURLs] = ['near', 'far'].map(side => fetch(`/console/${side}.json`, { cache: 'no-store' })
  .then(response => response.json())
  .then(urls => urls.filter(usable), () => []));

// The nodes that gave a status when they were last asked.
const answering = new Set();

async function ask(url, path, body) {
  const response = await fetch(`${url}/v1/${path}`, {
    method: body ? 'POST' : 'GET',
    body,
    signal: AbortSignal.timeout(2000),
    cache: 'no-store',
    headers: { Authorization: `Bearer ${session.token}` },
  });
  const answer = await response.json();
  if (!response.ok) throw new Problem(answer);
  return answer;
}

/**
 * Asks the nodes of this region, or of the `far` one, for their status. If they give it, it has the URL of one `inReach`.
 * With `relayed`, the opposite region's nodes are also asked to fetch it over the link. `region` is the name that it
 * must have, if that is known. It gives undefined if no status comes soon, and throws if the region itself refuses.
 */
export async function statusFromPeers({ far, region, relayed }) {
  const [own, opposite] = await Promise.all(far ? [farURLs, nearURLs] : [nearURLs, farURLs]);
  const checked = status => {
    if (region && status.region !== region) throw new Error('the address is now another region’s');
    return status;
  };
  const askDirectly = async url => {
    try {
      const status = checked(await ask(url, 'status'));
      answering.add(url);
      // The quickest differs from one time to the next, and a link must not change under the hand.
      return { ...status, inReach: own.find(each => answering.has(each)) };
    } catch (problem) {
      answering.delete(url);
      throw problem;
    }
  };
  const direct = own.map(askDirectly);
  const relays = relayed ? opposite.map(url => ask(url, 'status?far=true').then(checked)) : [];
  try {
    return await Promise.any([...direct, ...relays]);
  } catch ({ errors }) {
    const refusal = errors.slice(0, direct.length).find(error => error instanceof Problem);
    if (refusal) throw refusal;
    return undefined;
  }
}

/** Has any other node judge what each region answered. */
export async function verdictFromPeers(answers) {
  const urls = [...await nearURLs, ...await farURLs];
  return Promise.any(urls.map(url => ask(url, 'verdict', JSON.stringify(answers))));
}
